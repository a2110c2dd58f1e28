package yjsocket

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
)

// heldCheckInterval is the time between the checks of held updates whose sync step 2 has not arrived.
const heldCheckInterval = time.Second

// sequencer keeps a writer's updates from overtaking the changes that precede them in its Y.Doc. Yjs would
// apply their deletions and keep their insertions pending.
//
// y-websocket sends updates as soon as its socket is open, but its offline edits only in answer to a sync
// step 1. It also never sends what it got from another tab. So an update is held until such an answer, and
// is stored in one edit with it.
type sequencer struct {
	connection *connection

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
	// memory and timer are nil unless an update is held.
	memory *capacity.Reservation
	timer  *time.Timer
}

func newSequencer(c *connection) *sequencer {
	return &sequencer{connection: c, room: c.room, accepted: yjs.StateVector{}, isAnswerDue: true}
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
	if s.isOrdered && len(s.held) == 0 {
		if extension, hasDependencies := s.room.extendVector(s.accepted, update); hasDependencies {
			s.acceptUpdate(update, extension)
			return nil
		}
	}
	if len(s.held) == 0 {
		s.memory, s.timer = c.handler.config.Gate.NewReservation(admission.Edit), time.AfterFunc(heldCheckInterval, s.checkHeld)
	}
	data := update.Encode()
	s.held = append(s.held, data)
	if !s.isAnswerDue {
		s.isAnswerDue = true
		c.sendMessage(yjs.MessageSyncStep1, s.room.getStateVector().Encode())
	}
	return s.memory.TryResize(s.memory.GetSizeBytes() + len(data) + capacity.OperationBytes)
}

func (s *sequencer) checkHeld() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.held) > 0 && !s.acceptHeldIfComplete() {
		s.timer.Reset(heldCheckInterval)
	}
}

// finish follows the connection's last message. The client offers what is discarded here when it reconnects.
func (s *sequencer) finish() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.held) > 0 {
		s.retryHeld()
		s.clearHeld()
	}
}

// retryHeld waits up to retryTimeout for the stored content, against which the held updates are checked.
func (s *sequencer) retryHeld() {
	c := s.connection
	ctx, cancel := context.WithTimeout(c.handler.ctx, retryTimeout)
	defer cancel()
	releaseReplacement := func() {}
	defer func() { releaseReplacement() }()
	for !s.acceptHeldIfComplete() {
		var becameCurrent <-chan struct{}
		switch failure := s.room.failure.Load(); {
		case failure != nil && !failure.Retryable:
			return
		case failure != nil:
			releaseReplacement()
			replacement := c.handler.acquireRoom(s.room.documentID)
			s.room, releaseReplacement = replacement, func() { c.handler.releaseRoom(replacement) }
		case s.room == c.room:
			becameCurrent = c.member.becameCurrent
		}
		select {
		case <-becameCurrent:
			s.acceptHeldIfComplete()
			return
		case <-time.After(heldCheckInterval):
		case <-ctx.Done():
			return
		}
	}
}

// acceptHeldIfComplete stops waiting for a sync step 2 if that could not add an element.
func (s *sequencer) acceptHeldIfComplete() bool {
	room := s.room
	if room.failure.Load() != nil {
		return false
	}
	if s.claimed == nil && s.acceptEachHeld() {
		return true
	}
	update := s.mergeHeld()
	extension, hasDependencies := room.extendVector(s.accepted, update)
	if !hasDependencies {
		return false
	}
	stored := room.getStateVector()
	for client, clock := range s.claimed {
		if clock > max(stored[client], s.accepted[client], extension[client]) {
			return false
		}
	}
	s.claimed, s.isOrdered = nil, true
	s.acceptUpdate(update, extension)
	return true
}

// acceptEachHeld keeps the held updates separate edits. It requires that each follows its dependencies.
func (s *sequencer) acceptEachHeld() bool {
	vector, held := maps.Clone(s.accepted), s.held
	for _, data := range held {
		release := s.connection.handler.admitInput(len(data))
		extension, hasDependencies := s.room.extendVector(vector, yjs.ParseValidUpdate(data))
		release()
		if !hasDependencies {
			return false
		}
		maps.Copy(vector, extension)
	}
	s.accepted, s.isOrdered = vector, true
	s.clearHeld()
	for _, data := range held {
		if !s.connection.appender.enqueueEdit(data) {
			break // The later ones would overtake it.
		}
	}
	return true
}

func (s *sequencer) mergeHeld(others ...[]byte) *yjs.Update {
	updates, sizeBytes := append(others, s.held...), 0
	for _, data := range updates {
		sizeBytes += len(data)
	}
	defer s.connection.handler.admitInput(sizeBytes)()
	return yjs.ParseValidUpdate(yjs.MergeValidUpdates(updates))
}

// acceptUpdate requires that update includes the held ones.
func (s *sequencer) acceptUpdate(update *yjs.Update, extension yjs.StateVector) {
	s.clearHeld()
	maps.Copy(s.accepted, extension)
	s.connection.appender.enqueueEdit(update.Encode())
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

func (r *room) getStateVector() yjs.StateVector {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history.document.StateVector()
}
