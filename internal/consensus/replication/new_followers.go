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
// If the last owner has resumed its term or is elected again, the first edit needs no load at all.

// canStayClosed reports whether the node would evict the follower with state, and message is from the member that it names.
func (e *Engine) canStayClosed(from *link.Peer, state *wire.ReplicaState, message *wire.RaftMessage) bool {
	return len(e.loaded)+1 >= e.getEvictionCount() && !isForged(state, from, message.From)
}

// voteWhileClosed grants the vote that the recovered, closed replica with state would after a load, and reports whether it did.
func (e *Engine) voteWhileClosed(from *link.Peer, key string, state *wire.ReplicaState, message *wire.RaftMessage) bool {
	if !e.canStayClosed(from, state, message) || !e.catalog.HasFingerprint(key) {
		return false
	}
	response, isGranted := raft.VoteWithoutCore(state, message)
	if !isGranted {
		return false
	}
	// An entry follows a vote, and then needs no second write.
	state.HasTail = true
	e.tails.addEntries(state.StorageId, nil)
	e.catalog.WriteAndRelease(key, state)
	vote := newClosedResponse(key, message, response)
	vote.describeVoter(state.Record.Configuration, state.CheckpointIndex)
	e.sendAfterSync(from, vote)
	return true
}

// appendWhileClosed gives the recovered, closed replica with state the tail that a load, a step and an eviction would, and reports
// whether it did.
func (e *Engine) appendWhileClosed(from *link.Peer, key string, state *wire.ReplicaState, message *wire.RaftMessage) bool {
	if !e.canStayClosed(from, state, message) || !e.catalog.HasFingerprint(key) && !e.tails.isKnownEmpty(state) {
		return false
	}
	response, isAppended := raft.AppendWithoutCore(state, message)
	if !isAppended || !slices.ContainsFunc(message.Entries, isCommand) || slices.ContainsFunc(message.Entries, (*wire.Entry).GetIsConfiguration) ||
		!e.tails.addEntries(state.StorageId, slices.Clone(message.Entries)) {
		return false
	}
	newLogStore(e.env.Disk, state).writeEntries(message.Entries, state.CheckpointIndex, e.encodeBuffer[:])
	if !state.HasTail {
		state.HasTail = true
		e.catalog.WriteAndRelease(key, state)
	}
	e.sendAfterSync(from, newClosedResponse(key, message, response))
	return true
}

func (e *Engine) sendAfterSync(recipient *link.Peer, response *outgoingMessage) {
	e.env.Disk.AfterSync(func() { recipient.Send(&response.envelope) })
}

func newClosedResponse(key string, request *wire.RaftMessage, response raft.Response) *outgoingMessage {
	message := newOutgoingMessage(response.Type, response.To, response.Term)
	message.envelope.Key, message.GroupId, message.From = key, request.GroupId, request.To
	message.Index, message.IsBackground = response.Index, request.IsBackground
	return message
}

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
