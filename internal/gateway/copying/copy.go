// Package copying creates a document with the content of another.
//
// It writes that content as a restore does, so no client sees a part of it, and a repetition has no effect.
package copying

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/disk"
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
}

// GetSourcePermission returns what the copy needs on its source. It needs auth.Write on its target.
func (r Request) GetSourcePermission() auth.Permission {
	if r.AtSeq != nil {
		return auth.History
	}
	return auth.Read
}

type copier struct {
	Request
	service service.Service
	gate    *capacity.Gate
	// content has no client windows. Those of the copy start with its edits.
	content       wire.DocumentPart
	seq           uint64
	reservedBytes int
}

// CopyDocument blocks until the target has the content. It is not new if an earlier request has made the same copy.
// The end of ctx stops a copy that has not begun to write.
func CopyDocument(ctx context.Context, fabric service.Service, gate *capacity.Gate, request Request) (isNew bool, failure *protocol.Error) {
	if request.SourceID == request.TargetID {
		return false, protocol.NewError(protocol.CodeInvalidRequest, "copy_from is the ID of the new document")
	}
	c := &copier{Request: request, service: fabric, gate: gate}
	defer func() { gate.ReleaseOutput(c.reservedBytes) }()
	if failure := c.readSource(ctx); ctx.Err() != nil {
		return false, step.ErrCancelled
	} else if failure != nil {
		failure.Message = "copy_from: " + failure.Message
		return false, failure
	}
	isNew, failure = c.writeTarget()
	if failure == nil && !isNew {
		failure = c.checkUnchanged()
	}
	if failure.GetCode() == protocol.CodeExpectedSeqMismatch {
		failure = protocol.NewError(protocol.CodeAlreadyExists, "the document exists with other content, or with an unfinished copy of other content")
	}
	return isNew, failure
}

func (c *copier) submitRequest(documentID string, request *wire.Request) (*wire.Response, *protocol.Error) {
	// A copy outlasts its client, because an interrupted one leaves a document that serves nobody.
	return step.Submit(context.Background(), c.service, documentID, request)
}

func (c *copier) readSource(ctx context.Context) *protocol.Error {
	var historyID, endSeq uint64
	for isFirst := true; isFirst || c.seq < endSeq; isFirst = false {
		request := &wire.Request{HistoryId: historyID, Operation: &wire.Request_Read{Read: &wire.Read{After: c.seq}}}
		if c.AtSeq != nil {
			request.Operation = &wire.Request_HistoryRead{HistoryRead: &wire.HistoryRead{AtSeq: c.AtSeq, After: c.seq}}
		}
		response, failure := step.Submit(ctx, c.service, c.SourceID, request)
		if failure != nil {
			return failure
		}
		page := response.Page
		if isFirst {
			historyID, endSeq = page.HistoryId, page.Seq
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
		if c.reservedBytes += sizeBytes; !c.gate.ReserveOutput(sizeBytes) {
			return capacity.ErrNoMemory.CloneVT()
		}
	}
	return nil
}

func (c *copier) inheritResidency(label string) *protocol.Error {
	if label == "" {
		return nil
	}
	failure := c.Residency.CheckDocument(label)
	c.Residency = &wire.Residency{Label: label, IsRequired: true}
	return problem.FromWire(failure)
}

// listParts depends on the content alone, and so does its result restoreID. A repeated request can thus finish an interrupted one.
func (c *copier) listParts() (parts []*wire.DocumentPart, restoreID uint64) {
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

func (c *copier) writeTarget() (isNew bool, failure *protocol.Error) {
	parts, restoreID := c.listParts()
	runID := max(rand.Uint64(), 1)
	for index, deadline := 0, time.Now(); index < len(parts); {
		restore := &wire.Restore{RestoreId: restoreID, RunId: runID, PartIndex: uint32(index), PartCount: uint32(len(parts)), Part: parts[index], IsCopy: true}
		switch response, failure := c.submitRequest(c.TargetID, &wire.Request{Residency: c.Residency, Operation: &wire.Request_Restore{Restore: restore}}); {
		case failure == nil:
			index, deadline, isNew = index+1, time.Now().Add(partTimeout), !response.IsPartRepeated
		case failure.Retryable && time.Now().Before(deadline):
			time.Sleep(retryDelay)
		default:
			return false, failure
		}
	}
	return isNew, nil
}

// checkUnchanged refuses an earlier copy that has been edited since.
func (c *copier) checkUnchanged() *protocol.Error {
	response, failure := c.submitRequest(c.TargetID, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}})
	if failure == nil && response.Page.Seq != c.seq {
		return protocol.NewError(protocol.CodeAlreadyExists, "the document was copied earlier up to seq %d, and now has seq %d", c.seq, response.Page.Seq)
	}
	return failure
}
