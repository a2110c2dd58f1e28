package replication

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	unloadInterval = 2 * time.Second
	// These keep a mass close from delaying the edits of other documents.
	maxIdleChecksPerTurn   = 2048
	idleChecksPerUnload    = 48
	idleChecksPerHeartbeat = 8
	unloadPause            = 3 * time.Millisecond
	// ownerIdleTimeout applies to an owner that has served a request.
	ownerIdleTimeout = 20 * time.Second
	// releaseTimeout lets the notice of an open document carry the feed's progress, which follows a change within about 22 s.
	releaseTimeout = ownerIdleTimeout + 4*time.Second
	// followerIdleTimeout applies while the owner has not closed the group.
	followerIdleTimeout = 5 * time.Minute
	minimumIdleTimeout  = 3 * time.Second
	// fullIdleTimeout applies under memoryFull. It is also the longest interval between two idle checks unless memory is ample.
	fullIdleTimeout = 250 * time.Millisecond
	// Under memoryFull, an idle check also starts when the loads since the last one are 1/fullGrowthDivisor of the loaded replicas.
	fullGrowthDivisor = 32
)

func (e *Engine) loadReplica(key string, state *wire.ReplicaState) *Replica {
	var tail []*wire.Entry
	if id := storageID(state.StorageId); !id.catchDamage(func() { tail = e.tails.takeEntries(state) }) {
		e.quarantine.addReplica(key, id)
		return nil
	}
	replica := newReplica(e, key, state, tail)
	replica.loadedIndex = len(e.loaded)
	e.catalog.PinState(key, state)
	e.replicas[key] = replica
	e.loaded = append(e.loaded, replica)
	e.env.Admission.AddLoadedBytes(loadedReplicaBytes)
	e.scheduleIdleCheck()
	// The stored commit index may be after the checkpoint.
	replica.finishStep()
	return replica
}

// scheduleIdleCheck follows a load. A full node checks as often as keeps its growth between two checks small.
func (e *Engine) scheduleIdleCheck() {
	if e.uncheckedLoadCount++; e.unloadCursor > 0 {
		return
	}
	if pressure := e.getMemoryPressure(); pressure == memoryFull && e.uncheckedLoadCount > len(e.loaded)/fullGrowthDivisor {
		e.unloadTimer.RunWithin(host.NextTurnDelay)
	} else {
		e.unloadTimer.RunWithin(pressure.getUnloadInterval())
	}
}

func (e *Engine) unloadIdleReplicas() {
	if e.unloadCursor == 0 {
		e.unloadCursor, e.uncheckedLoadCount = len(e.loaded), 0
	}
	// Idle replicas are a cache, so they give their memory to new ones.
	pressure, pause := e.getMemoryPressure(), unloadPause
	if pressure != memoryAmple {
		pause = host.NextTurnDelay
	}
	for budget := maxIdleChecksPerTurn; budget > 0; budget-- {
		e.unloadCursor = min(e.unloadCursor, len(e.loaded))
		if e.unloadCursor == 0 {
			break
		}
		e.unloadCursor--
		replica := e.loaded[e.unloadCursor]
		// An idle replica that stays for a duty does so only while memory is ample.
		isIdle := replica.isIdle(pressure)
		if isIdle || replica.sweepShareEndsAt <= e.getTime() {
			replica.releaseSweepShare()
		}
		if isIdle && (pressure != memoryAmple || replica.prepareClose()) {
			replica.closeIdle()
			budget -= idleChecksPerUnload
		} else if replica.releaseFollowers() {
			budget -= idleChecksPerUnload
		} else if replica.sendIdleHeartbeats() {
			budget -= idleChecksPerHeartbeat
		}
	}
	if e.unloadCursor > 0 {
		e.unloadTimer.Reset(pause)
	} else if len(e.loaded) > 0 {
		e.unloadTimer.Reset(pressure.getUnloadInterval())
	}
}

func (r *Replica) isInUse() bool { return r.pinCount > 0 || r.election.phase != electionIdle }

