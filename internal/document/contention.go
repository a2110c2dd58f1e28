package document

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// maxRetryInterval is the longest time between two conflicts of a client that is granted a reservation.
	maxRetryInterval = 1500 * time.Millisecond
	// reservationMargin is added to one and a half times the client's retry interval.
	reservationMargin = 20 * time.Millisecond
	// maxHoldTime keeps consecutive reservations from holding an append until it times out.
	maxHoldTime      = 3 * time.Second
	maxHeldBytes     = 8 << 20
	maxConflictCount = 1024
)

// contention makes conditional appends fair. With plain compare-and-append a distant editor succeeds
// only if nobody else writes for its whole round trip.
//
// A client that catches up after a conflict and then conflicts again gets a reservation: other
// clients' appends are held until its next attempt arrives, for at most about as long as its last
// attempt took. Held appends then run in order, and may earn reservations in turn. Only the order of
// appends depends on any of this (I1).
type contention struct {
	split *Split
	// conflicts holds the last conflict of each client that has not succeeded since.
	conflicts map[string]conflict
	// holderID is the client with the reservation, while timer is pending.
	holderID  string
	timer     *host.Timer
	held      []arrivedAppend
	heldBytes int
}

type conflict struct {
	// seq is the last seq that the client was told, at failedAt.
	seq      uint64
	failedAt time.Duration
}

type arrivedAppend struct {
	request   *wire.Append
	reply     func(*wire.Response)
	arrivedAt time.Duration
}

func (a arrivedAppend) getSizeBytes() int {
	return a.request.SizeVT() + editOverheadBytes*len(a.request.Edits)
}

func (c *contention) admitAppend(arrival arrivedAppend) {
	if c.timer.IsPending() && arrival.request.ClientId != c.holderID {
		c.held, c.heldBytes = append(c.held, arrival), c.heldBytes+arrival.getSizeBytes()
		if c.heldBytes <= maxHeldBytes {
			return
		}
		c.timer.Stop()
	} else {
		c.timer.Stop()
		c.split.orderAppend(arrival)
	}
	c.releaseHeld()
}

// releaseHeld orders held appends until one of them earns the next reservation.
func (c *contention) releaseHeld() {
	count := 0
	for ; count < len(c.held) && !c.timer.IsPending(); count++ {
		c.heldBytes -= c.held[count].getSizeBytes()
		c.split.orderAppend(c.held[count])
	}
	c.held = slices.Delete(c.held, 0, count)
}

// redirectHeld ends the contention of an owner that has stepped down. c may be nil.
func (c *contention) redirectHeld() {
	if c == nil {
		return
	}
	c.timer.Stop()
	for _, arrival := range c.held {
		arrival.reply(replication.NewRedirect())
	}
}

// recordOutcome notes the result of an ordered append, and grants a reservation if one is due.
func (s *Split) recordOutcome(arrival arrivedAppend, failure *wire.Error) {
	c := s.pipeline.contention
	clientID := arrival.request.ClientId
	now := s.clock.Now()
	if failure.GetCode() != wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH || arrival.request.GetExpectedSeq() > failure.Seq {
		if c != nil {
			delete(c.conflicts, clientID)
		}
		return
	}
	if c == nil {
		c = &contention{split: s, conflicts: map[string]conflict{}}
		c.timer, s.pipeline.contention = s.clock.NewTimer(c.releaseHeld), c
	}
	previous, hasConflicted := c.conflicts[clientID]
	if len(c.conflicts) >= maxConflictCount {
		clear(c.conflicts) // Most belong to clients that never retried.
	}
	c.conflicts[clientID] = conflict{seq: failure.Seq, failedAt: now}

	retryInterval := arrival.arrivedAt - previous.failedAt
	duration := retryInterval*3/2 + reservationMargin
	// A holder that has caught up cannot conflict, so no held append is older than arrival.
	if hasConflicted && arrival.request.GetExpectedSeq() >= previous.seq && retryInterval <= maxRetryInterval &&
		now+duration-arrival.arrivedAt <= maxHoldTime && c.heldBytes <= maxHeldBytes {
		c.holderID = clientID
		c.timer.Reset(duration)
	}
}
