package routing

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

// relayRetryDelay is the retry hint for a page that the link to its reader had no capacity for.
const relayRetryDelay = time.Second

// relayResponse is sendResponse for the response to a forward. The owner cannot know the capacity of the link to the
// sender, so a page waits for that here, for half of the request's remaining time, and is then replaced by a refusal.
// Otherwise the link would fill with pages whose calls have ended.
func (a *arrival) relayResponse(response *wire.Response, record *wire.Record) {
	env, queue, sizeBytes := a.router.env, a.from.GetQueue(admission.Read), response.Page.SizeVT()
	if a.request.GetRead() == nil || !queue.IsFull(sizeBytes) {
		a.sendResponse(response, record)
		return
	}
	env.Admission.Reserve(admission.Read, sizeBytes)
	finishWait := func(result *wire.Response) {
		// The queue keeps an expired waiter until its turn, which must not keep the page.
		response = nil
		env.Admission.Release(admission.Read, sizeBytes)
		a.sendResponse(result, record)
	}
	timer := env.Clock.AfterFunc(max(0, a.deadline-env.Clock.Now())/2, func() {
		refusal := wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "the link from node %q to node %q is full", env.Self.Name, a.from.Node().Name)
		refusal.Error.RetryAfterMs = uint32(relayRetryDelay.Milliseconds())
		finishWait(refusal)
	})
	queue.AwaitCapacity(sizeBytes, func() {
		if response != nil {
			timer.Stop()
			finishWait(response)
		}
	})
}
