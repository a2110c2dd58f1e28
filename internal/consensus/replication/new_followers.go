package replication

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
)

// defaultEvictionCount is the number of loaded replicas, about 30 MB, from which new followers are evicted and new owners close early.
const defaultEvictionCount = 8192

// SetEvictionCount replaces defaultEvictionCount, unless count is 0. It is for simulations, which have few documents.
func (e *Engine) SetEvictionCount(count int) { e.evictionCount = count }

func (e *Engine) shouldEvict() bool {
	return len(e.loaded) >= cmp.Or(e.evictionCount, defaultEvictionCount)
}

// When many documents are written at once, most get no second edit, and their followers would fill the memory until the owners
// close them. A follower that was loaded without a tail is therefore evicted in the turn of its first edit, while the processor's
// cache still has it: it is unloaded with its tail in the tailCache. Its next message loads it again, and it then stays.

// noteEntries takes the entries of a message that the replica has handled.
func (r *Replica) noteEntries(entries []*wire.Entry) {
	if r.isNewFollower && slices.ContainsFunc(entries, isCommand) {
		r.isNewFollower = false
		if e := r.engine; e.shouldEvict() {
			e.evictionQueue = append(e.evictionQueue, r)
		}
	}
}

func (e *Engine) evictFollowers() {
	for _, replica := range e.evictionQueue {
		replica.tryEvict()
	}
	clear(e.evictionQueue)
	e.evictionQueue = e.evictionQueue[:0]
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
