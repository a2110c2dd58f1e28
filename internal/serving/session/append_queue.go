package session

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/routing"
	"github.com/bivane/fabric/internal/serving/service"
	"github.com/bivane/fabric/internal/serving/timing"
)

// slowAnswerDelay exceeds the ack latency of any owner that is neither busy nor failing over.
const slowAnswerDelay = 500 * time.Millisecond

// appendQueue sends the appends of one session. While answers are prompt it pipelines them, so that a
// distant owner delays each by one round trip only. While they are slow it has one request in flight, and
// the appends behind that share the next one, so the cost of an edit falls as the load rises (I10).
//
// An append that overtakes an earlier one finds a gap at the owner. That is not the client's fault, so
// it is sent again after the earlier one.
type appendQueue struct {
	manager   *Manager
	key       string
	tenant    admission.Tenant
	residency *wire.Residency
	// historyID is 0 until the session knows its history.
	historyID uint64
	// routeToken is the client's, until the first answer. An append has priority, so it may overtake the open.
	routeToken []byte
	// unfinished is in the client's order.
	unfinished []*queuedAppend
	// timer sends and expires the appends that are not in flight. It is nil until one has had to wait.
	timer             *host.Timer
	wasLastAnswerSlow bool
	// onAnswer runs when the next append finishes.
	onAnswer *host.Timer
	// failedClientSeq is the last edit that got a retryable error.
	failedClientSeq uint64
	// lastFailure is the last retryable error, until an append does not continue the one before it at nextClientSeq.
	// The client has then seen the error, and sends again whatever failed.
	lastFailure   *wire.Error
	nextClientSeq uint64
}

type appendPhase uint8

const (
	// appendQueued waits for the end of the turn, or for the answer to a slow request.
	appendQueued appendPhase = iota
	appendInFlight
	// appendDeferred has been sent, and waits until every earlier append has finished.
	appendDeferred
)

type queuedAppend struct {
	edits              *wire.Append
	done               func(*wire.Response)
	phase              appendPhase
	receivedAt, sentAt time.Duration
	shareWait          time.Duration
	// earlierFailure is the retryable error of an earlier append, which the client may not have seen when it sent this one.
	earlierFailure *wire.Error
}

func (a *queuedAppend) isWaiting() bool { return a.phase != appendInFlight }

func (q *appendQueue) addAppend(edits *wire.Append, done func(*wire.Response)) {
	elapsed, shareWait := time.Duration(edits.ElapsedMs)*time.Millisecond, time.Duration(edits.ShareWaitMs)*time.Millisecond
	edits.ElapsedMs, edits.ShareWaitMs = 0, 0
	if edits.FirstClientSeq != q.nextClientSeq {
		q.lastFailure = nil
	}
	q.nextClientSeq = getNextClientSeq(edits)
	q.unfinished = append(q.unfinished, &queuedAppend{
		edits: edits, done: done, receivedAt: q.manager.env.Clock.Now() - elapsed, shareWait: shareWait, earlierFailure: q.lastFailure,
	})
	if len(q.unfinished) == 1 && elapsed == 0 {
		q.sendBatch(0)
	} else {
		// More appends may follow in this turn.
		q.scheduleReview(0)
		q.manager.router.ExpectRequest(q.key)
	}
}

// awaitAnswer calls done when the next append has finished, or after half of a request's timeout.
func (q *appendQueue) awaitAnswer(done func()) {
	q.onAnswer = q.manager.env.Clock.AfterFunc(timeouts.Request/2, done)
}

func (q *appendQueue) scheduleReview(delay time.Duration) {
	if q.timer == nil {
		q.timer = q.manager.env.Clock.NewTimer(q.sendWaiting)
	}
	q.timer.RunWithin(delay)
}

// sendWaiting sends the waiting appends that may go now, and ends those that have expired.
func (q *appendQueue) sendWaiting() {
	index, now := slices.IndexFunc(q.unfinished, (*queuedAppend).isWaiting), q.manager.env.Clock.Now()
	if index < 0 {
		return
	}
	isSlow := q.wasLastAnswerSlow || now-q.unfinished[0].sentAt >= slowAnswerDelay
	if index == 0 || q.unfinished[index].phase == appendQueued && !isSlow {
		for index < len(q.unfinished) && q.unfinished[index].isWaiting() {
			index += q.sendBatch(index)
		}
	}
	if offset := slices.IndexFunc(q.unfinished[index:], (*queuedAppend).isWaiting); offset >= 0 {
		q.checkExpiry(q.unfinished[index+offset])
	}
}

// checkExpiry takes the oldest waiting append. The router ends those that are in flight.
func (q *appendQueue) checkExpiry(oldest *queuedAppend) {
	remaining := oldest.receivedAt + routing.GetTimeout(oldest.edits.SizeVT()) - q.manager.env.Clock.Now()
	q.scheduleReview(max(remaining, 0))
	if remaining <= 0 {
		response := wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the append timed out behind an earlier one")
		q.logAppend(oldest, q.manager.env.Clock.Now(), response)
		q.finishAppend(oldest, response)
	}
}

