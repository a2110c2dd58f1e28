package document

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// maxRetryInterval is the longest time between two conflicts of a client that is granted a reservation.
	maxRetryInterval = 1500 * time.Millisecond
	// reservationMargin is added to one and a half times the client's retry interval.
	reservationMargin = 20 * time.Millisecond
	// minReservation covers the scheduling delays of a nearby client, which its RTT does not predict.
	minReservation = 200 * time.Millisecond
	// maxHoldTime is how long an append waits for its reservation before the client is told to resend it.
	maxHoldTime      = service.RequestTimeout * 4 / 5
	maxHeldBytes     = 8 << 20
	maxConflictCount = 1024
)

// contention makes conditional appends fair. With plain compare-and-append a distant editor succeeds
// only if nobody else writes for its whole round trip.
//
// A client that catches up after a conflict and then conflicts again gets a reservation: other
// clients' appends are held until its next attempt arrives, for at most about as long as its last
// attempt took. Such a client is told of its second conflict only when its reservation starts, and
// the clients take turns in the order of their first conflicts. All other held appends run between
// two reservations. Only the order of appends depends on any of this (I1).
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
	// reservation is 0 until the client has retried in time from seq or later.
	reservation time.Duration
	// seenAt is when the client's last attempt arrived.
	seenAt time.Duration
}

type arrivedAppend struct {
	request   *wire.Append
	reply     func(*wire.Response)
	arrivedAt time.Duration
	// partIndexes locates the staged data of a large edit.
	partIndexes []uint64
	// scan is nil unless the edit needs staging.
	scan *yjs.FootprintScan
}

func (a arrivedAppend) getSizeBytes() int {
	return a.request.SizeVT() + editOverheadBytes*len(a.request.Edits)
}

func (c *contention) admitAppend(arrival arrivedAppend) {
	c.recordRetry(arrival)
	isHolder := c.timer.IsPending() && arrival.request.ClientId == c.holderID
	switch {
	case isHolder:
		c.split.orderAppend(arrival)
	case c.heldBytes > maxHeldBytes:
		arrival.reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "%d bytes of appends wait for the reservation of a conditional append", c.heldBytes))
	default:
		c.holdAppend(arrival)
	}
	if isHolder || !c.timer.IsPending() {
		c.timer.Stop()
		c.releaseHeld()
	}
}

func (c *contention) holdAppend(arrival arrivedAppend) {
	c.held = append(c.held, arrival)
	c.heldBytes += arrival.getSizeBytes()
}

func (c *contention) recordRetry(arrival arrivedAppend) {
	last, hasConflicted := c.conflicts[arrival.request.ClientId]
	if !hasConflicted {
		return
	}
	interval := arrival.arrivedAt - last.failedAt
	if last.reservation == 0 && arrival.request.GetExpectedSeq() >= last.seq && interval <= maxRetryInterval {
		last.reservation = max(minReservation, interval*3/2+reservationMargin)
	}
	last.seenAt = arrival.arrivedAt
	c.conflicts[arrival.request.ClientId] = last
}

// needsReservation reports whether arrival would now be the second conflict of a client that has caught up.
func (c *contention) needsReservation(arrival arrivedAppend) bool {
	last, expectedSeq := c.conflicts[arrival.request.ClientId], arrival.request.GetExpectedSeq()
	return last.reservation > 0 && last.seq <= expectedSeq && expectedSeq < c.split.pipeline.state.Seq
}

// releaseHeld orders the held appends that need no reservation, and then starts the next reservation.
func (c *contention) releaseHeld() {
	held := c.held
	c.held, c.heldBytes = nil, 0
	var waiting []arrivedAppend
	for _, arrival := range held {
		if c.needsReservation(arrival) {
			waiting = append(waiting, arrival)
		} else {
			c.split.orderAppend(arrival)
		}
	}
	if len(waiting) == 0 {
		return
	}
	slices.SortStableFunc(waiting, func(a, b arrivedAppend) int {
		return cmp.Compare(c.conflicts[a.request.ClientId].failedAt, c.conflicts[b.request.ClientId].failedAt)
	})
	c.holderID = waiting[0].request.ClientId
	reservation := c.conflicts[c.holderID].reservation
	c.timer.Reset(reservation)
	c.split.orderAppend(waiting[0])
	for _, arrival := range waiting[1:] {
		if c.split.env.Clock.Now()+reservation > arrival.arrivedAt+maxHoldTime {
			arrival.reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED,
				"%d conditional appends wait for a reservation; send the same request again to keep its position", len(waiting)))
		} else {
			c.holdAppend(arrival)
		}
	}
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

// recordOutcome notes the result of an ordered append.
func (p *pipeline) recordOutcome(arrival arrivedAppend, failure *wire.Error) {
	c := p.contention
	if c != nil {
		delete(c.conflicts, arrival.request.ClientId)
	}
	if failure.GetCode() != wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH || arrival.request.GetExpectedSeq() > failure.Seq {
		return
	}
	if c == nil {
		c = &contention{split: p.split, conflicts: map[string]conflict{}}
		c.timer, p.contention = p.split.env.Clock.NewTimer(func() { p.split.log.TryRead(c.releaseHeld) }), c
	}
	now := p.split.env.Clock.Now()
	if len(c.conflicts) >= maxConflictCount {
		// Most belong to clients that never retried.
		maps.DeleteFunc(c.conflicts, func(_ string, old conflict) bool {
			return old.reservation == 0 || now-old.seenAt > 2*service.RequestTimeout
		})
	}
	if len(c.conflicts) < maxConflictCount {
		c.conflicts[arrival.request.ClientId] = conflict{seq: failure.Seq, failedAt: now, seenAt: now}
	}
}
