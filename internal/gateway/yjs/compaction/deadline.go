package compaction

import (
	"cmp"
	"context"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/mailbox"
)

// maxDeadlineBytes is the largest body or document for which all steps of a request share one deadline.
// A retry repeats all of the work, so a larger one might never succeed. Each of its steps has its own deadline.
const maxDeadlineBytes = 1 << 20

var errDeadlineExceeded = protocol.NewError(protocol.CodeUnavailable, "the request could not finish before its deadline")

type (
	deadlineKey struct{}
	tenantKey   struct{}
)

// sharedDeadline belongs to the goroutine of one client's request.
type sharedDeadline struct {
	receivedAt time.Time
	// submittedDuration is the part of the time since then that it has waited for the fabric.
	submittedDuration time.Duration
	isDisabled        bool
}

// attachDeadline returns the context of a client's request with a body of bodyBytes.
func attachDeadline(ctx context.Context, target httpapi.Target, bodyBytes int) context.Context {
	deadline := &sharedDeadline{receivedAt: cmp.Or(target.ReceivedAt, time.Now()), isDisabled: bodyBytes > maxDeadlineBytes}
	return context.WithValue(context.WithValue(ctx, tenantKey{}, uint32(target.Tenant)), deadlineKey{}, deadline)
}

// getDeadline returns nil unless the steps of ctx share a deadline.
func getDeadline(ctx context.Context) *sharedDeadline {
	if deadline, found := ctx.Value(deadlineKey{}).(*sharedDeadline); found && !deadline.isDisabled {
		return deadline
	}
	return nil
}

func disableDeadline(ctx context.Context) {
	if deadline := getDeadline(ctx); deadline != nil {
		deadline.isDisabled = true
	}
}

// applyDeadline deducts the time of the earlier steps from request. It refuses a request that the mailbox
// would report as overloaded for that time alone.
func applyDeadline(ctx context.Context, request *wire.Request) *protocol.Error {
	deadline := getDeadline(ctx)
	if deadline == nil {
		return nil
	}
	elapsed := time.Since(deadline.receivedAt)
	if request.GetRead() == nil && elapsed-deadline.submittedDuration >= mailbox.MaxWait/2 {
		// The node is short of CPU time, and the retry of a refused write would repeat all of the finished work.
		deadline.isDisabled = true
		return nil
	}
	if request.SetElapsed(elapsed); request.GetElapsed() >= mailbox.MaxWait {
		return errDeadlineExceeded
	}
	return nil
}

// limitWait returns the context for a wait inside the gateway. The fabric enforces the deadline of a submitted request.
func limitWait(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline := getDeadline(ctx); deadline != nil {
		return context.WithDeadline(ctx, deadline.receivedAt.Add(timeouts.RequestDeadline))
	}
	return ctx, func() {}
}

// resizeBeforeDeadline is Reservation.WaitToResize within the shared deadline of ctx.
func resizeBeforeDeadline(ctx context.Context, memory *capacity.Reservation, sizeBytes int) *protocol.Error {
	ctx, cancel := limitWait(ctx)
	defer cancel()
	return memory.WaitToResize(ctx, sizeBytes)
}
