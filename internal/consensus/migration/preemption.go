package migration

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// minReplacementAge lets a move that waits for nothing finish, which usually replaces a failed voter too.
	minReplacementAge = 2 * time.Second
	// maxReplacementCount lets a move finish although the repairs that replace it keep failing, or two clients repeat moves to different sites.
	maxReplacementCount = 3
)

// PreemptMove is AwaitMoveEnd, but abandons a move whose voters have not begun to change. No other move
// of replica starts before done runs.
func (m *Migrator) PreemptMove(replica *replication.Replica, done func()) {
	if !m.isReconfiguring(replica) {
		done()
		return
	}
	m.preemptorCounts[replica]++
	m.AwaitMoveEnd(replica, func() {
		if m.preemptorCounts[replica]--; m.preemptorCounts[replica] == 0 {
			delete(m.preemptorCounts, replica)
		}
		done()
	})
}

func (m *Migrator) isPreempted(replica *replication.Replica) bool {
	return m.preemptorCounts[replica] > 0
}

// CanReplaceMove reports whether replica drives a slow move that should yield to another of class. The transfers
// of a move that an earlier owner started already have the priority of a repair.
func (m *Migrator) CanReplaceMove(replica *replication.Replica, class admission.Class) bool {
	own := m.moves[replica]
	return own != nil && !own.isDecided && !own.plan.Priority.GetRepair() && m.env.Clock.Now()-own.startedAt >= minReplacementAge &&
		!m.isPreempted(replica) && m.replacementCounts[replica][class] < maxReplacementCount && !m.handler.IsRegistrationStalled(replica.Key())
}

// ReplaceMove is PreemptMove for a caller that starts a move of class. It counts toward maxReplacementCount.
func (m *Migrator) ReplaceMove(replica *replication.Replica, class admission.Class, done func()) {
	counts := m.replacementCounts[replica]
	counts[class]++
	m.replacementCounts[replica] = counts
	m.PreemptMove(replica, done)
}
