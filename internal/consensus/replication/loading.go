package replication

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	unloadInterval = 2 * time.Second
	// These keep a mass close from delaying the edits of other documents.
	maxIdleChecksPerTurn = 2048
	idleChecksPerUnload  = 128
	unloadPause          = 3 * time.Millisecond
	// ownerIdleTimeout applies to an owner that has served a request.
	ownerIdleTimeout = 20 * time.Second
	// followerIdleTimeout applies while the owner has not closed the group.
	followerIdleTimeout = 5 * time.Minute
	minimumIdleTimeout  = 3 * time.Second
)

func (e *Engine) loadReplica(key string, state *wire.ReplicaState) *Replica {
	var log replicaLog
	if id := storageID(state.StorageId); !id.catchDamage(func() { log = openLog(e.env.Disk, state) }) {
		e.quarantine.addReplica(key, id)
		return nil
	}
	replica := &Replica{
		engine: e, key: key, state: state, log: log,
		loadedIndex: len(e.loaded), lastUsedAt: e.getTime(),
	}
	e.states.Remove(key)
	e.tails.Remove(state.StorageId)
	e.replicas[key] = replica
	e.loaded = append(e.loaded, replica)
	e.unloadTimer.RunWithin(unloadInterval)
	if state.Record.Epoch == state.Term && state.Record.OwnerId != state.ReplicaId {
		replica.election.leaderID = state.Record.OwnerId
	}
	replica.updateContacts()
	replica.finishStep()
	return replica
}

// Pin keeps the replica loaded until Unpin. A pinned group counts as open.
func (r *Replica) Pin() { r.pinCount++ }

// Unpin undoes one Pin.
func (r *Replica) Unpin() {
	r.pinCount--
	r.lastUsedAt = r.engine.getTime()
}

// MarkServed notes that the replica has served a request, which delays its unloading.
func (r *Replica) MarkServed() { r.lastUsedAt, r.hasServed = r.engine.getTime(), true }

// IsOpen reports whether clients use the group.
func (r *Replica) IsOpen() bool { return r.pinCount > 0 || r.hasServed }

func (e *Engine) unloadIdleReplicas() {
	if e.unloadCursor == 0 {
		e.unloadCursor = len(e.loaded)
	}
	for budget := maxIdleChecksPerTurn; budget > 0; budget-- {
		e.unloadCursor = min(e.unloadCursor, len(e.loaded))
		if e.unloadCursor == 0 {
			break
		}
		e.unloadCursor--
		if replica := e.loaded[e.unloadCursor]; replica.isIdle() {
			replica.closeIdle()
			budget -= idleChecksPerUnload
		}
	}
	if e.unloadCursor > 0 {
		e.unloadTimer.Reset(unloadPause)
	} else if len(e.loaded) > 0 {
		e.unloadTimer.Reset(unloadInterval)
	}
}

func (r *Replica) isIdle() bool {
	idleDuration := r.engine.getTime() - r.lastUsedAt
	switch {
	case r.pinCount > 0 || idleDuration < minimumIdleTimeout || r.election.timer.IsPending():
		return false
	case r.leadership != nil:
		return !r.isMonitored && !HasOwnerDuties(r.state) && (!r.hasServed || idleDuration >= ownerIdleTimeout)
	default:
		return r.election.leaderID == 0 || !r.isVoter() || r.Configuration().Deleted || idleDuration >= followerIdleTimeout
	}
}

// HasOwnerDuties reports whether the owner has a move, a deletion or a revival to finish or a record to publish.
func HasOwnerDuties(state *wire.ReplicaState) bool {
	configuration := state.Record.Configuration
	return configuration.TargetOwnerId != 0 || configuration.Deleted || !IsPublished(state) || len(configuration.Members) == 1
}

// closeIdle unloads an idle replica. An owner first sends its commit index, so that every replica is
// stored without a tail.
func (r *Replica) closeIdle() {
	if r.leadership != nil {
		r.sendHeartbeat()
		r.broadcastSignal(wire.SignalKind_SIGNAL_KIND_NOT_LEADING)
	}
	r.unloadFromMemory()
	if r.state.HasTail {
		r.writeCheckpoint()
	}
	r.engine.handler.HandleUnload(r.state)
}

// unloadFromMemory removes the replica from memory without writing to the store.
func (r *Replica) unloadFromMemory() {
	r.isUnloaded = true
	r.stepDown()
	engine := r.engine
	lastIndex := len(engine.loaded) - 1
	moved := engine.loaded[lastIndex]
	engine.loaded[r.loadedIndex], moved.loadedIndex = moved, r.loadedIndex
	engine.loaded[lastIndex] = nil
	engine.loaded = engine.loaded[:lastIndex]
	delete(engine.replicas, r.key)
	if r.election.timer.IsPending() {
		// The waiters may load the key again, so they run after the caller has finished with it.
		r.election.timer.Reset(0)
	}
}
