package routing

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/service"
	"github.com/bivane/fabric/internal/serving/timing"
)

const (
	// requestOverheadBytes is the memory of a waiting request beyond its encoded size.
	requestOverheadBytes = 1 << 10
	// The sweeps for requests that are unanswered at their deadline are between these times apart.
	minSweepDelay = 50 * time.Millisecond
	sweepInterval = time.Second
)

// arrival is a request that a gateway or a router has sent to this node, from its admission to its response.
type arrival struct {
	router *Router
	from   *link.Peer
	// fromBootID is the boot of from that sent the request.
	fromBootID uint64
	message    *wire.Message
	request    *wire.Request
	// receivedAt is when the gateway received the request, on this node's clock. It omits the time on the
	// network, so the request never expires here before it does at its sender.
	receivedAt, deadline time.Duration
	// extension is the result of GetExtension. Unless it is 0, stallTimer runs while the request waits at this node's replica.
	extension                 time.Duration
	stallTimer, progressTimer *host.Timer
	// admittedBytes is what the request holds of the memory budget.
	admittedBytes int
	// forwardCount includes the forwards from this node that failed (I5).
	forwardCount uint32
	// arrivedAt is when the request reached this node, and dequeuedAt when it left the queue of its class.
	arrivedAt, dequeuedAt, forwardedAt time.Duration
	// shareWait is the last part of the time before dequeuedAt.
	shareWait time.Duration
	service   timing.Service
	// forwardTarget is nil until this node has forwarded the request.
	forwardTarget *link.Peer
	hasWaited     bool
	// isThrottled is set if the response must reduce the sender's Window.
	isThrottled bool
	// isInDoubt is set once a forward has ended without a result, and so may have taken effect.
	isInDoubt bool
	outcome   outcome
}

// outcome says how an arrival has been answered.
type outcome uint8

const (
	outcomePending outcome = iota
	outcomeSucceeded
	outcomeFailed
)

// ClassifyRequest returns the class in which each node admits and schedules request.
func ClassifyRequest(request *wire.Request) admission.Class {
	switch request.Operation.(type) {
	case *wire.Request_ShardBatchRead: // Edits and commits wait for the recoveries that send it.
		return admission.Control
	case *wire.Request_Append:
		if request.IsAttemptCommand() {
			return admission.Read // Its route may be holding the edits back.
		}
		return admission.Edit
	case *wire.Request_ShardList:
		return admission.Repair
	case *wire.Request_Move, *wire.Request_Relocate:
		return admission.Move
	case *wire.Request_Snapshot, *wire.Request_Restore, *wire.Request_PublishSummaries, *wire.Request_Summarize:
		return admission.Background
	default:
		if request.GetRead().GetBackup() != nil {
			return admission.Background
		}
		return admission.Read
	}
}

// isPublication reports whether request has records for a home shard, whose owners stay loaded until that has committed them.
func isPublication(request *wire.Request) bool {
	return len(request.GetShardCommand().GetUpdates()) > 0
}

// HandleRequest queues a peer's request in its class, or refuses it with a retry hint. The frame that
// carries it has the priority of a commit, which the request must not inherit.
func (r *Router) HandleRequest(from *link.Peer, message *wire.Message) {
	request := message.GetRequest()
	sizeBytes, arrivedAt := request.SizeVT(), r.env.Clock.Now()
	if !from.IsSelf() {
		arrivedAt -= r.env.Admission.GetEventWait()
	}
	receivedAt := arrivedAt - request.GetElapsed()
	arrived := &arrival{
		router: r, from: from, fromBootID: from.BootID(), message: message, request: request, forwardCount: request.ForwardCount,
		receivedAt: receivedAt, deadline: receivedAt + GetTimeout(sizeBytes), arrivedAt: arrivedAt, dequeuedAt: r.env.Clock.Now(),
		extension: GetExtension(r.env, sizeBytes),
	}
	if arrived.joinEarlierCopy() {
		return
	}
	if arrived.extension > 0 {
		arrived.reportProgress()
	}
	if from.IsSelf() {
		// The request was admitted where it entered this node.
		arrived.dispatchRequest()
		return
	}
	class, tenant := ClassifyRequest(request), admission.Tenant(request.Tenant)
	retryAfter, isAdmitted := r.env.Admission.CheckShare(tenant, class)
	if arrived.isThrottled = !isAdmitted; isAdmitted {
		admit := r.env.Admission.AdmitStarted
		if isPublication(request) {
			admit = r.env.Admission.AdmitMoveStep
		}
		retryAfter, isAdmitted = admit(class, sizeBytes+requestOverheadBytes)
	}
	if !isAdmitted {
		arrived.isThrottled = arrived.isThrottled || isShardLoad(message.Key, request)
		refusal := wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "node %q admits no more requests of class %q", r.env.Self.Name, class)
		refusal.Error.RetryAfterMs, refusal.ForwardCount = uint32(retryAfter.Milliseconds()), request.ForwardCount
		arrived.replyToSender(refusal)
		return
	}
	arrived.admittedBytes = sizeBytes + requestOverheadBytes
	r.admitted[arrived] = struct{}{}
	r.sweepTimer.RunWithin(max(0, arrived.deadline-r.env.Clock.Now()) + minSweepDelay)
	r.env.Admission.Post(class, func() {
		arrived.dequeuedAt = r.env.Clock.Now()
		r.env.Admission.UseShare(tenant, class, service.EstimateCost(request), arrived.leaveShareQueue)
	})
}

