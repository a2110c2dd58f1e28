package capacity

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

const (
	// ShortKeepalive lets a client notice a silent node within 2 s.
	ShortKeepalive = 1400 * time.Millisecond
	// heartbeatInterval is so much shorter that a client which gets each heartbeat does not ping.
	heartbeatInterval = ShortKeepalive - 100*time.Millisecond
	// heartbeatCount heartbeats follow a ping. The client then pings again, before the node would check its silence.
	heartbeatCount = 40
	// A client that uses ShortKeepalive pings within maxKeepaliveUseDelay of its offer. A hidden page or a standby does not.
	maxKeepaliveUseDelay = 3 * ShortKeepalive
	// editingPeriod is how long after an edit a connection counts as an editor's. Its next edit finds a silent node.
	editingPeriod = time.Minute
)

type clientKind uint8

const (
	viewerKind clientKind = iota
	editorKind
)

// maxRecipientCounts limits heartbeats to about 0.3% of a core.
var maxRecipientCounts = [...]int{viewerKind: 280, editorKind: 28}

// HeartbeatRecipient is a client's connection.
type HeartbeatRecipient interface {
	// SendHeartbeat sends a Pong that offers ShortKeepalive, and does not block. It returns false, and sends nothing,
	// if the connection has ended or the node must see the client's pings.
	SendHeartbeat() bool
}

// KeepaliveState is the part of a connection that KeepaliveBudget owns.
type KeepaliveState struct {
	// offeredAt is the KeepaliveBudget.getTime of the last Pong with ShortKeepalive.
	offeredAt atomic.Int64
}

type subscription struct {
	recipient      HeartbeatRecipient
	state          *KeepaliveState
	kind           clientKind
	remainingCount int
}

// KeepaliveBudget decides which of a node's connections get ShortKeepalive. It sends them heartbeats in one pass, because a
// ping from each would cost a wake-up and a read of its own. It is safe for concurrent use.
type KeepaliveBudget struct {
	createdAt time.Time

	mutex         sync.Mutex
	subscriptions map[*KeepaliveState]*subscription
	counts        [len(maxRecipientCounts)]int
	// isSending is set while the goroutine of sendHeartbeats runs.
	isSending bool
}

// NewKeepaliveBudget returns a full budget.
func NewKeepaliveBudget() *KeepaliveBudget {
	return &KeepaliveBudget{createdAt: time.Now(), subscriptions: map[*KeepaliveState]*subscription{}}
}

// getTime starts at maxKeepaliveUseDelay, so that a zero KeepaliveState has no recent offer.
func (b *KeepaliveBudget) getTime() time.Duration {
	return time.Since(b.createdAt) + maxKeepaliveUseDelay
}

// HandlePing returns the interval for Pong.keepalive_ms. editedAt is the time of the connection's last edit.
func (b *KeepaliveBudget) HandlePing(recipient HeartbeatRecipient, state *KeepaliveState, editedAt time.Time) time.Duration {
	kind := viewerKind
	if time.Since(editedAt) < editingPeriod {
		kind = editorKind
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.subscriptions[state] != nil {
		return ShortKeepalive
	}
	if b.counts[kind] == maxRecipientCounts[kind] {
		return 0
	}
	now := b.getTime()
	if age := now - time.Duration(state.offeredAt.Swap(int64(now))); age >= ShortKeepalive && age < maxKeepaliveUseDelay {
		b.subscriptions[state] = &subscription{recipient, state, kind, heartbeatCount}
		b.counts[kind]++
		if !b.isSending {
			b.isSending = true
			go b.sendHeartbeats()
		}
	}
	return ShortKeepalive
}

func (b *KeepaliveBudget) sendHeartbeats() {
	for dueAt, isSending := b.getTime(), true; isSending; isSending = b.removeFinished() {
		dueAt = max(dueAt+heartbeatInterval, b.getTime())
		time.Sleep(dueAt - b.getTime())
		b.mutex.Lock()
		subscriptions := slices.Collect(maps.Values(b.subscriptions))
		b.mutex.Unlock()
		slice := nonblocking.StartTimeSlice(time.Millisecond)
		for _, s := range subscriptions {
			if s.remainingCount--; s.recipient.SendHeartbeat() {
				s.state.offeredAt.Store(int64(dueAt))
			} else {
				s.remainingCount = 0
			}
			slice.YieldIfExpired()
		}
	}
}

// removeFinished returns false if no subscription remains, and sendHeartbeats must then exit.
func (b *KeepaliveBudget) removeFinished() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for state, s := range b.subscriptions {
		if s.remainingCount == 0 {
			delete(b.subscriptions, state)
			b.counts[s.kind]--
		}
	}
	b.isSending = len(b.subscriptions) > 0
	return b.isSending
}
