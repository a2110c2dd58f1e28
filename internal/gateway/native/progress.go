package native

import (
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// progressNotices tells a client that its Request or Append needs more time than the deadline, and is still running.
// Each step of that work has its own deadline, so the notices end.
type progressNotices struct {
	connection *connection
	id         uint32

	mutex sync.Mutex
	// timer is nil after stop.
	timer *time.Timer
}

// startProgressNotices sends the first notice after delay.
func (c *connection) startProgressNotices(id uint32, delay time.Duration) *progressNotices {
	n := &progressNotices{connection: c, id: id}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.timer = time.AfterFunc(delay, n.sendNotice)
	return n
}

// startNoticesAtDeadline is startProgressNotices for the message that is being read.
func (c *connection) startNoticesAtDeadline(id uint32) *progressNotices {
	return c.startProgressNotices(id, timeouts.GatewayDeadline-c.socket.GetInputWait())
}

func (n *progressNotices) sendNotice() {
	c := n.connection
	defer c.socket.FlushUnlessHung()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.timer != nil && c.socket.Context().Err() == nil {
		n.timer.Reset(timeouts.ProgressNotice)
		c.enqueueMessage(&protocol.ServerMessage{Id: n.id, Body: &protocol.ServerMessage_InProgress{InProgress: &protocol.InProgress{}}})
	}
}

// stop precedes the answer, which no notice follows. n may be nil.
func (n *progressNotices) stop() {
	if n == nil {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.timer != nil {
		n.timer.Stop()
		n.timer = nil
	}
}

// watchLargeAppend returns nil unless an Append of sizeBytes gets more time than the deadline, for its way to the owner.
func (c *connection) watchLargeAppend(sessionID uint32, sizeBytes int) *progressNotices {
	if sizeBytes <= capacity.MaxSmallInputBytes {
		return nil
	}
	return c.startNoticesAtDeadline(sessionID)
}
