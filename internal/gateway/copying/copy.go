// Package copying creates a document with the content of another.
//
// It writes that content as a restore does, so no client sees a part of it, and a repetition has no effect.
package copying

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/step"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// A part has the snapshot and edits of up to maxPartBytes, or one larger edit. Most copies are thus one commit.
	maxPartBytes      = 2 << 20
	editOverheadBytes = 128
	// A copy that has begun repeats a part for partTimeout, because its document serves nobody until the last one.
	partTimeout = 15 * time.Second
	retryDelay  = 250 * time.Millisecond
)

// Request describes one copy.
type Request struct {
	SourceID, TargetID string
	// AtSeq is nil for the present content.
	AtSeq *uint64
	// Residency, which may be nil, is that of the client. The copy of a document with a label has that label.
	Residency *wire.Residency
	// The grants decide on the subdocuments. The caller authorizes SourceID and TargetID.
	SourceGrant, TargetGrant *auth.Grant
}

// GetSourcePermission returns what the copy needs on its source. It needs auth.Write on its target.
func (r Request) GetSourcePermission() auth.Permission {
	if r.AtSeq != nil {
		return auth.History
	}
	return auth.Read
}

// Copier has the dependencies of a copy.
type Copier struct {
	Service  service.Service
	Gate     *capacity.Gate
	Verifier *auth.Verifier
	// ClusterVersion is closed if it is nil.
	ClusterVersion *version.Gate
}

// operation copies one document, without its subdocuments.
type operation struct {
	Copier
	Request
	// root is nil unless the document is a subdocument.
	root  *operation
	runID uint64
	// content has no client windows. Those of the copy start with its edits.
	content        wire.DocumentPart
	historyID, seq uint64
	reservedBytes  int
}

var errAlreadyExists = protocol.NewError(protocol.CodeAlreadyExists, "the document exists with other content, or with an unfinished restore of other content")

// CopyDocument blocks until the target and its subdocuments have the content. It is not new if an earlier request has made the same copy.
// The end of ctx stops a copy that has not begun to write.
func (copier Copier) CopyDocument(ctx context.Context, request Request) (isNew bool, failure *protocol.Error) {
	if request.SourceID == request.TargetID {
		return false, protocol.NewError(protocol.CodeInvalidRequest, "copy_from is the ID of the new document")
	}
	c := copier.newOperation(request)
	defer c.releaseContent()
	if failure := c.readSource(ctx); ctx.Err() != nil {
		return false, step.ErrCancelled
	} else if failure != nil {
		return false, c.resolveSourceFailure(failure)
	}
	if failure := c.copySubdocuments(ctx, request.Residency); failure != nil {
		return false, failure
	}
	return c.writeTarget(ctx)
}

func (copier Copier) newOperation(request Request) *operation {
	return &operation{Copier: copier, Request: request, runID: newRunID()}
}

func newRunID() uint64 { return max(rand.Uint64(), 1) }

func (c *operation) releaseContent() { c.Gate.ReleaseOutput(c.reservedBytes) }

// submitUntil repeats the request of buildRequest after a retryable error until deadline.
// A copy outlasts its client, because an interrupted one leaves a document that serves nobody for a while.
func (c *operation) submitUntil(deadline time.Time, documentID string, buildRequest func() *wire.Request) (*wire.Response, *protocol.Error) {
	for {
		response, failure := step.Submit(context.Background(), c.Service, documentID, buildRequest())
		if !failure.GetRetryable() || time.Now().After(deadline) {
			return response, failure
		}
		time.Sleep(retryDelay)
	}
}

func (c *operation) submitPart(deadline time.Time, part *wire.Restore) (*wire.Response, *protocol.Error) {
	part.RunId, part.IsCopy = c.runID, true
	return c.submitUntil(deadline, c.TargetID, func() *wire.Request {
		return &wire.Request{Residency: c.Residency, Operation: &wire.Request_Restore{Restore: part}}
	})
}

func (c *operation) buildSourceRead(limit *uint32) *wire.Request {
	request := &wire.Request{HistoryId: c.historyID, Operation: &wire.Request_Read{Read: &wire.Read{After: c.seq, Limit: limit}}}
	if c.AtSeq != nil {
		request.Operation = &wire.Request_HistoryRead{HistoryRead: &wire.HistoryRead{AtSeq: c.AtSeq, After: c.seq, Limit: limit}}
	}
	return request
}

