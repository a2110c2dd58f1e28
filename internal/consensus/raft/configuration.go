package raft

import (
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// ProposeConfiguration sets the position of next and appends it to the log. next must enter a joint
// configuration, leave one, or change no voter.
//
// A configuration takes effect when it is applied, so replicas may disagree on it. Their quorums still
// intersect, because only one change is under way at a time and consecutive configurations share a half.
func (l *Leader) ProposeConfiguration(next *wire.Configuration) {
	c := l.core
	c.assert(c.log.applied.Index >= l.firstIndex && !slices.ContainsFunc(c.log.unapplied, (*wire.Entry).GetIsConfiguration),
		"the configuration changes one step at a time")
	c.assert(isSafeTransition(c.getConfiguration(), next), "voters change only through a joint configuration")
	next.Term, next.Index = c.state.Term, c.log.last.Index+1
	l.announcedIndex = next.Index
	record := &wire.Record{Epoch: c.state.Term, OwnerId: c.state.ReplicaId, Configuration: next}
	l.appendEntry(&wire.Entry{IsConfiguration: true, Data: disk.Encode(record)})
}

// isSafeTransition reports whether the old half of next is the new half of current. The halves of a
// configuration that is not joint are equal.
func isSafeTransition(current, next *wire.Configuration) bool {
	return slices.Equal(listVoterIDs(current, wire.Role_ROLE_OUTGOING), listVoterIDs(next, wire.Role_ROLE_INCOMING))
}

func listVoterIDs(configuration *wire.Configuration, excludedRole wire.Role) (replicaIDs []uint64) {
	for _, member := range configuration.Members {
		if location.IsVoter(member) && member.Role != excludedRole {
			replicaIDs = append(replicaIDs, member.ReplicaId)
		}
	}
	slices.Sort(replicaIDs)
	return replicaIDs
}

// UpdateMembers matches the tracked members to a configuration that has just been applied.
func (l *Leader) UpdateMembers() {
	log := l.core.log
	initial := newProbingFlow(log.last.Index)
	// A member that this leader has added has no state. One that an earlier leader added may have.
	if log.applied.Index > l.firstIndex {
		initial.BecomeSnapshot(log.applied.Index)
	}
	l.progressList = l.matchMembers(l.core.getConfiguration().Members, initial)
	l.isMoving = location.IsMoving(l.core.getConfiguration())
}

// ResumeReplication follows UpdateMembers once every committed entry is applied. The new quorum may
// already have acknowledged further entries, and new members wait for their first append.
func (l *Leader) ResumeReplication() {
	hasCommitted := l.commitAcknowledged()
	l.broadcastAppend(hasCommitted && l.AnnouncesCommits())
}
