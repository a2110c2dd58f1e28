package httpapi

import (
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/serving/service"
)

var errSnapshotTooLarge = protocol.NewError(protocol.CodeDocumentTooLarge,
	"the snapshot exceeds the document limit of %d bytes (128 MiB)", service.MaxDocumentBytes)

func (c *call) writeSnapshot() *protocol.Error {
	query := c.query
	seq, snapshotIndex, fence := query.getNumber("seq", 1), query.getNumber("snapshot_index", 0), query.getFence()
	if seq == nil {
		query.recordError("the parameter seq is required")
	}
	if query.failure != nil {
		return query.failure
	}
	data, failure := c.readBody(service.MaxDocumentBytes, errSnapshotTooLarge)
	if failure != nil {
		return failure
	}
	snapshot := &wire.Snapshot{Seq: *seq, Data: data}
	if snapshotIndex != nil {
		snapshot.Base = &wire.SnapshotBase{Seq: *seq, SnapshotIndex: *snapshotIndex}
	}
	return c.serveJob(jobSpec{
		body: data,
		run: func(ctx context.Context) jobResult {
			failure := c.storeSnapshot(ctx, c.target, snapshot, fence)
			return newJobResult(snapshotBody{Seq: snapshot.Seq}, failure)
		},
		acceptJoined: func(jobResult) (bool, *protocol.Error) { return true, c.excludeOtherAttempts(fence) },
	})
}

func (h *Handler) storeSnapshot(ctx context.Context, target Target, snapshot *wire.Snapshot, fence *protocol.Fence) *protocol.Error {
	failure := h.config.Yjs.PrepareSnapshot(ctx, &target, snapshot, fence)
	if failure == nil {
		_, failure = h.submitStep(ctx, target, convert.ApplyFence(&wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}, fence))
	}
	if failure.GetCode() == protocol.CodeExpectedSeqMismatch {
		return protocol.NewError(protocol.CodeUnavailable, "%s", failure.Message)
	}
	return failure
}

// excludeOtherAttempts makes the result of an earlier attempt final. The client may have sent others
// since then, to other nodes, so a snapshot without effect raises the fence count (I11).
func (c *call) excludeOtherAttempts(fence *protocol.Fence) *protocol.Error {
	if !fence.GetIsRetry() {
		return nil
	}
	_, failure := c.submitRequest(convert.ApplyFence(&wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{}}}, fence))
	if failure.GetRetryable() {
		return failure
	}
	return nil // The document refuses every attempt.
}
