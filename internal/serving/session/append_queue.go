package session

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/routing"
)

// appendQueue pipelines the appends of one session. An append that overtakes an earlier one finds a
// gap at the owner; that is not the client's fault, so it is sent again after the earlier one.
type appendQueue struct {
	manager *Manager
	key     string
	// historyID is 0 until the session knows its history.
	historyID uint64
	// unfinished is in the client's order.
	unfinished []*queuedAppend
	// isHeld defers every append while the session's open is queued.
	isHeld bool
	// mayHaveDeferred is false only if no unfinished append is deferred. It saves each append a scan.
	mayHaveDeferred bool
	// lastFailure is the last retryable error, and failedClientSeq the last edit that got one.
	lastFailure     *wire.Error
	failedClientSeq uint64
}

type queuedAppend struct {
	edits *wire.Append
	done  func(*wire.Response)
	// isDeferred is set while the append waits until every earlier one has finished.
	isDeferred bool
	addedAt    time.Duration
	// expiryTimer runs from the first deferral, because the router times each submission anew.
	expiryTimer *host.Timer
}

func (q *appendQueue) addAppend(edits *wire.Append, done func(*wire.Response)) {
	added := &queuedAppend{edits: edits, done: done, addedAt: q.manager.env.Clock.Now()}
	q.unfinished = append(q.unfinished, added)
	q.mayHaveDeferred = q.mayHaveDeferred && slices.ContainsFunc(q.unfinished, func(earlier *queuedAppend) bool { return earlier.isDeferred })
	if q.isHeld || q.mayHaveDeferred {
		q.deferAppend(added)
	} else {
		q.sendAppend(added)
	}
}

func (q *appendQueue) sendAppend(queued *queuedAppend) {
	queued.isDeferred = false
	wasFirst := q.unfinished[0] == queued
	request := &wire.Request{HistoryId: q.historyID, Operation: &wire.Request_Append{Append: queued.edits}}
	// After a retryable error, the client itself repeats an attempt that may still arrive.
	request.HasAbandonedAttempt = wasFirst && queued.edits.FirstClientSeq <= q.failedClientSeq
	q.manager.submitToSite(q.key, request, func(response *wire.Response, _ *link.Peer) {
		response.Error = checkHistory(q.historyID, response)
		switch {
		case !slices.Contains(q.unfinished, queued): // It has expired.
		case response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP && !wasFirst:
			q.deferAppend(queued)
			q.sendDeferred()
		default:
			q.handleResult(queued, response)
		}
	})
}

func (q *appendQueue) deferAppend(queued *queuedAppend) {
	queued.isDeferred, q.mayHaveDeferred = true, true
	if queued.expiryTimer == nil {
		clock := q.manager.env.Clock
		queued.expiryTimer = clock.AfterFunc(queued.addedAt+routing.GetTimeout(queued.edits.SizeVT())-clock.Now(), func() {
			q.handleResult(queued, wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the append timed out behind an earlier one"))
		})
	}
}

func (q *appendQueue) handleResult(queued *queuedAppend, response *wire.Response) {
	q.finishAppend(queued, response)
	q.failDeferred(queued.edits.FirstClientSeq+uint64(len(queued.edits.Edits)), response.Error)
	q.sendDeferred()
}

// sendDeferred sends the deferred appends that no earlier one precedes.
func (q *appendQueue) sendDeferred() {
	for _, next := range q.unfinished {
		if !next.isDeferred {
			break
		}
		q.sendAppend(next)
	}
}

// failDeferred finishes the deferred appends that continue a failed one at nextClientSeq. Sending them
// again would answer only one in each round trip.
func (q *appendQueue) failDeferred(nextClientSeq uint64, failure *wire.Error) {
	if !failure.IsRetryable() && failure.GetCode() != wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP {
		return
	}
	for len(q.unfinished) > 0 && q.unfinished[0].isDeferred && q.unfinished[0].edits.FirstClientSeq == nextClientSeq {
		nextClientSeq += uint64(len(q.unfinished[0].edits.Edits))
		q.finishAppend(q.unfinished[0], &wire.Response{Error: failure})
	}
}

func (q *appendQueue) finishAppend(queued *queuedAppend, response *wire.Response) {
	queued.expiryTimer.Stop()
	index := slices.Index(q.unfinished, queued)
	q.unfinished = slices.Delete(q.unfinished, index, index+1)
	if failure := response.Error; failure.IsRetryable() {
		q.lastFailure = failure
		q.failedClientSeq = max(q.failedClientSeq, queued.edits.FirstClientSeq+uint64(len(queued.edits.Edits))-1)
	} else if failure.GetCode() == wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP && failure.NextClientSeq <= q.failedClientSeq {
		response.Error = q.lastFailure
	}
	queued.done(response)
}
