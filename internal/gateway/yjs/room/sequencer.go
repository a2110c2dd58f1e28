package room

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/host/admission"
)

// heldCheckInterval is the time between the checks of held updates whose sync step 2 has not arrived.
const heldCheckInterval = time.Second

// maxSmallHeldBytes is the memory of the small updates that an open connection may hold on a full node.
const maxSmallHeldBytes = capacity.MaxSmallInputBytes + capacity.OperationBytes

// sequencer keeps the pending.Backlog of an open connection. An update is held until the client answers a sync step 1,
// and is stored in one edit with that answer. y-websocket never sends by itself what it got from another tab, so
// a later update whose dependency is missing causes another sync step 1.
type sequencer struct {
	connection *connection
	document   lockedDocument

	mutex      sync.Mutex
	backlog    pending.Backlog
	incomplete incompleteChange
	// accepted extends the room's state vector by the updates that the appender has received.
	accepted yjs.StateVector
	// heldVector extends that by backlog.Held. It is nil unless a Hocuspocus client has a held update.
	heldVector yjs.StateVector
	// isAnswerDue is set while the client owes a sync step 2. The room sends the first sync step 1.
	isAnswerDue bool
	// isFinished is set by takeBacklog.
	isFinished bool
	// memory and timer are nil unless an update is held.
	memory *capacity.Reservation
	timer  *time.Timer
	// unwrittenBytes is the part of backlog.Held in pending.Queue.CountUnwritten.
	unwrittenBytes int
	// claimMemory, which may be nil, covers backlog.Claimed.
	claimMemory *capacity.Reservation
}

func newSequencer(c *connection) *sequencer {
	return &sequencer{connection: c, document: lockedDocument{c.room}, accepted: yjs.StateVector{}, isAnswerDue: true}
}

// handleStep1 takes isRestart if the client may have edited offline since its last sync step 2.
func (s *sequencer) handleStep1(vector yjs.StateVector, isRestart bool) (failure *protocol.Error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b := &s.backlog
	if isRestart {
		b.IsOrdered, s.isAnswerDue = false, true
	}
	if b.IsOrdered || len(b.Claimed) > 0 {
		return nil
	}
	s.claimMemory.Release()
	if s.claimMemory, failure = yprotocol.ReserveVector(s.connection.handler.config.Gate, vector); failure == nil {
		// A state vector does not show offline deletions, unless it is empty.
		b.Claimed, b.IsOrdered = vector, len(vector) == 0
	}
	return failure
}

// getReceivedVector returns a new state vector with the insertions that the connection has sent, stored or not.
func (s *sequencer) getReceivedVector() yjs.StateVector {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return raiseClocks(maps.Clone(s.accepted), s.heldVector)
}

// raiseClocks modifies vector so that it covers other, and returns it.
func raiseClocks(vector, other yjs.StateVector) yjs.StateVector {
	for client, clock := range other {
		vector[client] = max(vector[client], clock)
	}
	return vector
}

// extendHeldVector follows the addition of update to backlog.Held.
func (s *sequencer) extendHeldVector(update *yjs.Update) {
	if s.heldVector == nil {
		s.heldVector = maps.Clone(s.accepted)
	}
	extension, _ := s.document.ExtendVector(s.heldVector, update)
	maps.Copy(s.heldVector, extension)
}

// handleStep2 takes the new part of the client's whole state, so there is nothing left to wait for.
func (s *sequencer) handleStep2(update *yjs.Update) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.backlog.Held = append(s.backlog.Held, s.takeIncomplete()...); len(s.backlog.Held) > 0 {
		data := update.Encode()
		release := s.connection.handler.config.Compaction.AdmitInput(len(data) + sumLengths(s.backlog.Held))
		update = s.backlog.MergeHeld(s.document, data)
		release()
	}
	s.backlog, s.isAnswerDue = pending.Backlog{IsOrdered: true}, false
	s.shrinkMemory()
	if update = s.withholdIncomplete(update); !update.IsEmpty() {
		// A Y.UndoManager keeps what was pasted and deleted offline, which clients that have connected since must not get.
		if s.connection.discardsDeleted() {
			update = update.OmitDeletedContent()
		}
		edits, extension := pending.SplitPending(s.document, s.accepted, update)
		maps.Copy(s.accepted, extension)
		s.enqueueEdits(edits...)
	}
}

