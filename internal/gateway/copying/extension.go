package copying

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

// extendTarget completes the copy of a subdocument that a refused or interrupted copy of the root has made before the
// source's latest edits. A finished copy is never replaced, so it appends what is missing as one Yjs edit.
func (c *operation) extendTarget(ctx context.Context) *protocol.Error {
	target := c.newOperation(Request{SourceID: c.TargetID})
	defer target.releaseContent()
	if failure := target.readSource(ctx); failure != nil {
		return failure
	}
	memory := c.Gate.NewReservation(admission.Read)
	defer memory.Release()
	copied, isCopyValid, failure := target.mergeContent(ctx, memory)
	if failure != nil {
		return failure
	}
	present, isSourceValid, failure := c.mergeContent(ctx, memory)
	if failure != nil {
		return failure
	}
	if failure := memory.WaitToResize(ctx, memory.GetSizeBytes()+copied.GetCost().GetEncodingBytes()+present.GetCost().GetEncodingBytes()); failure != nil {
		return failure
	}
	conflict := protocol.NewError(protocol.CodeAlreadyExists, "the document was copied earlier, and at seq %d is no earlier Yjs state of its source", target.seq)
	if !isCopyValid || !isSourceValid {
		return conflict
	}
	if state := yjs.ParseValidUpdate(copied.EncodeDifference(nil)); present.IsChangedBy(state) {
		return cmp.Or(c.checkLaterSource(ctx, state, memory), conflict)
	}
	missing := copied.Subtract(yjs.ParseValidUpdate(present.EncodeDifference(copied.StateVector())))
	// Another attempt may have finished the root, whose subdocuments must not get later edits.
	if isWritten, failure := c.root.isTargetWritten(); isWritten || failure != nil || missing.IsEmpty() {
		return failure
	}
	edit := &wire.Append{
		ClientId: service.MakeRequestClientID(rand.Text()), FirstClientSeq: 1, IsAnonymous: true, IsBot: true, Subject: c.root.TargetGrant.Subject(),
		Edits: [][]byte{missing.Encode()}, ExpectedSeq: &target.seq, Flags: c.content.Flags & (wire.FlagYjs | wire.FlagKeepDeleted),
	}
	_, failure = c.submitUntil(time.Now(), c.TargetID, func() *wire.Request {
		return &wire.Request{HistoryId: target.historyID, Residency: c.Residency, Operation: &wire.Request_Append{Append: edit}}
	})
	if failure.GetCode() == protocol.CodeExpectedSeqMismatch {
		return newBusyError()
	}
	return failure
}

// checkLaterSource returns a retryable error if the source has all of state by now, which a concurrent attempt has then copied.
// This attempt cannot continue, because it has not listed the subdocuments of that state.
func (c *operation) checkLaterSource(ctx context.Context, state *yjs.Update, memory *capacity.Reservation) *protocol.Error {
	previousSeq := c.seq
	if failure := c.readSource(ctx); failure != nil || c.seq == previousSeq {
		return failure
	}
	later, _, failure := c.mergeContent(ctx, memory)
	if failure != nil || later.IsChangedBy(state) {
		return failure
	}
	return newBusyError()
}
