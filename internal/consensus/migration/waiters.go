package migration

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/host"
)

const moveEndTimeout = time.Second

// AwaitMoveEnd calls done when replica drives no move and no other change of its configuration, or
// after moveEndTimeout. It may call done before it returns. A move whose registration has stalled is
// abandoned for the caller.
func (m *Migrator) AwaitMoveEnd(replica *replication.Replica, done func()) {
	if !m.isReconfiguring(replica) {
		done()
		return
	}
	deadline := m.env.Clock.Now() + moveEndTimeout
	var waiter *host.Timer
	waiter = m.env.Clock.AfterFunc(moveEndTimeout, func() {
		if now := m.env.Clock.Now(); now < deadline && m.isReconfiguring(replica) {
			waiter.Reset(deadline - now)
			return
		}
		m.removeWaiter(replica, waiter)
		done()
	})
	m.waiters[replica] = append(m.waiters[replica], waiter)
	if m.isBlockingWaiter(replica) {
		// The caller may be inside the engine.
		m.env.Clock.AfterFunc(0, func() {
			if replica.IsOwner() {
				m.HandleOwnerChange(replica)
			}
		})
	}
}

// isBlockingWaiter reports whether a waiter preempts the move, or waits for one that cannot be registered.
func (m *Migrator) isBlockingWaiter(replica *replication.Replica) bool {
	return m.isPreempted(replica) || len(m.waiters[replica]) > 0 && m.handler.IsRegistrationStalled(replica.Key())
}

func (m *Migrator) isReconfiguring(replica *replication.Replica) bool {
	return replica.IsOwner() && !replica.Configuration().Deleted && !m.CanMove(replica)
}

// wakeWaiters makes the waiters check replica after the current event, so that none runs inside the engine.
func (m *Migrator) wakeWaiters(replica *replication.Replica) {
	for _, waiter := range m.waiters[replica] {
		waiter.Reset(0)
	}
}

func (m *Migrator) removeWaiter(replica *replication.Replica, waiter *host.Timer) {
	m.waiters[replica] = slices.DeleteFunc(m.waiters[replica], func(other *host.Timer) bool { return other == waiter })
	if len(m.waiters[replica]) == 0 {
		delete(m.waiters, replica)
	}
}
