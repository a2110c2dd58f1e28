package socket

import (
	"sync"
	"time"
)

// maxInlineDeliveries is the most connections whose deliveries the event loop writes itself in one turn.
const maxInlineDeliveries = 32

// Turn tracks the turns of the node's event loop. What a turn sends on a connection is written when
// the turn ends, so that an ack and a delivery share a wake-up, a system call and a packet.
// The zero value is outside a turn.
type Turn struct {
	// OnWrite, unless nil, runs after each reply that End writes.
	OnWrite func()

	mutex sync.Mutex
	// startedAt is zero outside a turn.
	startedAt time.Time
	scheduled [priorityCount][]*Conn
	flusher   flusher
}

// Begin marks the start of a turn.
func (t *Turn) Begin() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startedAt = time.Now()
}

// End marks the end of a turn and does its writes. It runs on the goroutine that calls Begin.
func (t *Turn) End() {
	t.mutex.Lock()
	replies, deliveries := t.scheduled[priorityReply], t.scheduled[priorityDelivery]
	t.startedAt, t.scheduled = time.Time{}, [priorityCount][]*Conn{replies[:0], deliveries[:0]}
	t.mutex.Unlock()
	for _, conn := range replies {
		conn.flushScheduled(priorityReply)
		if t.OnWrite != nil {
			t.OnWrite()
		}
	}
	if len(deliveries) > maxInlineDeliveries {
		t.flusher.addConnections(deliveries...)
	} else {
		for _, conn := range deliveries {
			conn.flushScheduled(priorityDelivery)
		}
	}
	clear(replies)
	clear(deliveries)
}

// Duration returns how long the current turn has run, or 0 outside a turn.
func (t *Turn) Duration() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.startedAt.IsZero() {
		return 0
	}
	return time.Since(t.startedAt)
}

// scheduleFlush makes End or the flusher flush conn. It returns false for a reply outside a turn.
func (t *Turn) scheduleFlush(conn *Conn, priority priority) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case !t.startedAt.IsZero():
		t.scheduled[priority] = append(t.scheduled[priority], conn)
	case priority == priorityDelivery:
		t.flusher.addConnections(conn)
	default:
		return false
	}
	return true
}
