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
	nodeMemory     *semaphore.Weighted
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
	defer c.connectEntryNodes(ctx, listed)()
	restores, ctx := errgroup.WithContext(ctx)
	restores.SetLimit(c.Concurrency)
	objects := semaphore.NewWeighted(maxPendingObjectCount)
	missingIDs, missingPrefixes := slices.Clone(options.DocumentIDs), slices.Clone(options.Prefixes)
	scanErr := r.scanDocuments(func(documentID string, own, other *history.Listing) error {
		missingIDs = slices.DeleteFunc(missingIDs, func(id string) bool { return id == documentID })
		missingPrefixes = slices.DeleteFunc(missingPrefixes, func(prefix string) bool { return auth.PrefixCovers(prefix, documentID) })
		weight := int64(min(own.CountObjects()+other.CountObjects(), maxDocumentObjectCount))
		if err := objects.Acquire(ctx, weight); err != nil {
			return err
		}
		restores.Go(func() error {
			task := documentTask{r, sync.OnceFunc(func() { objects.Release(weight) })}
			defer task.releaseObjects()
			return c.recordFailure(location.DocumentKey(documentID), task.restoreListed(ctx, documentID, own, other))
		})
		return nil
	})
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

func (r *archiveRestore) chooseClusters(targetID uint64) error {
	clusterIDs, err := history.ListClusters(r.Store)
	if err != nil {
		return fmt.Errorf("list the archive: %w", err)
	}
	selected := slices.DeleteFunc(slices.Clone(clusterIDs), func(id uint64) bool { return r.ClusterID != 0 && id != r.ClusterID })
	others := slices.DeleteFunc(slices.Clone(selected), func(id uint64) bool { return id == targetID })
	switch {
	case len(clusterIDs) == 0:
		return errors.New("the archive is empty: check its URL")
	case len(selected) == 0 || len(others) > 1:
		return fmt.Errorf("the archive has the clusters %016x, and the target is %016x: choose the source with --cluster-id", clusterIDs, targetID)
	case len(others) == 1:
		r.otherID = others[0]
	}
	if len(selected) > len(others) {
		r.ownID = targetID
	}
	r.outcome.ClusterIDs = selected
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
}

// restoreListed takes the document's listings, of which one may be nil.
func (r documentTask) restoreListed(ctx context.Context, documentID string, own, other *history.Listing) error {
	if own.IsDeleted(r.TimeMs) || own == nil && other.IsDeleted(r.TimeMs) {
		return r.restoreTombstone(ctx, documentID)
	}
	if other == nil {
		if isPresent, err := r.checkPresence(ctx, own); isPresent || err != nil {
			return err
		}
		return r.restoreListing(ctx, own)
	}
	if own != nil {
		switch archived, err := readArchivedDocument(ctx, own, r.TimeMs); {
		case errors.Is(err, history.ErrNotCreated), errors.Is(err, history.ErrTooEarly), err == nil && archived.Seq == 0 && !archived.wasRestored:
		case err != nil:
			return err
		case !archived.wasRestored:
			return fmt.Errorf("the clusters %016x and %016x have different documents with this ID: restore one with --cluster-id and --add-prefix", r.ownID, r.otherID)
		default:
			if isPresent, err := r.checkPresence(ctx, own); isPresent || err != nil {
				return err
			}
			return r.writeDocument(ctx, archived.Document)
		}
	}
	if other.IsDeleted(r.TimeMs) {
		return r.restoreTombstone(ctx, documentID)
	}
	return r.restoreListing(ctx, other)
}

// checkPresence reports whether the cluster has the document of its own listing, in which case it has at least the archive's latest state.
func (r documentTask) checkPresence(ctx context.Context, own *history.Listing) (bool, error) {
	if r.options.AddedPrefix != "" || r.TimeMs != history.Latest {
		return false, nil
	}
	read := &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}}
	site := chooseSite(&archive.Document{Id: own.DocumentID}, r.sites)
	switch response, err := r.submitRequest(ctx, site, location.DocumentKey(own.DocumentID), read); {
	case client.GetErrorCode(err) == protocol.CodeDeleted:
		r.outcome.DeletedCount.Add(1)
		return true, nil
	case err == nil && response.Page.HistoryId == own.GetHistoryID():
		r.outcome.PresentCount.Add(1)
		return true, nil
	default:
		// The restore itself finds out whether the document is lost, unfinished or another one.
		if _, isFatal := errors.AsType[callError](err); isFatal {
			return false, err
		}
		return false, nil
	}
}

// restoreTombstone reserves no new ID, which the restore of an earlier time may need.
func (r documentTask) restoreTombstone(ctx context.Context, documentID string) error {
	r.outcome.DeletedCount.Add(1)
	r.releaseObjects()
	switch {
	case r.options.AddedPrefix == "":
		return r.newDocumentRestore(&archive.Document{Id: documentID, Deleted: true}, r.sites, r.runID).writeAndVerify(ctx)
	case slices.Contains(r.options.DocumentIDs, documentID):
		return errors.New("it was deleted: pass an --at-time before its deletion")
	default:
		return nil
	}
}

func (r documentTask) restoreListing(ctx context.Context, listing *history.Listing) error {
	archived, err := readArchivedDocument(ctx, listing, r.TimeMs)
	switch {
	case errors.Is(err, history.ErrNotCreated) && !slices.Contains(r.options.DocumentIDs, listing.DocumentID):
		return nil
	case err != nil:
		return err
	default:
		return r.writeDocument(ctx, archived.Document)
	}
}

func (r documentTask) writeDocument(ctx context.Context, document *archive.Document) error {
	weight := int64(min(document.SizeVT(), maxPendingBytes))
	if err := r.nodeMemory.Acquire(ctx, weight); err != nil {
		return callError{err}
	}
	defer r.nodeMemory.Release(weight)
	r.releaseObjects()
	document.Id = r.options.AddedPrefix + document.Id
	return r.restoreDocument(ctx, document, r.sites, r.runID)
}
