package room

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
)

// heldCheckInterval is the time between the checks of held updates whose sync step 2 has not arrived.
const heldCheckInterval = time.Second

// maxSmallHeldBytes is the memory of the small updates that an open connection may hold on a full node.
const maxSmallHeldBytes = capacity.MaxSmallInputBytes + capacity.OperationBytes

// sequencer keeps a writer's updates from overtaking the changes that precede them in its Y.Doc. Yjs would
// apply their deletions and keep their insertions pending.
//
// y-websocket sends updates as soon as its socket is open, but its offline edits only in answer to a sync
// step 1. It also never sends what it got from another tab. So an update is held until such an answer, and
// is stored in one edit with it.
type sequencer struct {
	connection *connection
	// retryTimeout is Limits.RetryTimeout, or the timeout of a replayer's pass.
	retryTimeout time.Duration

	mutex sync.Mutex
	// room is that of the connection, unless retryHeld has replaced it after a failure.
	room *room
	// accepted extends the room's state vector by the updates that the appender has received.
	accepted yjs.StateVector
	// claimed is the state vector of the client's first sync step 1, until its first sync step 2.
	claimed yjs.StateVector
	// isOrdered is set once the client is known to have no unsent offline edits.
	isOrdered bool
	// isAnswerDue is set while the client owes a sync step 2. The room sends the first sync step 1.
	isAnswerDue bool
	held        [][]byte
	// checkedSeq is a seq at which retryHeld has found that the held updates lack a dependency, or 0.
	checkedSeq uint64
	// memory and timer are nil unless an update is held.
	memory *capacity.Reservation
	timer  *time.Timer
}

func newSequencer(c *connection) *sequencer {
	return &sequencer{connection: c, retryTimeout: c.handler.config.Limits.RetryTimeout, room: c.room, accepted: yjs.StateVector{}, isAnswerDue: true}
}

func (s *sequencer) handleStep1(vector yjs.StateVector) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isOrdered && s.claimed == nil {
		// A state vector does not show offline deletions, unless it is empty.
		s.claimed, s.isOrdered = vector, len(vector) == 0
	}
}

// handleStep2 takes the new part of the client's whole state, so there is nothing left to wait for.
func (s *sequencer) handleStep2(update *yjs.Update) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.claimed, s.isOrdered, s.isAnswerDue = nil, true, false
	if len(s.held) > 0 {
		update = s.mergeHeld(update.Encode())
	}
	if !update.IsEmpty() {
		extension, _ := s.room.extendVector(s.accepted, update)
		s.acceptUpdate(update, extension)
	}
}

func (s *sequencer) handleUpdate(update *yjs.Update) *protocol.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.connection
	if s.isOrdered && len(s.held) == 0 && !s.needsLoad(update.Encode()) {
		if extension, hasDependencies := s.room.extendVector(s.accepted, update); hasDependencies {
			s.acceptUpdate(update, extension)
			return nil
		}
	}
	data := update.Encode()
	s.holdUpdates(data)
	if !s.isAnswerDue {
		s.isAnswerDue = true
		c.sendMessage(yjs.MessageSyncStep1, s.room.getStateVector().Encode())
	}
	sizeBytes := s.memory.GetSizeBytes() + computeHeldBytes(data)
	if sizeBytes > maxSmallHeldBytes && s.mustYieldEditMinimum(data) {
		return capacity.ErrNoMemory
	}
	// An error would discard the messages behind this one, so the updates that precede the load need no headroom.
	if !s.room.isLoaded.Load() && computeHeldBytes(data) <= c.handler.config.Gate.GetFreeBytes(admission.Edit) {
		s.memory.Resize(sizeBytes)
		return nil
	}
	return s.memory.TryResize(sizeBytes)
}

// needsLoad reports whether data may be a local cache of the whole document, of which only the new part is stored.
func (s *sequencer) needsLoad(data []byte) bool {
	return len(data) > largeInputBytes && s.room.getLoadSignal() != nil
}

func (s *sequencer) holdUpdates(updates ...[]byte) {
	if len(s.held) == 0 {
		s.memory, s.timer = s.connection.handler.config.Gate.NewReservation(admission.Edit), time.AfterFunc(heldCheckInterval, s.checkHeld)
	}
	s.held = append(s.held, updates...)
}

func (s *sequencer) checkHeld() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.held) > 0 && !s.acceptHeldIfComplete() {
		s.timer.Reset(heldCheckInterval)
	}
}

// finish follows the connection's last message. The client offers what is discarded here when it reconnects.
// The result has the sequencer's state, and the updates that are still held unless the room has a terminal error.
func (s *sequencer) finish() *UnstoredUpdates {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	closedAt := time.Now()
	var spilled *spilledUpdates
	if len(s.held) > 0 {
		spilled = s.retryHeld()
	}
	unstored := &UnstoredUpdates{ClosedAt: closedAt, Claimed: s.claimed, IsOrdered: s.isOrdered, spilled: spilled}
	if spilled != nil || len(s.held) > 0 && s.mayRetryLater() {
		s.connection.appender.recordHistory(s.room.inbox.historyID.Load())
		unstored.Held = s.held
	}
	s.clearHeld()
	return unstored
}

func (s *sequencer) mayRetryLater() bool {
	failure := s.room.failure.Load()
	return failure == nil || failure.Retryable || s.connection.handler.ctx.Err() != nil || s.connection.finishBatch != nil
}

