package hocuspocus

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/socket"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
)

const (
	// maxClassifiedBytes bounds the updates and state vectors that isCounted decodes.
	maxClassifiedBytes = 1 << 20
	// idleInterval is the time without an update after which a reconnect disturbs no editor.
	idleInterval = time.Second
	resetReason  = "reconnect to reset the count of unsynced changes"
)

// replayWindow finds the messages that a client has queued while it was offline.
//
// The client sends them when it receives the WebSocket's first message, and then handles that message. By then it has
// set its count of unsynced changes to 1, so an ack of a queued update would be taken for that of a later one, which may
// not be stored. The first message is a sync step 1, so the queue ends directly before the first sync step 2:
//
//	sync step 1, counted updates, queued updates, sync step 2, counted updates
type replayWindow struct {
	state atomic.Int32
	// isResetDue is set if some count may be too high. hasRecentInput is set by an update or a reset, and cleared by each checkIdle.
	isResetDue, isCheckScheduled, hasRecentInput atomic.Bool
	// The reader owns the state vector of each channel's first sync step 1, and their reservations. finish drops them.
	vectors  map[*channel]yjs.StateVector
	memories []*capacity.Reservation
}

// The states of a replayWindow, which only advance.
const (
	replayNotStarted int32 = iota
	// replayPossible lasts from the first message to the client until an update is known to be queued.
	replayPossible
	replayInProgress
	replayFinished
)

func (w *replayWindow) begin() { w.state.CompareAndSwap(replayNotStarted, replayPossible) }

func (w *replayWindow) finish() {
	w.state.Store(replayFinished)
	for _, memory := range w.memories {
		memory.Release()
	}
	w.vectors, w.memories = nil, nil
}

// recordVector omits a state vector that is invalid or does not fit. The room reports that.
func (w *replayWindow) recordVector(gate *capacity.Gate, c *channel, data []byte) {
	if w.state.Load() == replayFinished || len(data) > maxClassifiedBytes || len(w.vectors) >= maxChannels {
		return
	}
	vector, err := yjs.ParseStateVector(data)
	if err != nil {
		return
	}
	if memory, failure := yprotocol.ReserveVector(gate, vector); failure == nil {
		if w.vectors == nil {
			w.vectors = map[*channel]yjs.StateVector{}
		}
		w.vectors[c], w.memories = vector, append(w.memories, memory)
	}
}

func (w *replayWindow) isOpen() bool {
	state := w.state.Load()
	return state == replayPossible || state == replayInProgress
}

// isCounted reports whether the provider of c waits for an ack of the update data.
// If that is unknown, it returns false, so the count is never too low.
func (m *multiplexer) isCounted(c *channel, data []byte) bool {
	if !m.replay.isOpen() {
		return true
	}
	if vector := m.replay.vectors[c]; vector != nil && len(data) <= maxClassifiedBytes {
		if update, err := yjs.ParseClientUpdate(data); err == nil && update.HasInsertions() {
			isNew := bytes.Equal(update.SelectInsertions(vector).Encode(), update.SelectInsertions(nil).Encode())
			if !isNew {
				m.replay.state.Store(replayInProgress)
			}
			return isNew
		}
	}
	// A deletion has no clock.
	if m.replay.state.Load() != replayInProgress {
		m.resetCountsWhenIdle()
	}
	return false
}

// handleClose precedes the end of a document that the client has closed. A queued message is from
// a provider that was destroyed offline, and the one that has replaced it must open the document again.
func (m *multiplexer) handleClose() {
	if m.replay.isOpen() {
		m.conn.CloseOutput(socket.CloseTryAgainLater, resetReason)
	}
}

// resetCountsWhenIdle makes the client reconnect, which is the only way to correct a count that may be too high.
func (m *multiplexer) resetCountsWhenIdle() {
	m.replay.isResetDue.Store(true)
	m.scheduleIdleCheck()
}

func (m *multiplexer) scheduleIdleCheck() {
	if m.replay.isCheckScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(idleInterval, m.checkIdle)
	}
}

// checkIdle also resets an unknown count, unless its provider has done so since.
func (m *multiplexer) checkIdle() {
	m.replay.isCheckScheduled.Store(false)
	isDue, isIdle := m.replay.isResetDue.Load(), !m.replay.hasRecentInput.Swap(false)
	for _, open := range m.listChannels() {
		open.mutex.Lock()
		isDue, isIdle = isDue || open.acks.isCountUnknown, isIdle && open.acks.isEmpty()
		open.mutex.Unlock()
	}
	if isDue && isIdle {
		m.conn.CloseOutput(socket.CloseTryAgainLater, resetReason)
	} else if isDue && m.conn.Context().Err() == nil {
		m.scheduleIdleCheck()
	}
}
