package client

import (
	"time"

	"github.com/bivane/fabric/client/protocol"
)

const (
	// busyPresenceInterval separates the SetPresence messages of a session while its node is busy.
	busyPresenceInterval = time.Second
	// A node sends no notice to an idle connection, or while its delay dips. For busyMemory after one, the
	// client therefore seeks no nearer node.
	busyMemory = 30 * time.Second
	// For busyMemoryFactor times as long as the notices have lasted, up to busyMemory, it pings after
	// busyPingDelay, which still finds a stop within a second.
	busyMemoryFactor = 5
	busyPingDelay    = 600 * time.Millisecond
	// busyKeepaliveInterval is within the 30 s of the protocol.
	busyKeepaliveInterval = 25 * time.Second
)

// throttle holds back a connection's Opens and Requests while its node is busy. Client.mutex guards it.
type throttle struct {
	busyUntil, pingsDelayedUntil time.Duration
	// maxRequests is that of the last Busy notice, and 0 once resumeAfterBusy has run.
	maxRequests int
	// openingCount counts the Opens without an answer.
	openingCount int
	// Each held function sends at most one Open or Request. Those of sessions with unacknowledged edits go first.
	heldForEdits, heldOthers []func()
	// heldForCredits has the Requests beyond Limits.MaxRequests, oldest first. Opens pass them.
	heldForCredits []*pendingRequest
}

func (t *throttle) recordBusy(notice *protocol.Busy) {
	now, duration := readClock(), time.Duration(notice.DurationMs)*time.Millisecond
	t.busyUntil = now + duration
	t.pingsDelayedUntil = min(max(t.pingsDelayedUntil, t.busyUntil)+busyMemoryFactor*duration, t.busyUntil+busyMemory)
	t.maxRequests = max(1, int(notice.MaxRequests))
}

func (t *throttle) isBusy() bool { return t.maxRequests > 0 && readClock() < t.busyUntil }

func (t *throttle) wasRecentlyBusy() bool {
	return t.busyUntil > 0 && readClock() < t.busyUntil+busyMemory
}

func (t *throttle) delaysPings() bool { return readClock() < t.pingsDelayedUntil }

func (t *throttle) holdRequest(send func(), hasEdits bool) {
	if hasEdits {
		t.heldForEdits = append(t.heldForEdits, send)
	} else {
		t.heldOthers = append(t.heldOthers, send)
	}
}

func (c *connection) canSendRequest() bool {
	return !c.isBusy() || c.openingCount+len(c.requests) < c.maxRequests
}

func (c *connection) hasRequestCredit() bool {
	limit := int(c.hello.GetLimits().GetMaxRequests())
	return limit == 0 || len(c.requests) < limit
}

func (c *connection) sendHeldRequests() {
	for len(c.heldForCredits) > 0 && c.hasRequestCredit() {
		pending := c.heldForCredits[0]
		c.heldForCredits[0], c.heldForCredits = nil, c.heldForCredits[1:]
		c.sendPendingRequest(pending)
	}
	for _, queue := range [...]*[]func(){&c.heldForEdits, &c.heldOthers} {
		for len(*queue) > 0 && c.canSendRequest() {
			send := (*queue)[0]
			(*queue)[0], *queue = nil, (*queue)[1:]
			send()
		}
	}
}

// resumeAfterBusy sends what a notice that has now expired held back.
func (c *connection) resumeAfterBusy() {
	if c.maxRequests == 0 {
		return
	}
	c.maxRequests = 0
	c.sendHeldRequests()
	for _, session := range c.sessions {
		session.scheduleAppend()
	}
}
