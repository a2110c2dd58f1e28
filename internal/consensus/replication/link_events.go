package replication

import (
	"time"

	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

// linkStepCost is the CPU time that a link event causes for one group.
const linkStepCost = 125 * time.Microsecond

// linkEvent is what a group has yet to learn about the link to one member. Idle groups learn it at a
// limited rate, because thousands share a link. Each value includes the work of the lower ones.
type linkEvent uint8

const (
	linkUnchanged linkEvent = iota
	linkReset
	linkHealthChanged
)

// HandleHealthChange updates the groups that have a member on peer.
func (e *Engine) HandleHealthChange(peer *link.Peer) {
	e.visitShared(peer, func(replica *Replica, changed *endpoint) {
		// A request may wait for a follower to give up on its leader.
		if replica.leadership == nil && !changed.isReachable() || replica.isMonitored {
			replica.handleHealthChange(changed)
		} else {
			e.queueLinkEvent(replica, changed, linkHealthChanged)
		}
	})
}

// HandleReset resends what peer may have missed.
func (e *Engine) HandleReset(peer *link.Peer) {
	e.visitShared(peer, func(replica *Replica, changed *endpoint) {
		if replica.leadership != nil {
			e.queueLinkEvent(replica, changed, linkReset)
		}
	})
}

func (e *Engine) queueLinkEvent(replica *Replica, changed *endpoint, event linkEvent) {
	isQueued := changed.queuedEvent != linkUnchanged
	changed.queuedEvent = max(changed.queuedEvent, event)
	if isQueued {
		return
	}
	replicaID := changed.replicaID
	e.env.Admission.Defer(admission.Control, linkStepCost, func() {
		member := replica.endpoints.findByID(replicaID)
		if replica.isUnloaded || member == nil {
			return
		}
		queued := member.queuedEvent
		member.queuedEvent = linkUnchanged
		if queued == linkHealthChanged {
			replica.handleHealthChange(member)
		} else {
			replica.sender.sendHeartbeat(member)
		}
	})
}

func (r *Replica) handleHealthChange(changed *endpoint) {
	switch {
	case r.leadership != nil:
		r.leadership.handleHealthChange(changed)
	case !changed.isReachable():
		if changed.replicaID == r.core.LeaderID() {
			isActive := r.engine.getTime()-r.lastUsedAt < activePeriod
			r.votes.handleLeaderLoss()
			if isActive && r.election.shouldAnticipateDemand() {
				r.election.startAttempt()
			}
		}
		r.election.stopAwaiting(changed.replicaID)
	case r.Record().OwnerId == r.ID() && r.core.LeaderID() == 0 && !changed.peer.IsSelf():
		// An owner that lost its quorum may have left a voter behind.
		r.election.startAttempt()
	}
}

func (e *Engine) visitShared(peer *link.Peer, visit func(*Replica, *endpoint)) {
	if e.catalog.CountShared(peer) == 0 {
		return
	}
	for _, replica := range e.ListLoaded() {
		for index := 0; index < len(replica.endpoints); index++ {
			if member := &replica.endpoints[index]; member.peer == peer && !replica.isUnloaded {
				visit(replica, member)
			}
		}
	}
}
