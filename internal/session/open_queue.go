package session

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/host"
)

const (
	maxActiveOpenCount = 256
	// An open that has run for openSlotTimeout waits for the network or a failure, not for the CPU.
	openSlotTimeout = 250 * time.Millisecond
	// maxOpenDelay is the longest wait in the queue, so that requests keep their timeouts.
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

// queuedOpen is the state of a session that waits in the openQueue.
type queuedOpen struct {
	deadline    time.Duration
	heldAppends []func()
}

func (q *openQueue) addSession(added *session) {
	added.queued = &queuedOpen{deadline: q.clock.Now() + maxOpenDelay}
	q.sessions = append(q.sessions, added)
	q.startSessions()
}

func (q *openQueue) startSessions() {
	for len(q.sessions) > 0 {
		next := q.sessions[0]
		if next.queued != nil && q.activeCount >= maxActiveOpenCount && q.clock.Now() < next.queued.deadline {
			return
		}
		q.sessions[0] = nil
		q.sessions = q.sessions[1:]
		q.startSession(next)
	}
}

func (q *openQueue) startSession(started *session) {
	queued := started.queued
	if queued == nil {
		return
	}
	started.queued = nil
	if !started.isClosed {
		q.activeCount++
		started.slotTimer = q.clock.AfterFunc(openSlotTimeout, q.releaseSlot)
	}
	started.catchUp()
	for _, submit := range queued.heldAppends {
		submit()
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
