// Package history reads the archive: the pages and versions of a document, its state at a time, and the objects that have expired.
//
// Its functions block on a host.ObjectStore, so a node calls them outside its event loop.
package history

import (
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
	// head is nil unless SetHead was called.
	head *wire.ObjectName
}

// NewListing returns a listing without names.
func NewListing(store host.ObjectStore, clusterID uint64, documentID string) *Listing {
	return &Listing{store: store, ClusterID: clusterID, DocumentID: documentID}
}

// ListDocument returns a listing without names if the archive lacks the document.
func ListDocument(store host.ObjectStore, clusterID uint64, documentID string) (*Listing, error) {
	listing := NewListing(store, clusterID, documentID)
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
			current = NewListing(store, object.ParseClusterID(key), documentID)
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

// IsEmpty reports whether neither an object nor the head tells of the document. l may be nil.
func (l *Listing) IsEmpty() bool { return l == nil || len(l.names) == 0 && l.head == nil }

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
	if len(names) == 0 {
		return nil, nil
	}
	keys := l.formatKeys(names)
	stored, err := l.store.GetObjects(keys)
	if err != nil {
		return nil, err
	}
	objects := make([]*wire.ArchiveObject, len(keys))
	for index, data := range stored {
		if objects[index], err = object.Decode(keys[index], data); err != nil {
			return nil, l.describeDamage(names[index], err)
		}
	}
	return objects, nil
}

func (l *Listing) describeDamage(name *wire.ObjectName, cause error) error {
	return fmt.Errorf("object %s%s is damaged: %w", l.GetPrefix(), object.FormatName(name), cause)
}

func selectNames(names []*wire.ObjectName, isSelected func(*wire.ObjectName) bool) (selected []*wire.ObjectName) {
	for _, name := range names {
		if isSelected(name) {
			selected = append(selected, name)
		}
	}
	return selected
}

// SetHead adds what the document's own cluster knows: the history, log index and seq of its last change. The kind of head is that of
// a tombstone if the document is deleted, and otherwise that of a segment.
func (l *Listing) SetHead(head *wire.ObjectName) { l.head = head }

// findTombstone returns the first tombstone, or nil unless that is of the document's newest generation.
func (l *Listing) findTombstone() (first *wire.ObjectName) {
	names := l.names
	if l.head != nil {
		names = []*wire.ObjectName{l.head}
	}
	var generation uint64
	for _, name := range names {
		generation = max(generation, name.Generation)
	}
	for _, name := range names {
		if name.Kind == wire.ObjectKind_OBJECT_KIND_TOMBSTONE && name.Generation == generation && (first == nil || name.TimeMs < first.TimeMs) {
			first = name
		}
	}
	return first
}

// IsDeleted reports whether the document was deleted by timeMs. l may be nil.
func (l *Listing) IsDeleted(timeMs int64) bool {
	if l == nil {
		return false
	}
	tombstone := l.findTombstone()
	if tombstone == nil || timeMs == Latest || tombstone == l.head {
		return tombstone != nil && tombstone.TimeMs <= timeMs
	}
	// Release 0.4.0 dated a tombstone by each replica's clock. One that does not follow the last change is wrong.
	lastTimeMs, deletedMs := int64(-1), int64(Latest)
	for _, name := range l.names {
		if name.Kind == wire.ObjectKind_OBJECT_KIND_SEGMENT {
			lastTimeMs = max(lastTimeMs, name.TimeMs)
		}
	}
	for _, name := range l.names {
		if name.Kind == tombstone.Kind && name.Generation == tombstone.Generation && name.TimeMs > lastTimeMs {
			deletedMs = min(deletedMs, name.TimeMs)
		}
	}
	return deletedMs <= timeMs || deletedMs == Latest && lastTimeMs < timeMs
}

// ReadTombstone verifies the object on which IsDeleted relies, and returns the document's residency. Release 0.4.0 did not record that.
func (l *Listing) ReadTombstone() (residency string, err error) {
	tombstone := l.findTombstone()
	if tombstone == l.head {
		return "", nil
	}
	objects, err := l.readObjects([]*wire.ObjectName{tombstone})
	if err != nil {
		return "", err
	}
	return objects[0].Residency, nil
}

// HasLaterChange reports whether a segment or a tombstone follows timeMs. l may be nil.
func (l *Listing) HasLaterChange(timeMs int64) bool {
	return l != nil && slices.ContainsFunc(l.names, func(name *wire.ObjectName) bool {
		return name.TimeMs > timeMs && name.Kind != wire.ObjectKind_OBJECT_KIND_BASE
	})
}
