package compaction

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/step"
	"github.com/bivane/fabric/internal/serving/service"
)

// updateAttempt is one run of an upload, which its client may repeat at any node meanwhile. It appends under the fence count
// of its start, and each refusal raises the count of the upload's hash. So no attempt follows the refusal of another (I11).
type updateAttempt struct {
	requestHash uint64
	// started receives the response to wire.Locate.starts_attempt.
	started chan *wire.Response
	// The attempt has read the history with historyID up to checkedSeq. Both are 0 if it has found no document.
	historyID, checkedSeq uint64
	// restoreClientID is set by checkRestore.
	restoreClientID string
}

// StoreUpdate implements httpapi.Yjs.
func (h *Handler) StoreUpdate(ctx context.Context, target httpapi.Target, data []byte) (seq uint64, failure *protocol.Error) {
	ctx = attachTarget(ctx, target)
	attempt := &updateAttempt{started: make(chan *wire.Response, 1), historyID: target.HistoryID}
	if target.IsDryRun {
		return h.attemptUpdate(ctx, target, data, attempt)
	}
	start := &wire.Request{HistoryId: target.HistoryID, Tenant: uint32(target.Tenant), Operation: &wire.Request_Locate{Locate: &wire.Locate{StartsAttempt: true}}}
	h.config.Service.Submit(target.DocumentID, start, func(response *wire.Response) { attempt.started <- response })
	attempt.requestHash = xxhash.Sum64(fmt.Appendf(nil, "%x %t %t %s", xxhash.Sum64(data), target.KeepsDeleted, target.RequiresGCChoice, target.Subject))
	seq, failure = h.attemptUpdate(ctx, target, data, attempt)
	if code := failure.GetCode(); code == protocol.CodeClientSeqReused || code == protocol.CodeAlreadyApplied || code == protocol.CodeClientIDTaken {
		// The derived ID has an edit already. The next read shows whether the document holds all of the update.
		target.ClientID = service.MakeRequestClientID(rand.Text())
		seq, failure = h.attemptUpdate(ctx, target, data, attempt)
	}
	if !dependsOnDocument(failure) {
		return seq, failure
	}
	return h.finishRefusal(ctx, target, data, attempt, failure)
}

// dependsOnDocument reports whether failure is terminal, and a later state of the document may accept the update.
func dependsOnDocument(failure *protocol.Error) bool {
	switch failure.GetCode() {
	case protocol.CodeMissingDependency, protocol.CodeDocumentTooLarge, protocol.CodeYjsIDConflict, protocol.CodeInvalidRequest:
		return true
	default:
		return false
	}
}

// awaitStart returns the wire.Append.attempt of the update. needsDocument says that a missing document refuses it.
func (a *updateAttempt) awaitStart(ctx context.Context, needsDocument bool) (*wire.RequestAttempt, *protocol.Error) {
	select {
	case response := <-a.started:
		a.started <- response // The attempt may plan another edit.
		if needsDocument && response.Error != nil {
			return nil, protocol.NewError(protocol.CodeUnavailable, "the update was not stored, because at its start: %s", problem.FromWire(response.Error).Message)
		}
		return &wire.RequestAttempt{RequestHash: a.requestHash, FenceCount: response.FenceCount}, nil
	case <-ctx.Done():
		return nil, step.ErrCancelled
	}
}

// deriveClientID returns one ID for all attempts, so that the client's window stores only the first.
func (a *updateAttempt) deriveClientID() string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %d", a.requestHash, a.historyID))
	return service.MakeRequestClientID(base32.StdEncoding.EncodeToString(digest[:]))
}

// finishRefusal excludes the other attempts, and returns refusal unless one of them has stored the update since the check.
func (h *Handler) finishRefusal(
	ctx context.Context, target httpapi.Target, data []byte, attempt *updateAttempt, refusal *protocol.Error,
) (seq uint64, failure *protocol.Error) {
	command := &wire.RequestAttempt{Command: wire.AttemptCommand_ATTEMPT_COMMAND_REFUSE, RequestHash: attempt.requestHash, CheckedSeq: attempt.checkedSeq}
	fence := &wire.Request{HistoryId: attempt.historyID, Operation: &wire.Request_Append{Append: &wire.Append{
		ClientId: service.MakeRequestClientID(rand.Text()), FirstClientSeq: 1, Subject: target.Subject, RequiresDocument: true, IsBot: true, Attempt: command,
	}}}
	response, failure := h.submitRequest(ctx, target.DocumentID, fence.CloneVT())
	isFinal, failure := httpapi.IsRefusalFinal(response, failure)
	if failure != nil {
		return 0, failure
	}
	if !isFinal {
		if seq, failure = h.findStoredUpdate(ctx, target, data, attempt.historyID); seq > 0 || failure != nil {
			return seq, failure
		}
	}
	if command.FenceCount = response.FenceCount; target.OnRefusal != nil {
		target.OnRefusal(fence)
	}
	return 0, refusal
}

// findStoredUpdate returns a seq up to which the document holds all of the valid update in data, or 0.
func (h *Handler) findStoredUpdate(ctx context.Context, target httpapi.Target, data []byte, historyID uint64) (seq uint64, failure *protocol.Error) {
	memory := h.newMergeMemory()
	defer memory.Release()
	update, failure := h.parseUpload(ctx, memory, data)
	if failure != nil {
		return 0, failure
	}
	loaded, failure := h.loadDocument(ctx, loadOptions{
		documentID: target.DocumentID, historyID: historyID, memory: memory, keepsDeleted: target.KeepsDeleted, first: &wire.Read{},
	})
	if failure != nil || target.ComparesContent && loaded.Content.HasConflict(update) || !loaded.Content.Subtract(update).IsEmpty() {
		return 0, failure
	}
	return loaded.Seq, h.commitFlags(ctx, target.DocumentID, loaded, target.KeepsDeleted)
}

// parseUpload adds the decoded form of data to memory.
func (h *Handler) parseUpload(ctx context.Context, memory *mergeMemory, data []byte) (*yjs.Update, *protocol.Error) {
	if failure := h.reserveInput(ctx, memory, data); failure != nil {
		return nil, failure
	}
	release, failure := h.admitRequestInput(ctx, len(data))
	if failure != nil {
		return nil, failure
	}
	update, err := yjs.ParseClientSequence(data)
	release()
	if err != nil {
		return nil, protocol.NewError(protocol.CodeInvalidYjsUpdate, "the body is an %v", err)
	}
	return update, nil
}
