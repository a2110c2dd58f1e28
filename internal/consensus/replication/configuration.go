package replication

import (
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// CanReconfigure reports whether the replica is the owner and may propose a configuration.
func (r *Replica) CanReconfigure() bool {
	return r.IsOwner() && r.leadership.configurationDone == nil && !r.Configuration().Deleted && r.isVoter()
}

// ProposeConfiguration proposes the configuration that edit makes from a copy of the applied one. It
// must enter a joint configuration, leave one, or change no voter. done may be nil; it reports
// whether this owner applied the result.
func (r *Replica) ProposeConfiguration(edit func(*wire.Configuration), done func(isApplied bool)) {
	next := r.Configuration().CloneVT()
	edit(next)
	next.Term, next.Index = r.state.Term, r.log.last.Index+1
	assertSeparateDomains(r.key, next)
	if !r.CanReconfigure() || r.isApplying || !isSafeTransition(r.Configuration(), next) {
		panic(fmt.Sprintf("replica %q cannot propose configuration %d", r.key, next.Index))
	}
	if done == nil {
		done = func(bool) {}
	}
	r.leadership.configurationDone, r.leadership.announcedIndex = done, next.Index
	r.leadership.configurationIndex = next.Index
	r.appendEntry(&wire.Entry{IsConfiguration: true, Data: disk.Encode(&wire.Record{Epoch: r.state.Term, OwnerId: r.ID(), Configuration: next})})
}

// assertSeparateDomains checks I2 for both halves of configuration.
func assertSeparateDomains(key string, configuration *wire.Configuration) {
	for index, first := range configuration.Members {
		for _, second := range configuration.Members[:index] {
			sharesHalf := first.Role == second.Role || first.Role == wire.Role_ROLE_VOTER || second.Role == wire.Role_ROLE_VOTER
			if location.IsVoter(first) && location.IsVoter(second) && sharesHalf && first.Node.FailureDomain == second.Node.FailureDomain {
				panic(fmt.Sprintf("group %q: two voters in failure domain %q", key, first.Node.FailureDomain))
			}
		}
	}
}

// isSafeTransition reports whether the old half of next is the new half of current, so that their
// quorums intersect. The halves of a configuration that is not joint are equal.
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

// DecodeConfiguration returns the configuration that a configuration entry holds.
func DecodeConfiguration(entry *wire.Entry) *wire.Configuration {
	return disk.Decode[wire.Record](entry.Data).Configuration
}

func (r *Replica) applyConfiguration(entry *wire.Entry) {
	record, previous := disk.Decode[wire.Record](entry.Data), r.Configuration()
	r.setRecord(record)
	r.engine.countMembers(record.Configuration, 1)
	r.engine.countMembers(previous, -1)
	r.recordFormerHolders(previous)
	r.updateContacts()
	r.writeCheckpoint()

	leadership := r.leadership
	if leadership == nil {
		return
	}
	leadership.storedAtMask = 0
	r.markChanged()
	for _, member := range previous.Members {
		if location.IsRemoved(record.Configuration, member.ReplicaId) {
			r.engine.announceRemoval(r.key, record, member)
		}
	}
}