func (a *arrival) leaveShareQueue() {
	now := a.router.env.Clock.Now()
	a.isThrottled = now-a.dequeuedAt >= throttleDelay || now-a.arrivedAt >= shardThrottleDelay && isShardLoad(a.message.Key, a.request)
	a.shareWait, a.dequeuedAt = now-a.dequeuedAt, now
	a.dispatchRequest()
}

// dispatchRequest runs after each wait of the request: in the queue, for an election or for a forward.
func (a *arrival) dispatchRequest() {
	a.stopStallTimer()
	switch now := a.router.env.Clock.Now(); {
	case a.from.BootID() != a.fromBootID:
		// The sender has restarted. A subscription would pass for one of its new boot.
		a.releaseBytes()
	case now >= a.deadline:
		a.replyWithTimeout()
	case a.request.FromGateway:
		request := CopyRequest(a.request)
		request.RouteToken, request.HasAbandonedAttempt = a.request.RouteToken, a.request.HasAbandonedAttempt
		request.SetElapsed(now - a.receivedAt)
		a.router.handler.ServeGatewayRequest(a.from, a.message.Key, request, a.replyToSender)
	default:
		if a.extension > 0 {
			a.stallTimer = a.router.watchCommits(a.message.Key, a.deadline, a.extension, a.replyWithTimeout)
		}
		a.serveOrForward()
	}
}

// reportProgress keeps the sender's call alive until the request has its response.
func (a *arrival) reportProgress() {
	if clock := a.router.env.Clock; a.from.BootID() == a.fromBootID && clock.Now() < a.deadline+a.extension {
		a.from.ReportProgress(a.message)
		a.progressTimer = clock.AfterFunc(timeouts.ProgressNotice, a.reportProgress)
	}
}

func (a *arrival) stopStallTimer() {
	if a.stallTimer != nil {
		a.stallTimer.Stop()
	}
}

func (a *arrival) replyWithTimeout() {
	a.replyToSender(&wire.Response{Error: newTimeoutError(), ForwardCount: a.forwardCount})
}

func (a *arrival) replyToSender(response *wire.Response) {
	if a.stopStallTimer(); a.progressTimer != nil {
		a.progressTimer.Stop() // It would keep the request's payload in memory.
	}
	a.releaseBytes()
	a.addTiming(response)
	response.IsThrottled, response.IsUnsent = a.isThrottled, false
	if a.outcome = outcomeFailed; response.Error == nil {
		a.outcome = outcomeSucceeded
	}
	if a.isEarly() && response.Error == nil {
		response.EarlyId = a.request.EarlyId
		a.from.Send(&wire.Message{Key: a.message.Key, Body: &wire.Message_Response{Response: response}})
		return
	}
	a.from.Reply(a.message, wire.NewResponseMessage(response))
}

func (a *arrival) releaseBytes() {
	if a.admittedBytes > 0 {
		class := ClassifyRequest(a.request)
		if isPublication(a.request) {
			class = admission.Repair
		}
		a.router.env.Admission.Release(class, a.admittedBytes)
		a.admittedBytes = 0
		delete(a.router.admitted, a)
	}
}

// releaseExpiredArrivals keeps the budget independent of the handlers. A replica that is quarantined, for
// example, never answers the requests that it holds.
func (r *Router) releaseExpiredArrivals() {
	for arrived := range r.admitted {
		if arrived.deadline+arrived.extension <= r.env.Clock.Now() {
			arrived.releaseBytes()
		}
	}
	if len(r.admitted) > 0 {
		r.sweepTimer.Reset(sweepInterval)
	}
}