func (r *Replica) isIdle(pressure memoryPressure) bool {
	idleDuration, minDuration := r.engine.getTime()-r.lastUsedAt, minimumIdleTimeout
	// Requests load replicas without a limit on their number, so a full node unloads them at the same rate.
	if pressure == memoryFull && r.sweepShareEndsAt == 0 && (r.hasServed || r.leadership == nil) && !location.IsShardKey(r.key) {
		minDuration = fullIdleTimeout
	}
	switch {
	case idleDuration < minDuration || r.isInUse() || r.engine.getTime() < r.busyUntil && (pressure != memoryAmple || r.isMonitored):
		return false
	case r.leadership != nil && r.sweepShareEndsAt != 0 && slices.ContainsFunc(r.endpoints, func(member endpoint) bool { return member.isLost() }):
		// The repair that a sweep has woken the group for is still queued, and only a loaded leader knows of the loss.
		return false
	case r.leadership != nil:
		return (!r.hasServed || pressure != memoryAmple || idleDuration >= ownerIdleTimeout) && r.canLeaveWork(pressure)
	default:
		// A document's follower without a tail awaits no close notice.
		return r.core.LeaderID() == 0 || !r.isActiveVoter || idleDuration >= followerIdleTimeout ||
			(len(r.log.Unapplied()) == 0 && !r.state.HasTail || pressure != memoryAmple) && !location.IsShardKey(r.key)
	}
}

// CloseIfIdle closes the replica if a node that is short of memory would, and reports whether it did.
func (r *Replica) CloseIfIdle() bool {
	if !r.isIdle(memoryShort) {
		return false
	}
	r.closeIdle()
	return true
}

// canLeaveWork reports whether an idle leader may close, although it may be waiting for a member or for its home shard. That wait
// has no bound, so it continues only while the node has room. A comparison finds the member again, and the repairer's sweep the duty.
func (r *Replica) canLeaveWork(pressure memoryPressure) bool {
	hasDuties := catalog.HasOwnerDuties(r.state)
	if !r.isMonitored && !hasDuties {
		return true
	}
	isCrowded := pressure != memoryAmple || !hasDuties && r.engine.shouldEvict()
	return isCrowded && r.IsOwner() && r.IsInService() && len(r.exports) == 0 && !r.core.Leader().HasPendingWork() && !location.IsShardKey(r.key)
}

// reportMembersBehind has the members of a closing leader compared again if they lack entries.
func (r *Replica) reportMembersBehind() {
	for _, member := range r.endpoints {
		progress := r.findProgress(member.replicaID)
		if progress != nil && !progress.WasRetiredEarlier() && !member.peer.IsSelf() && !member.isLost() && progress.MatchIndex() < r.log.Last().Index {
			r.engine.handler.HandleMemberBehind(r.key, member.peer)
		}
	}
}

// closeIdle unloads an idle replica. A leader first sends its commit index, so that every replica is
// stored without a tail.
func (r *Replica) closeIdle() {
	if r.state.HasTail {
		r.dropControlEntries(maxControlCount)
	}
	hasNewMark := false
	if r.leadership != nil {
		r.reportMembersBehind()
		hasNewMark = r.recordClosedTerm()
		r.signaler.announceClose()
	}
	r.unloadFromMemory()
	if r.state.HasTail || hasNewMark || r.getDutyProgress().SettledMask != getStoredProgress(r.state).SettledMask {
		r.applier.writeCheckpoint()
	}
	r.engine.handler.HandleUnload(r.key, r.state)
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
	engine.env.Admission.AddLoadedBytes(-loadedReplicaBytes)
	r.releaseSweepShare()
	engine.catalog.UnpinState(r.key)
	if r.election.phase != electionIdle {
		// The waiters may load the key again, so they run after the caller has finished with it.
		r.election.timer.Reset(0)
	}
}

// deleteReplica unloads the active replica of key and deletes it from the catalog. Its data stays.
func (e *Engine) deleteReplica(key string) {
	if replica := e.replicas[key]; replica != nil {
		replica.unloadFromMemory()
	}
	e.catalog.DeleteState(key)
}
