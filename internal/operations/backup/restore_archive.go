package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/operations/backup/archive"
	"github.com/bivane/fabric/internal/security/auth"
)

// An object has about a mebibyte at most, so the objects of the documents that are being read bound the command's memory.
// One document counts as maxDocumentObjectCount at most, which is the size of the largest.
const maxPendingObjectCount, maxDocumentObjectCount = 1024, 256

// ArchiveSource selects the state that a restore reads.
type ArchiveSource struct {
	Store host.ObjectStore
	// ClusterID may be 0, if the archive has at most one cluster beside the target.
	ClusterID uint64
	// TimeMs may be history.Latest.
	TimeMs int64
}

// ArchiveOutcome describes a restore from the archive.
type ArchiveOutcome struct {
	ClusterIDs []uint64
	// PresentCount documents were in the cluster already, and DeletedCount stay deleted.
	PresentCount, DeletedCount atomic.Uint64
	// OwnerlessCount documents of the target had no owner that could upload their last changes.
	OwnerlessCount atomic.Uint64
	// LastChangeMs is the Unix time of the last change in any restored document, or 0.
	LastChangeMs atomic.Int64
}

type archiveRestore struct {
	*Cluster
	ArchiveSource
	options RestoreOptions
	outcome *ArchiveOutcome
	sites   []string
	runID   uint64
	// ownID is the ID of the target and otherID that of another cluster. Either is 0 if it is no source.
	ownID, otherID uint64
	target         *history.Cluster
	// replacesOther is set if the target continues the documents of otherID.
	replacesOther bool
	// liveDocuments is the result of listLiveDocuments, without the documents that have been visited.
	liveDocuments map[string]*wire.ObjectName
	nodeMemory    *semaphore.Weighted
}

// RestoreArchive is RestoreBackup for the archive. A repetition skips what the cluster has already.
//
// A cluster that replaces a destroyed one archives to the same URL, under its own ID. So the archive may have a document twice: the
// target's copy is used if it continues a restore, and the other cluster's otherwise.
func (c *Cluster) RestoreArchive(ctx context.Context, source ArchiveSource, options RestoreOptions, outcome *ArchiveOutcome) error {
	listed, err := c.listRestoreSites(ctx)
	if err != nil {
		return err
	}
	r := &archiveRestore{
		Cluster: c, ArchiveSource: source, options: options, outcome: outcome, sites: listed.Sites, runID: max(rand.Uint64(), 1),
		nodeMemory: semaphore.NewWeighted(maxPendingBytes),
	}
	if err := r.chooseClusters(listed.ClusterId); err != nil {
		return err
	}
	r.recordSource()
	defer r.recordSource()
	if r.liveDocuments, err = r.listLiveDocuments(ctx); err != nil {
		return err
	}
	defer c.connectEntryNodes(ctx, listed)()
	restores, ctx := errgroup.WithContext(ctx)
	restores.SetLimit(c.Concurrency)
	objects := semaphore.NewWeighted(maxPendingObjectCount)
	missingIDs, missingPrefixes := slices.Clone(options.DocumentIDs), slices.Clone(options.Prefixes)
	visit := func(documentID string, own, other *history.Listing) error {
		liveTombstone, isLive := r.liveDocuments[documentID]
		delete(r.liveDocuments, documentID)
		missingIDs = slices.DeleteFunc(missingIDs, func(id string) bool { return id == documentID })
		missingPrefixes = slices.DeleteFunc(missingPrefixes, func(prefix string) bool { return auth.PrefixCovers(prefix, documentID) })
		weight := int64(min(max(1, own.CountObjects()+other.CountObjects()), maxDocumentObjectCount))
		if err := objects.Acquire(ctx, weight); err != nil {
			return err
		}
		restores.Go(func() error {
			task := documentTask{r, sync.OnceFunc(func() { objects.Release(weight) }), isLive, liveTombstone}
			defer task.releaseObjects()
			return c.recordFailure(location.DocumentKey(documentID), task.restoreListed(ctx, documentID, own, other))
		})
		return nil
	}
	scanErr := r.scanDocuments(visit)
	if scanErr == nil {
		scanErr = r.visitUnarchived(visit)
	}
	switch err := restores.Wait(); {
	case err != nil:
		return err
	case scanErr != nil:
		return fmt.Errorf("list the archive: %w", scanErr)
	}
	for _, documentID := range missingIDs {
		c.addFailure(fmt.Sprintf("the archive does not hold the document %q", documentID))
	}
	for _, prefix := range missingPrefixes {
		c.addFailure(fmt.Sprintf("the archive holds no document under %q", prefix))
	}
	return nil
}

