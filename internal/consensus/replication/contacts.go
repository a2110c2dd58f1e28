package replication

import (
	"time"

	"go.etcd.io/raft/v3/quorum"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// contact is a member of the group, or a sender that a newer configuration must have added.
type contact struct {
	replicaID uint64
	peer      *link.Peer
	// progress is set on a leader, for each member.
	progress          *progress
	role              wire.Role
	isMember, isVoter bool
	// vote is the member's answer in the current round of this replica's campaign.
	vote quorum.VoteResult
	// absentBootID is the boot of the member's node that has started without it (I7), or 0.
	absentBootID uint64
	isDraining   bool
	// isPrompt is set if the member took part in the last commit and that was not late.
	isPrompt bool
	// isEventQueued is set while a reset, or a health change too, waits in Engine.linkEvents.
	isEventQueued, hasHealthChanged bool
	// spareQueue is set if it may hold an append for the member.
	spareQueue *spareQueue
}

// isLost holds for one boot only, because the next may have the old disk again.
func (c *contact) isLost() bool { return c.absentBootID != 0 && c.absentBootID == c.peer.BootID() }

func (c *contact) isReachable() bool { return !c.isLost() && !c.peer.IsSuspected() }

// canAnswer reports whether the member is this replica, or is reachable on a node that has recovered
// and whose disk works.
func (c *contact) canAnswer() bool {
	return c.peer.IsSelf() || c.isReachable() && c.peer.IsAvailable() && !c.peer.IsRecovering()
}

func (r *Replica) findContact(replicaID uint64) *contact {
	for _, contact := range r.contacts {
		if contact.replicaID == replicaID {
			return contact
		}
	}
	return nil
}

// updateContacts matches contacts to the applied configuration.
func (r *Replica) updateContacts() {
	r.configuredAt = r.engine.getTime()
	configuration := r.Configuration()
	contacts := make([]*contact, 0, len(configuration.Members))
	for _, member := range configuration.Members {
		known := r.findContact(member.ReplicaId)
		if known == nil {
			known = &contact{replicaID: member.ReplicaId, peer: r.engine.links.GetPeer(member.Node)}
		}
		// A node repeats its request while it drains, so one that is no longer draining is kept.
		known.isDraining = known.isDraining && location.IsMoving(configuration)
		known.role, known.isMember, known.isVoter = member.Role, true, location.IsVoter(member)
		if r.leadership != nil && known.progress == nil {
			known.progress = newProgress(r.log.last.Index)
			if r.IsOwner() {
				known.progress.BecomeSnapshot(r.log.applied.Index)
			}
		}
		contacts = append(contacts, known)
	}
	for _, known := range r.contacts {
		if known.replicaID >= configuration.NextReplicaId {
			contacts = append(contacts, known)
		}
	}
	r.contacts = contacts
}

// countOldVoters counts the voters that are not incoming.
func (r *Replica) countOldVoters() (count int) {
	for _, member := range r.contacts {
		if member.isVoter && member.role != wire.Role_ROLE_INCOMING {
			count++
		}
	}
	return count
}

func (r *Replica) hasQuorum(counts func(*contact) bool) bool {
	var tally location.Tally
	for _, contact := range r.contacts {
		if contact.isVoter {
			tally.AddVoter(contact.role, counts(contact))
		}
	}
	return tally.HasQuorum()
}

// HasReachableQuorum reports whether enough voters for a commit are neither suspected nor lost.
func (r *Replica) HasReachableQuorum() bool { return r.hasQuorum((*contact).isReachable) }

// getMaxRTT returns the longest RTT to a reachable member, with any queueing delay.
func (r *Replica) getMaxRTT() time.Duration {
	const unmeasuredRTT = 300 * time.Millisecond
	var longest time.Duration
	for _, contact := range r.contacts {
		if contact.peer.IsSelf() || !contact.isReachable() {
			continue
		}
		rtt, isMeasured := contact.peer.RTT()
		if !isMeasured {
			rtt = unmeasuredRTT
		}
		longest = max(longest, rtt)
	}
	return longest + r.engine.links.QueueingDelay()
}
