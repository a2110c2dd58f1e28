// Package history reads the archive: the pages and versions of a document, its state at a time, and the objects that have expired.
//
// Its functions block on a host.ObjectStore, so a node calls them outside its event loop.
package history

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// Listing has the names of one document's objects.
type Listing struct {
	store      host.ObjectStore
	ClusterID  uint64
	DocumentID string
	names      []*wire.ObjectName
	// storedAt has an element for each of names.
	storedAt []host.StoredAtFunc
}

// ListDocument returns a listing without names if the archive lacks the document.
func ListDocument(store host.ObjectStore, clusterID uint64, documentID string) (*Listing, error) {
	listing := &Listing{store: store, ClusterID: clusterID, DocumentID: documentID}
	return listing, ScanDocuments(store, listing.GetPrefix(), "", func(found *Listing) bool {
		listing.names, listing.storedAt = found.names, found.storedAt
		return true
	})
}

// ScanDocuments visits the documents whose keys have prefix and follow afterKey, in the order of their keys, until visit returns false.
func ScanDocuments(store host.ObjectStore, prefix, afterKey string, visit func(*Listing) bool) error {
	var current *Listing
	err := store.ScanKeys(prefix, afterKey, func(key string, getStoredAt host.StoredAtFunc) bool {
		documentID, name := object.ParseKey(key)
		if name == nil {
			return true
		}
		if finished := current; finished != nil && finished.DocumentID != documentID {
			if current = nil; !visit(finished) {
				return false
			}
		}
		if current == nil {
			current = &Listing{store: store, ClusterID: object.ParseClusterID(key), DocumentID: documentID}
		}
		current.names, current.storedAt = append(current.names, name), append(current.storedAt, getStoredAt)
		return true
	})
	if err == nil && current != nil {
		visit(current)
	}
	return err
}

// ListClusters returns the IDs of the clusters that have documents in store.
func ListClusters(store host.ObjectStore) (clusterIDs []uint64, err error) {
	for afterKey, hasMore := "", true; hasMore && err == nil; {
		hasMore = false
		err = store.ScanKeys("", afterKey, func(key string, _ host.StoredAtFunc) bool {
			_, name := object.ParseKey(key)
			if clusterID := object.ParseClusterID(key); name != nil && !slices.Contains(clusterIDs, clusterID) {
				clusterIDs, afterKey, hasMore = append(clusterIDs, clusterID), SkipPrefix(object.FormatClusterPrefix(clusterID)), true
			}
			return !hasMore
		})
	}
	return clusterIDs, err
}

// SkipPrefix returns the afterKey that skips the archive's keys with prefix.
func SkipPrefix(prefix string) string { return prefix + "~" }

// GetPrefix returns the start of the document's keys.
func (l *Listing) GetPrefix() string { return object.FormatDocumentPrefix(l.ClusterID, l.DocumentID) }

// CountObjects returns the number of the document's objects. l may be nil.
func (l *Listing) CountObjects() int {
	if l == nil {
		return 0
	}
	return len(l.names)
}

func (l *Listing) formatKeys(names []*wire.ObjectName) []string {
	prefix, keys := l.GetPrefix(), make([]string, len(names))
	for index, name := range names {
		keys[index] = prefix + object.FormatName(name)
	}
	return keys
}

// DeleteObjects deletes the document's objects with names.
func (l *Listing) DeleteObjects(names []*wire.ObjectName) error {
	return l.store.DeleteObjects(l.formatKeys(names))
}

func (l *Listing) readObjects(names []*wire.ObjectName) ([]*wire.ArchiveObject, error) {
	keys := l.formatKeys(names)
	stored, err := l.store.GetObjects(keys)
	if err != nil {
		return nil, err
	}
	objects := make([]*wire.ArchiveObject, len(keys))
	for index, data := range stored {
		if objects[index], err = object.Decode(data); err != nil {
			return nil, fmt.Errorf("object %s is damaged: %w", keys[index], err)
		}
	}
	return objects, nil
}

func (l *Listing) selectNames(isSelected func(*wire.ObjectName) bool) (names []*wire.ObjectName) {
	for _, name := range l.names {
		if isSelected(name) {
			names = append(names, name)
		}
	}
	return names
}

// timeline has the objects of one history.
type timeline struct {
	generation, historyID uint64
	timeMs                int64
	chain                 chain
	// bases is in log order, and omits those whose segments are missing.
	bases []*wire.ObjectName
}

// listTimelines returns the document's histories, newest first.
func (l *Listing) listTimelines() (timelines []*timeline) {
	for _, name := range l.names {
		if name.Kind == wire.ObjectKind_OBJECT_KIND_SEGMENT && !slices.ContainsFunc(timelines, func(t *timeline) bool { return t.historyID == name.HistoryId }) {
			timelines = append(timelines, l.buildTimeline(name.Generation, name.HistoryId))
		}
	}
	slices.SortFunc(timelines, func(a, b *timeline) int {
		return cmp.Or(cmp.Compare(b.generation, a.generation), cmp.Compare(b.timeMs, a.timeMs), cmp.Compare(b.historyID, a.historyID))
	})
	return timelines
}

func (l *Listing) buildTimeline(generation, historyID uint64) *timeline {
	t := &timeline{generation: generation, historyID: historyID, chain: l.buildChain(historyID, nil)}
	for _, segment := range t.chain {
		t.timeMs = max(t.timeMs, segment.TimeMs)
	}
	t.bases = l.selectNames(func(name *wire.ObjectName) bool {
		return name.Kind == wire.ObjectKind_OBJECT_KIND_BASE && name.HistoryId == historyID && t.chain.findRun(name.FirstIndex).getLastIndex() >= name.LastIndex
	})
	slices.SortFunc(t.bases, func(a, b *wire.ObjectName) int { return cmp.Compare(a.LastIndex, b.LastIndex) })
	return t
}

// findBase returns the last base from at most timeMs, or nil.
func (t *timeline) findBase(timeMs int64) *wire.ObjectName {
	for _, base := range slices.Backward(t.bases) {
		if base.TimeMs <= timeMs {
			return base
		}
	}
	return nil
}

// findTombstone returns the first tombstone, or nil unless that is of the document's newest generation.
func (l *Listing) findTombstone() (first *wire.ObjectName) {
	var generation uint64
	for _, name := range l.names {
		generation = max(generation, name.Generation)
	}
	for _, name := range l.names {
		if name.Kind == wire.ObjectKind_OBJECT_KIND_TOMBSTONE && name.Generation == generation && (first == nil || name.TimeMs < first.TimeMs) {
			first = name
		}
	}
	return first
}
