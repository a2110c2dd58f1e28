package session

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	maxActiveOpenCount = 256
	// An open that has run for openSlotTimeout waits for the network or a failure, not for the CPU.
	openSlotTimeout = 250 * time.Millisecond
	// maxOpenDelay is the longest wait in the queue. It counts toward service.RequestTimeout.
	maxOpenDelay = 3 * time.Second
)

// openQueue bounds the opens that a node runs at a time. An open costs many times as much as an edit,
// and a site failure causes thousands at once, so edits would wait behind all of them.
type openQueue struct {
	clock       *host.Clock
	activeCount int
	// sessions is in arrival order, and includes those that have started out of turn.
	sessions []*session
}

func (q *openQueue) addSession(added *session) {
	added.appends.isHeld = true
	added.queuedAt = q.clock.Now()
	q.sessions = append(q.sessions, added)
	q.startSessions()
}

func (q *openQueue) startSessions() {
	for len(q.sessions) > 0 {
		next := q.sessions[0]
		if next.appends.isHeld && q.activeCount >= maxActiveOpenCount && q.clock.Now() < next.queuedAt+maxOpenDelay {
			return
		}
		q.sessions[0] = nil
		q.sessions = q.sessions[1:]
		q.startSession(next)
	}
}

func (q *openQueue) startSession(started *session) {
	// A session that was closed in the queue still has its appends to send.
	if !started.appends.isHeld {
		return
	}
	started.appends.isHeld = false
	if started.phase == phaseQueued {
		started.phase = phaseOpening
		q.activeCount++
		started.slotTimer = q.clock.AfterFunc(openSlotTimeout, q.releaseSlot)
	}
	if delay := q.clock.Now() - started.queuedAt; delay > 0 {
		started.expiryTimer = q.clock.AfterFunc(service.RequestTimeout-delay, started.reportOpenTimeout)
	}
	started.catchUp()
	started.appends.sendDeferred()
}

func (s *session) reportOpenTimeout() {
	if s.phase != phaseClosed {
		s.handleError(wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the open timed out after it waited behind other opens"))
	}
}

// startFeedSessions starts the sessions of a document that is in use, out of turn.
func (q *openQueue) startFeedSessions(gatewayFeed *feed) {
	for _, started := range slices.Clone(gatewayFeed.sessions) {
		q.startSession(started)
	}
}

func (q *openQueue) releaseSlot() {
	q.activeCount--
	q.startSessions()
}
