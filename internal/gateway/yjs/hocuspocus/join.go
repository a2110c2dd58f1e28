package hocuspocus

import (
	"bytes"
	"cmp"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/security/auth"
)

const (
	// maxBacklogBytes bounds multiplexer.backlogBytes. It holds the first messages of about 2,000 documents.
	maxBacklogBytes = 2 << 20
	joinRetryDelay  = time.Second
)

// joinRoom runs on its own goroutine. It may wait for the document's owner, which must not delay the WebSocket's other documents.
func (c *channel) joinRoom(grant *auth.Grant, options room.ClientOptions) {
	defer close(c.joinEnded)
	m := c.multiplexer
	label, foreign, failure := c.locateRoom(grant, options)
	for c.shouldRetry(failure) {
		time.Sleep(joinRetryDelay)
		label, foreign, failure = c.locateRoom(grant, options)
	}
	var client *room.Client
	var relayed *relayedChannel
	switch failure = cmp.Or(failure, m.config.Rooms.RecheckToken(options)); {
	case failure != nil:
	case foreign != nil:
		relayed = foreign.openChannel(c, options)
	default:
		client = m.config.Rooms.OpenClient(c, grant, options, label)
	}
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	c.client.Store(client)
	c.relayed = relayed
	for _, received := range c.backlog {
		if failure == nil {
			c.applyInput(received)
		} else {
			m.discardMessage(received.message)
		}
		m.backlogBytes.Add(-received.getMemoryBytes())
	}
	c.backlog = nil
	switch {
	case failure != nil:
		c.leaveAfterFailure(failure)
		c.finishHandover(nil)
	case c.hasLeft:
		c.handOverUpdates()
	case client != nil && !c.IsCongested():
		client.HandleDrain() // multiplexer.handleDrain has skipped the channel so far.
	}
}

// locateRoom returns the document's label, and the relay to a node with it unless this node is one.
func (c *channel) locateRoom(grant *auth.Grant, options room.ClientOptions) (label string, foreign *relay, failure *protocol.Error) {
	m := c.multiplexer
	label, failure = m.config.Rooms.ResolveResidency(c.inputCtx, options.DocumentID, grant, options.Residency)
	if failure == nil && m.config.Proxy.IsForeign(label) {
		foreign, failure = m.findRelay(label, options.DocumentID)
	}
	return label, foreign, failure
}

// shouldRetry is true if closing the WebSocket would only interrupt its other documents.
func (c *channel) shouldRetry(failure *protocol.Error) bool {
	return failure.GetRetryable() && failure.Code != protocol.CodeSiteIsolated && c.multiplexer.config.CheckHealth() == nil &&
		c.IsShared() && !c.isBlockingReader.Load() && !c.isClosed() && c.inputCtx.Err() == nil
}

// deferInput keeps received if the channel has not joined its room. If the backlog is full, it waits for that instead.
func (c *channel) deferInput(received input) (isDeferred bool) {
	m := c.multiplexer
	c.inputMutex.Lock()
	isJoining := !c.hasJoined() && !c.hasLeft
	if isDeferred = isJoining && m.backlogBytes.Load()+received.getMemoryBytes() <= maxBacklogBytes; isDeferred {
		m.backlogBytes.Add(received.getMemoryBytes())
		received.payload = bytes.Clone(received.payload)
		c.backlog = append(c.backlog, received)
	}
	c.inputMutex.Unlock()
	if isJoining && !isDeferred {
		c.isBlockingReader.Store(true)
		<-c.joinEnded
	}
	return isDeferred
}

func (i *input) getMemoryBytes() int64 { return int64(len(i.payload) + capacity.OperationBytes) }
