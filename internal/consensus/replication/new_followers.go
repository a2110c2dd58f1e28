package replication

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// defaultEvictionCount is the number of loaded replicas, about 30 MB, from which new followers are evicted and new owners close early.
const defaultEvictionCount = 8192

// SetEvictionCount replaces defaultEvictionCount, unless count is 0. It is for simulations, which have few documents.
func (e *Engine) SetEvictionCount(count int) { e.evictionCount = count }

func (e *Engine) getEvictionCount() int { return cmp.Or(e.evictionCount, defaultEvictionCount) }

func (e *Engine) shouldEvict() bool { return len(e.loaded) >= e.getEvictionCount() }

// When many documents are written at once, most get no second edit, and their followers would fill the memory until the owners
// close them. A follower that was loaded without a tail is therefore evicted in the turn of its first edit, while the processor's
// cache still has it: it is unloaded with its tail in the tailCache. Its next message loads it again, and it then stays.
// If the owner has resumed its term, the first edit needs no load at all.

// appendWhileClosed gives the recovered, closed replica with state the tail that a load, a step and an eviction would, and reports
// whether it did.
func (e *Engine) appendWhileClosed(from *link.Peer, key string, state *wire.ReplicaState, message *wire.RaftMessage) bool {
	response, isAppended := raft.AppendWithoutCore(state, message)
	if !isAppended || len(e.loaded)+1 < e.getEvictionCount() || !e.catalog.HasFingerprint(key) || slices.ContainsFunc(message.Entries, isControlEntry) ||
		isForged(state, from, message.From) || !e.tails.addEntries(state.StorageId, slices.Clone(message.Entries)) {
		return false
	}
	newLogStore(e.env.Disk, state).writeEntries(message.Entries, state.CheckpointIndex, e.encodeBuffer[:])
	state.HasTail = true
	e.catalog.WriteAndRelease(key, state)
	ack := newOutgoingMessage(response.Type, response.To, response.Term)
	ack.envelope.Key, ack.GroupId, ack.From, ack.Index, ack.IsBackground = key, message.GroupId, state.ReplicaId, response.Index, message.IsBackground
	e.env.Disk.AfterSync(func() { from.Send(&ack.envelope) })
	return true
}

func isControlEntry(entry *wire.Entry) bool { return !isCommand(entry) }

// noteEntries takes the entries of a message that the replica has handled.
func (r *Replica) noteEntries(entries []*wire.Entry) {
	if r.isNewFollower && slices.ContainsFunc(entries, isCommand) {
		r.isNewFollower = false
		if e := r.engine; e.shouldEvict() {
			r.election.endIfUnneeded()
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
