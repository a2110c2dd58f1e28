package replication

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
)

// ReplyWhenConfirmed replies with the result of build when a quorum has confirmed the owner after
// this call, so that what build reads is linearizable (I3). If the ownership ends first, it redirects.
func (r *Replica) ReplyWhenConfirmed(reply func(*wire.Response), build func() *wire.Response) {
	done := func(isOwner bool) {
		var response *wire.Response
		if isOwner && r.TryRead(func() { response = build() }) {
			reply(response)
		} else {
			reply(NewRedirect())
		}
	}
	if !r.IsOwner() && !r.HasFirstEdit() || r.leadership.phase == leadershipConfirmed {
		done(r.IsOwner())
		return
	}
	r.leadership.reads.queued = append(r.leadership.reads.queued, done)
	r.ScheduleFlush()
}

// readQueue holds the reads that wait for a quorum to confirm one term's owner.
type readQueue struct {
	replica *Replica
	leader  *raft.Leader
	// queued becomes one batch at the end of the turn.
	queued []func(isOwner bool)
	// batches has an element for each of leader's pending read batches.
	batches [][]func(isOwner bool)
}

// startBatch asks a quorum to confirm the reads of this turn.
func (q *readQueue) startBatch() {
	if len(q.queued) == 0 {
		return
	}
	q.batches, q.queued = append(q.batches, q.queued), nil
	q.leader.StartReadBatch()
	q.replica.drainOutbox()
	// A sole voter is its own quorum.
	q.completeConfirmed()
}

func (q *readQueue) completeConfirmed() {
	for len(q.batches) > 0 && q.leader.TakeConfirmedReadBatch() {
		batch := q.batches[0]
		q.batches = slices.Delete(q.batches, 0, 1)
		for _, done := range batch {
			done(q.replica.IsOwner())
		}
	}
}

func (q *readQueue) failPending() {
	pending := slices.Concat(append(q.batches, q.queued)...)
	q.batches, q.queued = nil, nil
	for _, done := range pending {
		done(false)
	}
}