func (s *sequencer) handleUpdate(update *yjs.Update) *protocol.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c, gate, data := s.connection, s.connection.handler.config.Gate, update.Encode()
	if s.backlog.IsOrdered && len(s.backlog.Held) == 0 && !s.needsLoad(data) {
		if extension, hasDependencies := s.document.ExtendVector(s.accepted, update); hasDependencies {
			maps.Copy(s.accepted, extension)
			s.enqueueEdits(data)
			return nil
		}
	}
	if len(s.backlog.Held) == 0 {
		s.memory, s.timer = gate.NewReservation(admission.Edit), time.AfterFunc(heldCheckInterval, s.checkHeld)
		c.heldWait.restart()
	}
	s.backlog.Held = append(s.backlog.Held, data)
	s.setUnwrittenBytes(s.unwrittenBytes + computeHeldBytes(data))
	if c.dialect == dialectHocuspocus {
		s.extendHeldVector(update)
	}
	if !s.isAnswerDue {
		s.isAnswerDue = true
		c.sendMessage(yjs.MessageSyncStep1, s.document.StateVector().Encode())
	}
	sizeBytes, freeBytes := s.memory.GetSizeBytes()+computeHeldBytes(data), gate.GetFreeBytes(admission.Edit)
	// Small held updates leave the minimum of the class Edit to typing. A large one keeps its reservation,
	// because that is what refuses the next large upload.
	if sizeBytes > maxSmallHeldBytes && freeBytes < maxSmallHeldBytes && len(data) <= capacity.MaxSmallInputBytes {
		return capacity.ErrNoMemory
	}
	// An error would discard the messages behind this one, so the updates that precede the load need no headroom.
	if !c.room.isLoaded.Load() && computeHeldBytes(data) <= freeBytes {
		s.memory.Resize(sizeBytes)
		return nil
	}
	return s.memory.TryResize(sizeBytes)
}

// needsLoad reports whether data may be a local cache of the whole document, of which only the new part is stored.
func (s *sequencer) needsLoad(data []byte) bool {
	return len(data) > compaction.LargeInputBytes && s.connection.room.isLoading()
}

func computeHeldBytes(updates ...[]byte) int {
	return sumLengths(updates) + len(updates)*capacity.OperationBytes
}

func (s *sequencer) checkHeld() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.acceptReady(); s.timer != nil {
		s.timer.Reset(heldCheckInterval)
	}
	s.reportAccepted()
}

func (s *sequencer) reportAccepted() {
	if len(s.backlog.Held) == 0 && s.incomplete.data == nil && !s.isFinished {
		s.connection.socket.HandleAccepted(s.connection.appender.getEndPosition())
	}
}

// acceptReady stops waiting for a sync step 2 where that could not add an element.
func (s *sequencer) acceptReady() {
	held := s.backlog.Held
	if len(held) == 0 || s.connection.room.failure.Load() != nil || slices.ContainsFunc(held, s.needsLoad) {
		return
	}
	release := s.connection.handler.config.Compaction.AdmitInput(sumLengths(held))
	edits := s.backlog.TakeReady(s.document, s.accepted)
	release()
	s.shrinkMemory()
	s.enqueueEdits(edits...)
}

// takeBacklog follows the connection's last message. The caller must account for the memory of the result.
func (s *sequencer) takeBacklog() pending.Backlog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlog := s.backlog
	backlog.Held = append(backlog.Held, s.takeIncomplete()...)
	if backlog.IsOrdered && len(s.accepted) > 0 {
		backlog.Claimed = s.accepted // Another history may lack the connection's earlier insertions.
	}
	s.backlog.Held, s.isFinished = nil, true
	s.setUnwrittenBytes(0)
	s.claimMemory.Release()
	s.releaseMemory() // heldWait continues until the queue has the backlog.
	return backlog
}

func (s *sequencer) hasHeldUpdates() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.backlog.Held) > 0
}

// shrinkMemory follows the removal of held updates.
func (s *sequencer) shrinkMemory() {
	s.setUnwrittenBytes(computeHeldBytes(s.backlog.Held...))
	if s.backlog.Claimed == nil {
		s.claimMemory.Release()
	}
	if len(s.backlog.Held) > 0 {
		s.memory.Resize(min(computeHeldBytes(s.backlog.Held...), s.memory.GetSizeBytes()))
		return
	}
	s.releaseMemory()
	s.connection.heldWait.stop()
}

func (s *sequencer) setUnwrittenBytes(sizeBytes int) {
	s.connection.handler.config.Queue.CountUnwritten(sizeBytes - s.unwrittenBytes)
	s.unwrittenBytes = sizeBytes
}

func (s *sequencer) releaseMemory() {
	if s.timer != nil {
		s.timer.Stop()
		s.memory.Release()
		s.memory, s.timer, s.heldVector = nil, nil, nil
	}
}

// enqueueEdits takes edits that were checked against the room.
func (s *sequencer) enqueueEdits(edits ...[]byte) {
	s.connection.appender.recordHistory(s.connection.room.inbox.historyID.Load())
	s.connection.appender.enqueueEdits(edits...)
}

// lockedDocument is the pending.Document of a room.
type lockedDocument struct{ room *room }

func (d lockedDocument) Subtract(update *yjs.Update) *yjs.Update {
	d.room.mutex.Lock()
	defer d.room.mutex.Unlock()
	return d.room.merged.Content.Subtract(update)
}

func (d lockedDocument) ExtendVector(vector yjs.StateVector, update *yjs.Update) (extension yjs.StateVector, hasDependencies bool) {
	d.room.mutex.Lock()
	defer d.room.mutex.Unlock()
	return d.room.merged.Content.ExtendVector(vector, update)
}

func (d lockedDocument) StateVector() yjs.StateVector {
	d.room.mutex.Lock()
	defer d.room.mutex.Unlock()
	return d.room.merged.Content.StateVector()
}