// reserveHeld repeats a reservation that has failed in handleUpdate. excess covers the bytes that still do not fit.
func (s *sequencer) reserveHeld(excess *capacity.Reservation) {
	sizeBytes := computeHeldBytes(s.held...)
	if s.mustYieldEditMinimum(s.held...) {
		s.memory.Release()
	} else {
		_ = s.memory.TryResize(sizeBytes) // A failure keeps the previous size.
	}
	excess.Resize(sizeBytes - s.memory.GetSizeBytes())
}

// mustYieldEditMinimum reports whether the class Edit has only its minimum left, and updates must leave that to typing.
// A large update keeps its reservation, because that is what refuses the next large upload.
func (s *sequencer) mustYieldEditMinimum(updates ...[]byte) bool {
	return s.connection.handler.config.Gate.GetFreeBytes(admission.Edit) < maxSmallHeldBytes &&
		!slices.ContainsFunc(updates, func(data []byte) bool { return len(data) > capacity.MaxSmallInputBytes })
}

func computeHeldBytes(updates ...[]byte) int {
	return sumLengths(updates) + len(updates)*capacity.OperationBytes
}

// acceptHeldIfComplete stops waiting for a sync step 2 if that could not add an element. It reports whether
// no update is held any more.
func (s *sequencer) acceptHeldIfComplete() bool {
	if s.room.failure.Load() != nil || slices.ContainsFunc(s.held, s.needsLoad) {
		return false
	}
	if s.dropStoredHeld(); len(s.held) == 0 {
		return true
	}
	count, vector := s.findCompletePrefix()
	if s.claimed != nil || count < len(s.held) {
		update := s.mergeHeld()
		if extension, hasDependencies := s.room.extendVector(s.accepted, update); hasDependencies && s.isClaimCovered(extension) {
			s.claimed, s.isOrdered = nil, true
			s.acceptUpdate(update, extension)
			return true
		}
		// Without a state vector, the missing dependency may be an offline edit that precedes the prefix.
		if count == 0 || !s.isOrdered && s.claimed == nil || !s.isClaimCovered(nil) {
			return false
		}
	}
	s.acceptPrefix(count, vector)
	return len(s.held) == 0
}

// isClaimCovered reports whether each claimed element is stored, accepted or in extension.
func (s *sequencer) isClaimCovered(extension yjs.StateVector) bool {
	stored := s.room.getStateVector()
	for client, clock := range s.claimed {
		if clock > max(stored[client], s.accepted[client], extension[client]) {
			return false
		}
	}
	return true
}

// findCompletePrefix counts the first held updates of which each follows its dependencies. vector extends accepted by them.
func (s *sequencer) findCompletePrefix() (count int, vector yjs.StateVector) {
	vector = maps.Clone(s.accepted)
	for index, data := range s.held {
		release := s.connection.handler.admitInput(len(data))
		extension, hasDependencies := s.room.extendVector(vector, yjs.ParseValidUpdate(data))
		release()
		if !hasDependencies {
			return index, vector
		}
		maps.Copy(vector, extension)
	}
	return len(s.held), vector
}

// acceptPrefix takes the results of findCompletePrefix, and keeps those updates separate edits.
func (s *sequencer) acceptPrefix(count int, vector yjs.StateVector) {
	prefix, reservedBytes := s.held[:count], s.getReservedBytes()
	s.accepted, s.claimed, s.isOrdered = vector, nil, true
	if count == len(s.held) {
		s.clearHeld()
	} else {
		s.held = slices.Clone(s.held[count:])
		s.memory.Resize(min(computeHeldBytes(s.held...), reservedBytes))
	}
	s.enqueueEdits(reservedBytes-s.getReservedBytes(), prefix...)
}

// dropStoredHeld removes the first held updates while the room has them. A client that has reconnected sends them again.
func (s *sequencer) dropStoredHeld() {
	count := slices.IndexFunc(s.held, func(data []byte) bool {
		defer s.connection.handler.admitInput(len(data))()
		return !s.room.subtractStored(yjs.ParseValidUpdate(data)).IsEmpty()
	})
	if count < 0 {
		s.clearHeld()
	} else {
		s.held = slices.Delete(s.held, 0, count)
	}
}

func (s *sequencer) mergeHeld(others ...[]byte) *yjs.Update {
	updates := append(others, s.held...)
	defer s.connection.handler.admitInput(sumLengths(updates))()
	return s.room.subtractStored(yjs.ParseValidUpdate(yjs.MergeValidUpdates(updates)))
}

// acceptUpdate requires that update includes the held ones.
func (s *sequencer) acceptUpdate(update *yjs.Update, extension yjs.StateVector) {
	reservedBytes := s.getReservedBytes()
	s.clearHeld()
	maps.Copy(s.accepted, extension)
	s.enqueueEdits(reservedBytes, update.Encode())
}

// enqueueEdits takes edits that were checked against s.room, which may not be the connection's room.
func (s *sequencer) enqueueEdits(releasedBytes int, edits ...[]byte) {
	s.connection.appender.recordHistory(s.room.inbox.historyID.Load())
	s.connection.appender.enqueueEdits(releasedBytes, edits...)
}

func (s *sequencer) getReservedBytes() int {
	if s.memory == nil {
		return 0
	}
	return s.memory.GetSizeBytes()
}

func (s *sequencer) clearHeld() {
	if len(s.held) > 0 {
		s.timer.Stop()
		s.memory.Release()
		s.held, s.memory, s.timer = nil, nil, nil
	}
}

func (r *room) extendVector(vector yjs.StateVector, update *yjs.Update) (extension yjs.StateVector, hasDependencies bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history.document.ExtendVector(vector, update)
}

func (r *room) getSeq() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history.seq
}

func (r *room) getStateVector() yjs.StateVector {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history.document.StateVector()
}