func (q *appendQueue) logAppend(queued *queuedAppend, startedAt time.Duration, response *wire.Response) {
	logged := timing.Request{Key: q.key, Operation: "append", ReceivedAt: queued.receivedAt, StartedAt: startedAt, ShareWait: queued.shareWait}
	q.manager.slowLog.RecordResponse(logged, response)
}

// sendBatch sends one request with the append at index and those that can join it, and returns their number.
func (q *appendQueue) sendBatch(index int) int {
	edits, appendCount := mergeAppends(q.unfinished[index:])
	for _, member := range q.unfinished[index:][:appendCount] {
		member.phase, member.sentAt = appendInFlight, q.manager.env.Clock.Now()
	}
	first, wasOldest := q.unfinished[index], index == 0
	request := &wire.Request{Tenant: uint32(q.tenant), HistoryId: q.historyID, RouteToken: q.routeToken, Operation: &wire.Request_Append{Append: edits}}
	request.Residency = q.residency
	request.SetElapsed(first.sentAt - first.receivedAt)
	// After a retryable error, the client itself repeats an attempt that may still arrive.
	request.HasAbandonedAttempt = wasOldest && edits.FirstClientSeq <= q.failedClientSeq
	q.manager.submitToSite(q.key, request, func(response *wire.Response, _ *link.Peer) {
		q.handleResponse(first, appendCount, wasOldest, response)
	})
	return appendCount
}

// handleResponse takes the response to the appendCount appends from first on.
func (q *appendQueue) handleResponse(first *queuedAppend, appendCount int, wasOldest bool, response *wire.Response) {
	response.Error, q.routeToken = checkHistory(q.historyID, response), nil
	q.wasLastAnswerSlow = q.manager.env.Clock.Now()-first.sentAt >= slowAnswerDelay
	q.logAppend(first, first.sentAt, response)
	index, failure := slices.Index(q.unfinished, first), response.Error
	isAnswered := wasOldest || !mayHaveOvertaken(failure)
	var nextClientSeq uint64
	for ; isAnswered && appendCount > 0; appendCount-- {
		answered, part := q.unfinished[index], response
		if appendCount > 1 {
			part = splitResponse(response, len(answered.edits.Edits))
		}
		// The owner stops at a refused edit, so a terminal error says nothing about the appends after it.
		isAnswered, nextClientSeq = part.Error == nil || part.Error.IsRetryable(), getNextClientSeq(answered.edits)
		q.finishAppend(answered, part)
	}
	for _, unanswered := range q.unfinished[index:][:appendCount] {
		unanswered.phase = appendDeferred
	}
	q.failWaiting(nextClientSeq, failure)
	q.sendWaiting()
}

// mayHaveOvertaken reports whether failure could be caused by an earlier append that has not arrived, which may also be the start of an alias.
func mayHaveOvertaken(failure *wire.Error) bool {
	return failure.GetCode() == wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP || failure.GetCode() == wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN
}

// failWaiting finishes the waiting appends that continue a failed one at nextClientSeq. Sending them
// would only find the gap.
func (q *appendQueue) failWaiting(nextClientSeq uint64, failure *wire.Error) {
	if !failure.IsRetryable() && failure.GetCode() != wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP {
		return
	}
	for len(q.unfinished) > 0 && q.unfinished[0].isWaiting() && q.unfinished[0].edits.FirstClientSeq == nextClientSeq {
		nextClientSeq = getNextClientSeq(q.unfinished[0].edits)
		q.finishAppend(q.unfinished[0], &wire.Response{Error: failure})
	}
}

func (q *appendQueue) finishAppend(queued *queuedAppend, response *wire.Response) {
	index := slices.Index(q.unfinished, queued)
	q.unfinished = slices.Delete(q.unfinished, index, index+1)
	if failure := response.Error; failure.IsRetryable() {
		q.lastFailure = failure
		q.failedClientSeq = max(q.failedClientSeq, getNextClientSeq(queued.edits)-1)
		for _, later := range q.unfinished[index:] {
			later.earlierFailure = failure
		}
	} else if mayHaveOvertaken(failure) && queued.earlierFailure != nil && failure.NextClientSeq <= q.failedClientSeq {
		response.Error = queued.earlierFailure
	} else if failure.GetMayBeForeignQueue() {
		// Until finalization the owner may run release 0.3.0, which leaves this refusal to the gateway.
		response.Error = service.NewClientIDTakenError(queued.edits.ClientId, queued.edits.Subject)
	}
	if q.onAnswer.IsPending() {
		q.onAnswer.Reset(0)
	}
	queued.done(response)
}
