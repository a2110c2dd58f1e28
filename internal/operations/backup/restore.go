package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/operations/backup/archive"
	"github.com/bivane/fabric/internal/security/auth"
)

// RestoreOptions selects and renames documents. The zero value restores all under their own IDs.
type RestoreOptions struct {
	// A document is selected if it is in DocumentIDs, or if one of Prefixes covers it.
	DocumentIDs, Prefixes []string
	AddedPrefix           string
}

// SelectsAll reports whether the options name no document and no prefix.
func (o RestoreOptions) SelectsAll() bool { return len(o.DocumentIDs)+len(o.Prefixes) == 0 }

func (o RestoreOptions) selectsDocument(documentID string) bool {
	return o.SelectsAll() || slices.Contains(o.DocumentIDs, documentID) ||
		slices.ContainsFunc(o.Prefixes, func(prefix string) bool { return auth.PrefixCovers(prefix, documentID) })
}

// RestoreBackup writes the documents of a backup to the cluster, and reads each back to verify it. It
// never changes a document that has other content, and may be repeated.
func (c *Cluster) RestoreBackup(ctx context.Context, file io.Reader, options RestoreOptions) error {
	listed, err := c.listRestoreSites(ctx)
	if err != nil {
		return err
	}
	defer c.connectEntryNodes(ctx, listed)()
	restores, ctx := errgroup.WithContext(ctx)
	restores.SetLimit(c.Concurrency)
	memory := semaphore.NewWeighted(maxPendingBytes)
	runID := max(rand.Uint64(), 1)
	_, scanErr := archive.Scan(file, func(document *archive.Document) error {
		if !options.selectsDocument(document.Id) {
			return nil
		}
		document.Id = options.AddedPrefix + document.Id
		weight := int64(min(document.SizeVT(), maxPendingBytes))
		if err := memory.Acquire(ctx, weight); err != nil {
			return err
		}
		restores.Go(func() error {
			defer memory.Release(weight)
			return c.restoreDocument(ctx, c.newDocumentRestore(document, listed.Sites, runID))
		})
		return nil
	})
	if err := restores.Wait(); err != nil {
		return err
	}
	return scanErr
}

func (c *Cluster) listRestoreSites(ctx context.Context) (*wire.MaintenanceResult, error) {
	switch listed, err := c.listSites(ctx); {
	case err != nil:
		return nil, err
	case listed.WireVersion != link.WireVersion:
		return nil, errOtherRelease
	case len(listed.Sites) == 0:
		return nil, errors.New("no site can take documents: all are draining or full")
	default:
		return listed, nil
	}
}

// chooseSite returns the document's former owner site if that exists, and spreads the others evenly.
func chooseSite(document *archive.Document, sites []string) string {
	if slices.Contains(sites, document.OwnerSite) {
		return document.OwnerSite
	}
	return sites[xxhash.Sum64String(document.Id)%uint64(len(sites))]
}

type documentRestore struct {
	cluster   *Cluster
	document  *archive.Document
	key, site string
	runID     uint64
	// isRepeated is true if another run had written the last part.
	isRepeated bool
	// replacesUnfinished is set if a repetition of the command may have other content than the interrupted run.
	replacesUnfinished bool
}

func (c *Cluster) newDocumentRestore(document *archive.Document, sites []string, runID uint64) *documentRestore {
	return &documentRestore{cluster: c, document: document, key: location.DocumentKey(document.Id), site: chooseSite(document, sites), runID: runID}
}

func (c *Cluster) restoreDocument(ctx context.Context, restore *documentRestore) error {
	if err := restore.writeAndVerify(ctx); err != nil {
		return c.recordFailure(restore.key, err)
	}
	c.Progress.DocumentCount.Add(1)
	return nil
}

func (r *documentRestore) writeAndVerify(ctx context.Context) error {
	if failure := protocol.ValidateDocumentID(r.document.Id); failure != nil {
		return failure
	}
	if r.document.Deleted {
		return r.restoreDeletion(ctx)
	}
	expected, err := r.writeParts(ctx, r.document.Parts)
	if err != nil {
		return err
	}
	return r.verifyContent(ctx, expected)
}

// restoreDeletion first restores an empty document, which fails if one with content has the ID.
func (r *documentRestore) restoreDeletion(ctx context.Context) error {
	_, err := r.writeParts(ctx, [][]byte{nil})
	if err == nil {
		_, err = r.cluster.submitRequest(ctx, r.site, r.key, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}})
	}
	if client.GetErrorCode(err) == protocol.CodeDeleted {
		return nil
	}
	return err
}