// listKeyPrefixes returns disjoint prefixes, without a cluster, that cover the selected documents.
func (o RestoreOptions) listKeyPrefixes() []string {
	if o.SelectsAll() {
		return []string{""}
	}
	var prefixes, disjoint []string
	for _, documentID := range o.DocumentIDs {
		prefixes = append(prefixes, object.FormatDocumentPrefix(0, documentID))
	}
	for _, prefix := range o.Prefixes {
		prefixes = append(prefixes, object.FormatIDPrefix(0, prefix))
	}
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if prefix = trimCluster(prefix); len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}

func trimCluster(key string) string { return key[len(object.FormatClusterPrefix(0)):] }

// scanDocuments merges the listings of both clusters. It passes nil for one that lacks the document.
func (r *archiveRestore) scanDocuments(visit func(documentID string, own, other *history.Listing) error) (err error) {
	for _, prefix := range r.options.listKeyPrefixes() {
		scanCluster := func(clusterID uint64) iter.Seq[*history.Listing] {
			return func(yield func(*history.Listing) bool) {
				if clusterID != 0 {
					scanErr := history.ScanDocuments(r.Store, object.FormatClusterPrefix(clusterID)+prefix, "", yield)
					err = errors.Join(err, scanErr)
				}
			}
		}
		nextOwn, stopOwn := iter.Pull(scanCluster(r.ownID))
		nextOther, stopOther := iter.Pull(scanCluster(r.otherID))
		own, _ := nextOwn()
		other, _ := nextOther()
		for err == nil && (own != nil || other != nil) {
			first := own
			if own == nil || other != nil && trimCluster(other.GetPrefix()) < trimCluster(own.GetPrefix()) {
				first = other
			}
			var ownMatch, otherMatch *history.Listing
			if own != nil && own.DocumentID == first.DocumentID {
				ownMatch = own
				own, _ = nextOwn()
			}
			if other != nil && other.DocumentID == first.DocumentID {
				otherMatch = other
				other, _ = nextOther()
			}
			if r.options.selectsDocument(first.DocumentID) {
				err = errors.Join(err, visit(first.DocumentID, ownMatch, otherMatch))
			}
		}
		stopOwn()
		if stopOther(); err != nil {
			return err
		}
	}
	return nil
}

// documentTask restores one document.
type documentTask struct {
	*archiveRestore
	// releaseObjects ends the document's share of maxPendingObjectCount.
	releaseObjects func()
	// isLive is set if the document is among liveDocuments, where it has liveTombstone.
	isLive        bool
	liveTombstone *wire.ObjectName
}

// restoreListed takes the document's listings, which may be nil. The other cluster answers only for a time before the target had the document.
func (r documentTask) restoreListed(ctx context.Context, documentID string, own, other *history.Listing) (err error) {
	if r.isLive {
		if own, err = r.addHead(ctx, documentID, own); err != nil {
			return err
		}
	}
	switch {
	case own == nil && other == nil:
		return r.skipUncreated(documentID)
	case own.IsEmpty() && other != nil:
		return r.restoreListing(ctx, other)
	case own.IsDeleted(r.TimeMs):
		return r.restoreListing(ctx, own)
	case other == nil:
		if isPresent, err := r.skipIfPresent(ctx, own); isPresent || err != nil {
			return err
		}
		return r.restoreListing(ctx, own)
	}
	archived, err := readArchivedDocument(ctx, own, r.TimeMs)
	isBeforeOwn := errors.Is(err, history.ErrNotCreated) ||
		(errors.Is(err, history.ErrTooEarly) || errors.Is(err, history.ErrNoContent)) && other.HasLaterChange(r.TimeMs) ||
		errors.Is(err, history.ErrNoContent) && other.IsDeleted(r.TimeMs) && own.IsDeleted(history.Latest)
	switch {
	case isBeforeOwn, err == nil && archived.Seq == 0 && !archived.wasRestored:
		return r.restoreListing(ctx, other)
	case err != nil:
		// An upload of the target may be in progress. A restore changes no document that is present, and reports one with other content.
		if condition, _ := r.findCondition(ctx, own); condition == conditionPresent {
			return r.restoreListing(ctx, other)
		}
		return err
	case !archived.wasRestored:
		return fmt.Errorf("the clusters %016x and %016x have different documents with this ID: restore one with --cluster-id and --add-prefix", r.ownID, r.otherID)
	}
	if isPresent, err := r.skipIfPresent(ctx, own); isPresent || err != nil {
		return err
	}
	return r.writeDocument(ctx, archived)
}

