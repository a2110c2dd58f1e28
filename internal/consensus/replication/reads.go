package replication

import (
	"slices"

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
	if !r.IsOwner() || r.leadership.isConfirmed {
		done(r.IsOwner())
		return
	}
	r.leadership.queuedReads = append(r.leadership.queuedReads, done)
	r.ScheduleFlush()
}

// sendQueuedReads asks a quorum to confirm the reads of this turn.
func (r *Replica) sendQueuedReads(leadership *leadership) {
	leadership.sentReads = append(leadership.sentReads, leadership.queuedReads)
	leadership.queuedReads = nil
	r.sendHeartbeat()
	r.completeReads()
}

func (r *Replica) completeReads() {
	for r.leadership != nil && len(r.leadership.sentReads) > 0 && r.hasQuorum(r.hasConfirmedNextRead) {
		batch := r.leadership.sentReads[0]
		r.leadership.sentReads = slices.Delete(r.leadership.sentReads, 0, 1)
		r.leadership.completedReadCount++
		for _, done := range batch {
			done(r.IsOwner())
		}
	}
}

func (r *Replica) hasConfirmedNextRead(voter *contact) bool {
	return voter.replicaID == r.ID() || voter.progress.confirmedReadCount > r.leadership.completedReadCount
}
