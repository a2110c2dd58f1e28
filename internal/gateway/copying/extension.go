package copying

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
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
	if !isCopyValid || !isSourceValid || present.IsChangedBy(yjs.ParseValidUpdate(copied.EncodeDifference(nil))) {
		return protocol.NewError(protocol.CodeAlreadyExists, "the document was copied earlier, and at seq %d is no earlier Yjs state of its source", target.seq)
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
