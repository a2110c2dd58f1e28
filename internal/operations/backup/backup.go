package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

const (
	// A document above maxSmallDocumentBytes takes its size from maxPendingBytes before it is read.
	maxSmallDocumentBytes = 256 << 10
	maxCopyAttempts       = 5
)

var errReplaced = errors.New("a snapshot, restore or revival replaced the document's edits during each attempt to copy it")

// InterruptedError says that a backup has ended early. Its output is a valid file with the documents so far, and with a failure in its summary.
type InterruptedError struct{ error }

func (e InterruptedError) Unwrap() error { return e.error }

// WriteBackup copies the documents of partition to output. Each is a consistent prefix with every
// edit that was acknowledged before the call. The summary lists those that could not be read.
func (c *Cluster) WriteBackup(ctx context.Context, output *archive.Writer, partition Partition) error {
	return c.ResumeBackup(ctx, output, partition, nil)
}

// ResumeBackup is WriteBackup, but takes the documents of an earlier file from that, unless it is nil. The result is as of that file's start.
func (c *Cluster) ResumeBackup(ctx context.Context, output *archive.Writer, partition Partition, earlier io.Reader) error {
	summary := &archive.Summary{
		StartedAt:      time.Now().UTC().Format(time.RFC3339),
		PartitionIndex: uint32(partition.Index), PartitionCount: uint32(partition.Count),
	}
	listed, err := c.listSites(ctx)
	if err != nil {
		return err
	}
	if listed.WireVersion != link.WireVersion {
		return errOtherRelease
	}
	summary.ClusterId = listed.ClusterId
	copiedIDs, err := c.copyEarlierFile(ctx, earlier, output, summary)
	if err != nil {
		return err
	}
	c.reportListingGap(listed.ListingGap)
	largeDocuments := semaphore.NewWeighted(maxPendingBytes)
	var outputMutex sync.Mutex
	err = c.visitDocuments(ctx, partition, func(ctx context.Context, listed *wire.KeyedRecord) error {
		if len(copiedIDs) > 0 && copiedIDs[hashID(location.DocumentID(listed.Key))] {
			return nil
		}
		document, err := c.copyDocument(ctx, listed, largeDocuments)
		outputMutex.Lock()
		defer outputMutex.Unlock()
		if errors.Is(err, errLost) {
			// No later backup could copy it either, so it is no failure of this one.
			summary.LostCount++
			if summary.LostCount <= maxListedFailures {
				summary.LostDocumentIds = append(summary.LostDocumentIds, location.DocumentID(listed.Key))
			}
			return nil
		}
		if err != nil {
			return c.recordFailure(listed.Key, err)
		}
		c.Progress.DocumentCount.Add(1)
		return output.WriteDocument(document)
	})
	summary.DocumentCount = c.Progress.DocumentCount.Load()
	summary.FailureCount, summary.Failures = c.Progress.FailureCount.Load(), c.ListFailures()
	if err == nil {
		return output.Finish(summary)
	}
	if _, isCallError := errors.AsType[callError](err); !isCallError || summary.DocumentCount == 0 {
		return err
	}
	summary.FailureCount++
	summary.Failures = slices.Insert(summary.Failures, 0, "any number of documents are missing, because the backup was interrupted: "+err.Error())
	if finishErr := output.Finish(summary); finishErr != nil {
		return errors.Join(err, finishErr)
	}
	return InterruptedError{err}
}

// hashID lets the IDs of 20 million documents fit in under a gigabyte.
func hashID(documentID string) [16]byte {
	sum := sha256.Sum256([]byte(documentID))
	return [16]byte(sum[:])
}