func (r *documentRestore) writeParts(ctx context.Context, parts [][]byte) (*contentDigest, error) {
	identity := xxhash.New()
	content := newContentDigest()
	partCount := uint32(len(parts))
	for _, encoded := range parts {
		_, _ = identity.Write(encoded) // A hash does not fail.
	}
	if r.document.Deleted {
		// The restore stays unfinished, so that no client can write before the deletion.
		_, _ = identity.WriteString("deleted")
		partCount++
	}
	var residency *wire.Residency
	if label := r.document.Residency; label != "" {
		residency = &wire.Residency{Label: label, IsRequired: true}
	}
	for index, encoded := range parts {
		request := &wire.Restore{RestoreId: identity.Sum64(), RunId: r.runID, PartIndex: uint32(index), PartCount: partCount, Part: &wire.DocumentPart{}}
		if err := request.Part.UnmarshalVT(encoded); err != nil {
			return nil, fmt.Errorf("part %d is malformed: %w", index, err)
		}
		content.addContent(request.Part.Snapshot, request.Part.Edits, r.document.Seq)
		response, err := r.submitPart(ctx, residency, request)
		if index == 0 && r.replacesUnfinished && client.GetErrorCode(err) == protocol.CodeExpectedSeqMismatch && r.discardUnfinished(ctx, residency, request) {
			request.ReplacedRunId = &r.runID
			response, err = r.submitPart(ctx, residency, request)
		}
		if err != nil {
			return nil, err
		}
		r.isRepeated = response.IsPartRepeated
		r.cluster.Progress.ByteCount.Add(uint64(len(encoded)))
	}
	return content, nil
}

func (r *documentRestore) submitPart(ctx context.Context, residency *wire.Residency, request *wire.Restore) (*wire.Response, error) {
	return r.cluster.submitRequest(ctx, r.site, r.key, &wire.Request{Residency: residency, Operation: &wire.Request_Restore{Restore: request}})
}

// discardUnfinished reports whether it has emptied an unfinished restore that refuses first. No client has seen that content.
func (r *documentRestore) discardUnfinished(ctx context.Context, residency *wire.Residency, first *wire.Restore) bool {
	response, err := r.submitPart(ctx, residency, &wire.Restore{IsQuery: true})
	last := response.GetRestoreStatus().GetLastPart()
	if err != nil || last == nil || last.IsLastPart() || last.IsUnfinishedCopy() {
		return false
	}
	_, err = r.submitPart(ctx, residency, &wire.Restore{RestoreId: ^first.RestoreId, RunId: r.runID, PartCount: 2, ReplacedRunId: &last.RunId})
	return err == nil
}

// verifyContent reads the document back. It accepts later edits only if this command has written the
// document, because otherwise it found a document with other content.
func (r *documentRestore) verifyContent(ctx context.Context, expected *contentDigest) error {
	actual := newContentDigest()
	for hasMore := true; hasMore; {
		response, err := r.cluster.submitRequest(ctx, r.site, r.key, newRead(actual.seq, nil))
		if err != nil {
			return err
		}
		page := response.Page
		if r.isRepeated && page.Seq > expected.seq {
			return fmt.Errorf("it was restored earlier up to seq %d, and now has other content, up to seq %d", expected.seq, page.Seq)
		}
		actual.addContent(page.Snapshot, page.Edits, expected.seq)
		hasMore = actual.seq < min(page.Seq, expected.seq)
	}
	switch {
	case actual.hash.Sum64() == expected.hash.Sum64():
		return nil
	case r.isRepeated:
		return fmt.Errorf("it was restored earlier, and now has other content up to seq %d", expected.seq)
	case actual.snapshotSeq > expected.snapshotSeq:
		return fmt.Errorf("it was written, but a snapshot at seq %d replaced its content before that could be verified", actual.snapshotSeq)
	default:
		return fmt.Errorf("the content up to seq %d differs from the backup", expected.seq)
	}
}

// contentDigest hashes a snapshot and edits, however they are divided into pages.
type contentDigest struct {
	hash             *xxhash.Digest
	snapshotSeq, seq uint64
}

func newContentDigest() *contentDigest { return &contentDigest{hash: xxhash.New()} }

func (d *contentDigest) addContent(snapshot *wire.Snapshot, edits []*wire.Edit, endSeq uint64) {
	if snapshot != nil {
		// A read returns the snapshot without its flags.
		_, _ = d.hash.Write(disk.Encode(&wire.Snapshot{Seq: snapshot.Seq, Data: snapshot.Data}))
		d.snapshotSeq, d.seq = snapshot.Seq, snapshot.Seq
	}
	for _, edit := range edits {
		if edit.Seq <= endSeq {
			_, _ = d.hash.Write(disk.Encode(edit))
			d.seq = edit.Seq
		}
	}
}
