package replication

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

// A commit needs only the nearest quorum. Appends to the other, spare voters wait briefly, so that
// the edits of many documents share one frame and one sync there. journal/decisions/cpu-per-edit.md has the figures.
const (
	// maxUncommittedDelay is what a commit loses when a voter of the nearest quorum stalls.
	maxUncommittedDelay = 40 * time.Millisecond
	// lateCommitMargin is how much sooner a spare voter must have been able to commit for the next
	// append to go to every voter at once.
	lateCommitMargin    = 5 * time.Millisecond
	maxSpareAppendCount = 16
	maxSpareEntryBytes  = 4 << 10
)

// spareQueue holds the delayed appends for one peer.
type spareQueue struct {
	peer    *link.Peer
	clock   *host.Clock
	appends []spareAppend
	timer   *host.Timer
}

type spareAppend struct {
	message  *wire.Message
	replica  *Replica
	index    uint64
	queuedAt time.Duration
}

func (s *sender) delayAppend(recipient *endpoint, message *wire.Message) {
	r, e := s.replica, s.replica.engine
	rtt, _ := recipient.peer.RTT()
	r.leadership.lastCommit.nextDeadline = e.getTime() + rtt + lateCommitMargin
	queue := e.spareQueues[recipient.peer]
	if queue == nil {
		queue = &spareQueue{peer: recipient.peer, clock: e.env.Clock}
		queue.timer = e.env.Clock.NewTimer(queue.flushIfDue)
		e.spareQueues[recipient.peer] = queue
	}
	recipient.spareQueue = queue
	queue.timer.RunWithin(maxUncommittedDelay)
	queue.appends = append(queue.appends, spareAppend{message, r, r.log.Last().Index, e.getTime()})
	if len(queue.appends) == maxSpareAppendCount {
		queue.sendMessages()
	}
}

func (q *spareQueue) flushIfDue() {
	dueAt := q.appends[0].queuedAt + timeouts.MaxSpareDelay
	for _, delayed := range q.appends {
		if delayed.index > delayed.replica.state.Commit {
			dueAt = min(dueAt, delayed.queuedAt+maxUncommittedDelay)
		}
	}
	if remaining := dueAt - q.clock.Now(); remaining > 0 {
		q.timer.Reset(remaining)
	} else {
		q.sendMessages()
	}
}

func (q *spareQueue) sendMessages() {
	for _, delayed := range q.appends {
		q.peer.SendAwaited(delayed.message)
	}
	clear(q.appends)
	q.appends = q.appends[:0]
	q.timer.Stop()
}

// flushSpareAppends keeps the group's next message to the member behind its delayed appends.
func (e *endpoint) flushSpareAppends() {
	if e.spareQueue != nil {
		e.spareQueue.sendMessages()
		e.spareQueue = nil
	}
}

// isSpareAppend reports whether message carries one small entry that nearer voters, healthy and up
// to date, will commit without recipient.
func (s *sender) isSpareAppend(message *wire.RaftMessage, recipient *endpoint) bool {
	r := s.replica
	if len(message.Entries) != 1 || message.Entries[0].IsConfiguration || len(message.Entries[0].Data) > maxSpareEntryBytes ||
		!r.IsOwner() || r.core.Leader().AnnouncesCommits() {
		return false
	}
	recipientRTT, _ := recipient.peer.RTT()
	return r.endpoints.hasQuorum(func(voter *endpoint) bool {
		if voter.peer.IsSelf() {
			// The recipient has to sync too, so it beats only a disk that is unusually slow.
			return r.engine.env.Disk.SyncDuration() < recipientRTT+lateCommitMargin
		}
		rtt, _ := voter.peer.RTT()
		return rtt < recipientRTT && !voter.peer.IsOverdue() && !voter.peer.IsLossy() && voter.hasAckedInTime
	})
}
