package replication

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// CanReconfigure reports whether the replica is the owner and may propose a configuration.
func (r *Replica) CanReconfigure() bool {
	return r.IsOwner() && r.leadership.configurationDone == nil && !r.Configuration().Deleted && r.core.IsVoter()
}

// ProposeConfiguration proposes the configuration that edit makes from a copy of the applied one. It
// must enter a joint configuration, leave one, or change no voter. done may be nil; it reports
// whether this owner applied the result.
func (r *Replica) ProposeConfiguration(edit func(*wire.Configuration), done func(isApplied bool)) {
	next := r.Configuration().CloneVT()
	edit(next)
	r.assertProposal(next)
	if done == nil {
		done = func(bool) {}
	}
	// The slots of moves bound their replicas from here on.
	r.releaseSweepShare()
	r.leadership.leader.ProposeConfiguration(next)
	r.leadership.configurationDone, r.leadership.configurationIndex = done, next.Index
	r.drainOutbox()
}

// DecodeConfiguration returns the configuration that a configuration entry holds.
func DecodeConfiguration(entry *wire.Entry) *wire.Configuration {
	return disk.Decode[wire.Record](entry.Data).Configuration
}

func listConfigurations(entries []*wire.Entry) (configurations []*wire.Configuration) {
	for _, entry := range entries {
		if entry.IsConfiguration {
			configurations = append(configurations, DecodeConfiguration(entry))
		}
	}
	return configurations
}

// handleConfiguration adapts the leader to the configuration that has just replaced previous.
func (l *leadership) handleConfiguration(previous *wire.Configuration) {
	r := l.replica
	l.leader.UpdateMembers()
	l.lastCommit.memberMask, l.lastCommit.previous = 0, voterSet{}
	l.markChanged()
	for _, member := range previous.Members {
		if location.IsRemoved(r.Configuration(), member.ReplicaId) {
			r.engine.announceRemoval(r.key, r.Record(), member)
		}
	}
}
