package migration

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// minReplacementAge lets a move that waits for nothing finish, which usually replaces a failed voter too.
	minReplacementAge = 2 * time.Second
	// maxReplacementCount lets a move finish although two clients repeat moves to different sites, or the repairs that replace it
	// keep failing. A further repair needs a reservation first, and doubles minReplacementAge for the next, up to maxDoublingCount times.
	maxReplacementCount = 3
	maxDoublingCount    = 16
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

// CanReplaceMove reports whether this node has started a slow move of replica that should yield to another of class.
func (m *Migrator) CanReplaceMove(replica *replication.Replica, class admission.Class) bool {
	own := m.moves[replica]
	if own == nil || own.isDecided || own.plan.Priority.GetRepair() || !m.canStartReplacement(replica) {
		return false
	}
	now, excessCount := m.env.Clock.Now(), m.replacementCounts[replica][class]-maxReplacementCount
	isSlow := now-own.startedAt >= minReplacementAge<<min(max(0, excessCount), maxDoublingCount)
	return isSlow && (excessCount < 0 || class == admission.Repair && now >= own.nextRepairAt)
}

// CanReplaceInheritedMove reports whether replica drives a move that an earlier owner started, and can still abandon it.
func (m *Migrator) CanReplaceInheritedMove(replica *replication.Replica) bool {
	return replica.IsOwner() && m.moves[replica] == nil && location.AwaitsJointConfiguration(replica.Configuration()) && m.canStartReplacement(replica)
}

func (m *Migrator) canStartReplacement(replica *replication.Replica) bool {
	return !m.isPreempted(replica) && !m.handler.IsRegistrationStalled(replica.Key())
}

// ReplaceMove is PreemptMove for a caller that starts a move of class. It counts toward maxReplacementCount.
func (m *Migrator) ReplaceMove(replica *replication.Replica, class admission.Class, done func()) {
	counts := m.replacementCounts[replica]
	counts[class]++
	m.replacementCounts[replica] = counts
	m.PreemptMove(replica, done)
}

// ReplaceMoveByRepair is ReplaceMove for a repair to voters. After maxReplacementCount repairs have failed,
// the move continues unless voters admit this one. It always calls done.
func (m *Migrator) ReplaceMoveByRepair(replica *replication.Replica, voters []*wire.Node, done func()) {
	own := m.moves[replica]
	if own == nil || m.replacementCounts[replica][admission.Repair] < maxReplacementCount {
		m.ReplaceMove(replica, admission.Repair, done)
		return
	}
	own.nextRepairAt = m.env.Clock.Now() + reserveTimeout
	request := m.newReserveRequest(replica, Plan{Priority: &wire.Priority{Repair: true}})
	m.Reserve(replica.Key(), voters, request, func(_ []*wire.Member, err error) {
		own.nextRepairAt = m.env.Clock.Now() + reviewInterval
		if err == nil && m.moves[replica] == own {
			m.ReplaceMove(replica, admission.Repair, done)
		} else {
			done()
		}
	})
}
