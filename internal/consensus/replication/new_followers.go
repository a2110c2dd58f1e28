package replication

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
)

// maxNewFollowerCount keeps a follower loaded for an election and an edit at 25,000 opens a second.
const maxNewFollowerCount = 8192

// newFollowers bounds the followers that have been loaded for one edit. When many documents are written at once, most get no second
// edit, and their followers would fill the memory until the owners close them. The oldest is therefore evicted: it is unloaded with
// its tail in the tailCache, and writes nothing. Its next message loads it like any other replica, and it then stays.
type newFollowers struct {
	// queue is in the order of the loads.
	queue []*Replica
}

// addReplica takes a replica that a message has just loaded.
func (f *newFollowers) addReplica(r *Replica) {
	if r.state.HasTail || location.IsShardKey(r.key) {
		return
	}
	if f.queue = append(f.queue, r); len(f.queue) > maxNewFollowerCount {
		f.takeOldest().tryEvict()
	}
}

func (f *newFollowers) takeOldest() *Replica {
	oldest := f.queue[0]
	f.queue[0], f.queue = nil, f.queue[1:]
	return oldest
}

// dropUnloaded keeps the queue from retaining the memory of closed replicas.
func (f *newFollowers) dropUnloaded() {
	if f.queue = slices.DeleteFunc(f.queue, func(r *Replica) bool { return r.isUnloaded }); len(f.queue) == 0 {
		f.queue = nil
	}
}

// tryEvict does nothing if the replica has applied a command, or has a role beyond following.
func (r *Replica) tryEvict() {
	if r.isUnloaded || r.isDamaged || r.applier.machine != nil || r.core.Role() != raft.RoleFollower || r.isInUse() ||
		r.IsRecovering() || !r.isActiveVoter || len(r.exports) > 0 {
		return
	}
	if tail := r.log.Unapplied(); len(tail) > 0 && r.engine.tails.addEntries(r.state.StorageId, slices.Clone(tail)) {
		// The cached tail must follow the checkpoint, and the first entry of a new term may have been applied.
		r.LimitReplay(1)
		r.unloadFromMemory()
		r.engine.handler.HandleUnload(r.key, r.state)
	}
}