// condition is what the target has under the ID of a document of its own archive.
type condition uint8

const (
	// conditionUnknown leaves it to the restore to find out whether the document is lost, unfinished or another one.
	conditionUnknown condition = iota
	// conditionPresent means at least the archive's latest state.
	conditionPresent
	conditionDeleted
)

func (r documentTask) findCondition(ctx context.Context, own *history.Listing) (condition, error) {
	if r.options.AddedPrefix != "" || r.TimeMs != history.Latest {
		return conditionUnknown, nil
	}
	read := &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}}
	site := chooseSite(&archive.Document{Id: own.DocumentID}, r.sites)
	response, err := r.submitRequest(ctx, site, location.DocumentKey(own.DocumentID), read)
	switch _, isFatal := errors.AsType[callError](err); {
	case isFatal:
		return conditionUnknown, err
	case client.GetErrorCode(err) == protocol.CodeDeleted:
		return conditionDeleted, nil
	case err == nil && response.Page.HistoryId == own.GetHistoryID():
		return conditionPresent, nil
	default:
		return conditionUnknown, nil
	}
}

// skipIfPresent counts the document, and returns true, if the target has it or its deletion.
func (r documentTask) skipIfPresent(ctx context.Context, own *history.Listing) (bool, error) {
	condition, err := r.findCondition(ctx, own)
	switch condition {
	case conditionPresent:
		r.outcome.PresentCount.Add(1)
	case conditionDeleted:
		r.outcome.DeletedCount.Add(1)
	case conditionUnknown:
	}
	return condition != conditionUnknown, err
}

// restoreTombstone reserves no new ID, which the restore of an earlier time may need.
func (r documentTask) restoreTombstone(ctx context.Context, listing *history.Listing) error {
	residency, err := listing.ReadTombstone()
	if err != nil {
		return err
	}
	documentID := listing.DocumentID
	r.outcome.DeletedCount.Add(1)
	r.releaseObjects()
	switch {
	case r.options.AddedPrefix == "":
		return r.newRestore(&archive.Document{Id: documentID, Deleted: true, Residency: residency}).writeAndVerify(ctx)
	case slices.Contains(r.options.DocumentIDs, documentID):
		return errors.New("it was deleted: pass an --at-time before its deletion")
	default:
		return nil
	}
}

func (r documentTask) restoreListing(ctx context.Context, listing *history.Listing) error {
	if listing.IsDeleted(r.TimeMs) {
		return r.restoreTombstone(ctx, listing)
	}
	archived, err := readArchivedDocument(ctx, listing, r.TimeMs)
	switch {
	case errors.Is(err, history.ErrNotCreated):
		return r.skipUncreated(listing.DocumentID)
	case err != nil:
		return err
	default:
		return r.writeDocument(ctx, archived)
	}
}

// skipUncreated fails only for a document that the operator has named.
func (r documentTask) skipUncreated(documentID string) error {
	if slices.Contains(r.options.DocumentIDs, documentID) {
		return history.ErrNotCreated
	}
	return nil
}

func (r documentTask) writeDocument(ctx context.Context, archived archivedDocument) error {
	for known := r.outcome.LastChangeMs.Load(); known < archived.timeMs && !r.outcome.LastChangeMs.CompareAndSwap(known, archived.timeMs); {
		known = r.outcome.LastChangeMs.Load()
	}
	document := archived.Document
	weight := int64(min(document.SizeVT(), maxPendingBytes))
	if err := r.nodeMemory.Acquire(ctx, weight); err != nil {
		return callError{err}
	}
	defer r.nodeMemory.Release(weight)
	r.releaseObjects()
	document.Id = r.options.AddedPrefix + document.Id
	return r.restoreDocument(ctx, r.newRestore(document))
}

// newRestore replaces an unfinished restore, because the archive may have changed since that was interrupted.
func (r documentTask) newRestore(document *archive.Document) *documentRestore {
	restore := r.newDocumentRestore(document, r.sites, r.runID)
	restore.replacesUnfinished = true
	return restore
}