func (c *operation) readSource(ctx context.Context) *protocol.Error {
	var endSeq uint64
	for isFirst := true; isFirst || c.seq < endSeq; isFirst = false {
		response, failure := step.Submit(ctx, c.Service, c.SourceID, c.buildSourceRead(nil))
		if failure != nil {
			return failure
		}
		page := response.Page
		if isFirst {
			c.historyID, endSeq = page.HistoryId, page.Seq
			if failure := c.inheritResidency(page.Residency); failure != nil {
				return failure
			}
		}
		if page.Snapshot != nil {
			c.content.Snapshot = &wire.Snapshot{Seq: page.Snapshot.Seq, Data: page.Snapshot.Data, IsOpaque: page.Snapshot.IsOpaque || response.IsSnapshotOpaque}
			c.content.Edits, c.seq = nil, page.Snapshot.Seq
		}
		c.content.Edits, c.content.Flags, c.seq = append(c.content.Edits, page.Edits...), page.Flags, c.seq+uint64(len(page.Edits))
		sizeBytes := page.SizeVT() + editOverheadBytes*len(page.Edits)
		if c.reservedBytes += sizeBytes; !c.Gate.ReserveOutput(sizeBytes) {
			return capacity.ErrNoMemory.CloneVT()
		}
	}
	return nil
}

func (c *operation) inheritResidency(label string) *protocol.Error {
	if label == "" {
		return nil
	}
	failure := c.Residency.CheckDocument(label)
	c.Residency = &wire.Residency{Label: label, IsRequired: true}
	return problem.FromWire(failure)
}

// listParts depends on the content alone, and so does its result restoreID. A repeated request can thus finish an interrupted one.
func (c *operation) listParts() (parts []*wire.DocumentPart, restoreID uint64) {
	digest, snapshot := xxhash.New(), c.content.Snapshot
	_, _ = digest.Write(disk.Encode(&wire.Snapshot{Seq: snapshot.GetSeq()})) // A hash does not fail.
	_, _ = digest.Write(snapshot.GetData())
	parts = []*wire.DocumentPart{{Snapshot: snapshot, Flags: c.content.Flags}}
	partBytes := 0
	for _, edit := range c.content.Edits {
		_, _ = digest.Write(disk.Encode(edit))
		editBytes, last := len(edit.Data)+editOverheadBytes, parts[len(parts)-1]
		if partBytes += editBytes; partBytes > maxPartBytes && (len(last.Edits) > 0 || last.Snapshot != nil) {
			last, partBytes = &wire.DocumentPart{}, editBytes
			parts = append(parts, last)
		}
		last.Edits = append(last.Edits, edit)
	}
	return parts, digest.Sum64()
}

func (c *operation) writeTarget(ctx context.Context) (isNew bool, failure *protocol.Error) {
	if ctx.Err() != nil {
		return false, step.ErrCancelled
	}
	parts, restoreID := c.listParts()
	if c.canReserve() {
		return c.reserveAndWrite(ctx, parts, restoreID)
	}
	isNew, failure = c.writeParts(time.Now(), parts, &wire.Restore{RestoreId: restoreID})
	if failure == nil && !isNew {
		failure = c.checkUnchanged()
	}
	if failure.GetCode() == protocol.CodeExpectedSeqMismatch {
		failure = errAlreadyExists.CloneVT()
	}
	return isNew, failure
}

// writeParts gives each part the fields of template, and repeats the first until deadline.
func (c *operation) writeParts(deadline time.Time, parts []*wire.DocumentPart, template *wire.Restore) (isNew bool, failure *protocol.Error) {
	for index, part := range parts {
		restore := template.CloneVT()
		restore.PartIndex, restore.PartCount, restore.Part = uint32(index), uint32(len(parts)), part
		response, failure := c.submitPart(deadline, restore)
		if failure != nil {
			return false, failure
		}
		deadline, isNew = time.Now().Add(partTimeout), !response.IsPartRepeated
	}
	return isNew, nil
}

// readTargetSeq returns the last seq of a target that serves clients.
func (c *operation) readTargetSeq() (uint64, *protocol.Error) {
	response, failure := c.submitUntil(time.Now(), c.TargetID, func() *wire.Request {
		return &wire.Request{Residency: c.Residency, Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}}
	})
	return response.GetPage().GetSeq(), failure
}

// checkUnchanged refuses an earlier copy that has been edited since.
func (c *operation) checkUnchanged() *protocol.Error {
	targetSeq, failure := c.readTargetSeq()
	return cmp.Or(failure, checkTargetSeq(c.seq, targetSeq))
}

func checkTargetSeq(copiedSeq, targetSeq uint64) *protocol.Error {
	if targetSeq != copiedSeq {
		return protocol.NewError(protocol.CodeAlreadyExists, "the document was copied earlier up to seq %d, and now has seq %d", copiedSeq, targetSeq)
	}
	return nil
}
