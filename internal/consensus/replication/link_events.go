package replication

import "github.com/bivane/fabric/internal/network/link"

const linkStepsPerMillisecond = 8

// HandleHealthChange updates the groups that have a member on peer.
func (e *Engine) HandleHealthChange(peer *link.Peer) {
	e.visitShared(peer, func(replica *Replica, changed *contact) {
		// A request may wait for a follower to give up on its leader.
		if replica.leadership == nil && !changed.isReachable() || replica.isMonitored {
			replica.handleHealthChange(changed)
		} else {
			changed.hasHealthChanged = true
			e.queueLinkEvent(replica, changed)
		}
	})
}

// HandleReset resends what peer may have missed.
func (e *Engine) HandleReset(peer *link.Peer) {
	e.visitShared(peer, func(replica *Replica, changed *contact) {
		if replica.leadership != nil {
			e.queueLinkEvent(replica, changed)
		}
	})
}

func (e *Engine) queueLinkEvent(replica *Replica, changed *contact) {
	if changed.isEventQueued {
		return
	}
	changed.isEventQueued = true
	e.linkEvents.Add(func() {
		hasHealthChanged := changed.hasHealthChanged
		changed.isEventQueued, changed.hasHealthChanged = false, false
		switch {
		case !replica.isLoaded() || replica.findContact(changed.replicaID) != changed:
		case hasHealthChanged:
			replica.handleHealthChange(changed)
		default:
			replica.sendHeartbeatTo(changed)
		}
	})
}

func (e *Engine) visitShared(peer *link.Peer, visit func(*Replica, *contact)) {
	if e.sharedCounts[peer] == 0 {
		return
	}
	for _, replica := range e.ListLoaded() {
		for _, contact := range replica.contacts {
			if contact.peer == peer && replica.isLoaded() {
				visit(replica, contact)
			}
		}
	}
}