// copyEarlierFile returns the documents of earlier, and gives summary its start.
func (c *Cluster) copyEarlierFile(ctx context.Context, earlier io.Reader, output *archive.Writer, summary *archive.Summary) (map[[16]byte]bool, error) {
	if earlier == nil {
		return nil, nil
	}
	copiedIDs := map[[16]byte]bool{}
	previous, err := archive.Scan(earlier, func(document *archive.Document) error {
		copiedIDs[hashID(document.Id)] = true
		c.Progress.DocumentCount.Add(1)
		return cmp.Or(output.WriteDocument(document), ctx.Err())
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the file to resume: %w", err)
	case previous.ClusterId != summary.ClusterId || summary.ClusterId == 0:
		return nil, errors.New("the file to resume is from another cluster, or from a release that did not record its cluster")
	case previous.PartitionIndex != summary.PartitionIndex || previous.PartitionCount != summary.PartitionCount:
		return nil, fmt.Errorf("the file to resume needs --part %d/%d", previous.PartitionIndex+1, previous.PartitionCount)
	}
	summary.StartedAt = previous.StartedAt
	return copiedIDs, nil
}

func (c *Cluster) copyDocument(
	ctx context.Context, listed *wire.KeyedRecord, largeDocuments *semaphore.Weighted,
) (*archive.Document, error) {
	documentID := location.DocumentID(listed.Key)
	for attemptCount := 1; !listed.Record.Configuration.Deleted; attemptCount++ {
		attempt := documentCopy{cluster: c, key: listed.Key, largeDocuments: largeDocuments, document: &archive.Document{Id: documentID}}
		err := attempt.readParts(ctx)
		if client.GetErrorCode(err) == protocol.CodeDeleted {
			break
		}
		if !errors.Is(err, errReplaced) || attemptCount == maxCopyAttempts {
			return attempt.document, err
		}
	}
	return &archive.Document{Id: documentID, Deleted: true, Residency: listed.Record.Configuration.Residency}, nil
}

// documentCopy is one attempt to copy a document that is being edited.
//
// It reads the client windows first and the edits afterwards. Each window is then as of some seq
// between windowSeq and the last edit, and restoring the edits brings it up to date. That fails only if
// a snapshot has replaced edits after windowSeq, which is that of the last windows unless the owner has changed.
type documentCopy struct {
	cluster        *Cluster
	key            string
	document       *archive.Document
	largeDocuments *semaphore.Weighted
	// heldBytes is the document's part of largeDocuments.
	heldBytes int64
	// historyID is that of the first page, and 0 before it.
	historyID uint64
}

func (d *documentCopy) readParts(ctx context.Context) error {
	defer func() { d.largeDocuments.Release(d.heldBytes) }()
	response, err := d.readPage(ctx, newRead(0, &wire.Backup{}))
	windowSeq, firstExpiredSeq := response.GetPage().GetSeq(), response.GetExpiredSeq()
	for err == nil && response.MoreClients {
		d.addPart(response)
		next := response.NextBackup
		next.MaxSizeBytes = 0
		response, err = d.readPage(ctx, newRead(0, next))
	}
	if err != nil {
		return err
	}
	d.document.Residency = response.Page.Residency
	windowSeq = max(windowSeq, response.NextBackup.GetChangedAfterSeq())
	// A client that arrived, or whose window was rebuilt, after its part of the windows was read may be missing.
	if max(response.ExpiredSeq, response.ExpiredRequestSeq) > windowSeq || response.ExpiredSeq < firstExpiredSeq {
		return errReplaced
	}
	// An update that is parked no longer is among the edits up to endSeq.
	parkedUpdates := response.ParkedUpdates
	for endSeq := response.Page.Seq; err == nil; {
		if snapshot := response.Page.Snapshot; snapshot != nil && (snapshot.Seq > windowSeq || d.document.Seq > 0) {
			return errReplaced
		}
		d.addPart(response)
		if d.document.Seq >= endSeq {
			break
		}
		response, err = d.readPage(ctx, newRead(d.document.Seq, nil))
	}
	if err == nil && len(parkedUpdates) > 0 {
		d.document.Parts = append(d.document.Parts, disk.Encode(&wire.DocumentPart{ParkedUpdates: parkedUpdates}))
	}
	return err
}

// readPage returns errReplaced unless the page belongs to the history of the first one.
func (d *documentCopy) readPage(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	response, err := d.submitRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	d.historyID = cmp.Or(d.historyID, response.Page.GetHistoryId())
	if response.Page.GetHistoryId() != d.historyID {
		return nil, errReplaced
	}
	return response, nil
}

func newRead(after uint64, windows *wire.Backup) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{After: after, Backup: windows}}}
}

// submitRequest learns the size of a large document from a refusal, so that a small one needs only one request.
func (d *documentCopy) submitRequest(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	if request.GetRead().GetBackup() == nil || d.heldBytes > 0 {
		return d.cluster.submitRequest(ctx, "", d.key, request)
	}
	limited := request.CloneVT()
	limited.GetRead().Backup.MaxSizeBytes = maxSmallDocumentBytes
	response, err := d.cluster.submitRequest(ctx, "", d.key, limited)
	refusal, isLarge := errors.AsType[sizeError](err)
	if !isLarge {
		return response, err
	}
	sizeBytes := int64(min(refusal.sizeBytes, maxPendingBytes))
	if err := d.largeDocuments.Acquire(ctx, sizeBytes); err != nil {
		return nil, callError{err}
	}
	d.heldBytes = sizeBytes
	return d.submitRequest(ctx, request)
}

func (d *documentCopy) addPart(response *wire.Response) {
	page := response.Page
	part := disk.Encode(&wire.DocumentPart{
		Clients: response.Clients, ExpiredSeq: response.ExpiredSeq, ExpiredRequestSeq: response.ExpiredRequestSeq,
		Snapshot: page.Snapshot, Edits: page.Edits, Flags: page.Flags,
	})
	d.document.Parts, d.document.OwnerSite = append(d.document.Parts, part), page.Owner
	d.document.Seq += page.Snapshot.GetSeq() + uint64(len(page.Edits))
	d.cluster.Progress.ByteCount.Add(uint64(len(part)))
}

// LacksClientWindows reports whether document has a snapshot but no window, which its edits cannot rebuild.
// Windows and the watermark are in the first part, and a document with edits has at least one of them.
func LacksClientWindows(document *archive.Document) bool {
	first := &wire.DocumentPart{}
	return len(document.Parts) > 0 && first.UnmarshalVT(document.Parts[0]) == nil &&
		first.Snapshot != nil && len(first.Clients) == 0 && first.ExpiredSeq == 0
}
