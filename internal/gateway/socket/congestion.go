package socket

import (
	"github.com/gobwas/ws"

	"github.com/bivane/fabric/client/protocol"
)

const (
	// congestedBytes is the queue size above which Send returns false. It does so sooner if the node's
	// memory budget has no room.
	congestedBytes = 2 << 20
	// maxQueuedBytes bounds what senders add to a congested queue: one page for each session, and
	// what cannot be paused. A connection that exceeds it is closed.
	maxQueuedBytes = 512 << 20
	// reservationBytes is the unit in which a queue reserves memory, so an ordinary message reserves none.
	reservationBytes = 4 << 10
)

// enqueueFrame returns false if the connection is closing. Like the other functions here, it requires c.mutex.
func (c *Conn) enqueueFrame(opCode ws.OpCode, parts [][]byte) bool {
	if c.closing {
		return false
	}
	if c.queuedBytes > maxQueuedBytes {
		// The queue is written first, or a client with many large documents would never receive one.
		c.addToQueue(ws.OpClose, [][]byte{ws.NewCloseFrameBody(CloseTryAgainLater, protocol.CodeOverloaded)})
		c.closing = true
		c.startWriter()
		if c.options.DrainsInput {
			c.EndInput()
		} else {
			c.cancel()
		}
		return false
	}
	isSlowConsumer := c.queuedBytes > congestedBytes
	hadRoom := c.addToQueue(opCode, parts)
	if !hadRoom && isSlowConsumer {
		c.closing = true
		c.hub.slowConsumerCount.Add(1)
		go c.abandonOutput()
		return false
	}
	if !hadRoom || c.queuedBytes > congestedBytes {
		c.markCongested()
	}
	return true
}

func (c *Conn) markCongested() {
	if c.drained == nil {
		c.drained, c.drainedBytes = make(chan struct{}), min(c.queuedBytes, congestedBytes)/2
	}
}

// addToQueue reports whether the memory budget had room for the message.
func (c *Conn) addToQueue(opCode ws.OpCode, parts [][]byte) (hadRoom bool) {
	if c.queue == nil {
		c.queue = queuePool.Get().(*queue)
	}
	q := c.queue
	size, sharedBytes, sharedCount := q.size, q.sharedBytes, len(q.shared)
	q.addMessage(opCode, parts)
	hadRoom = c.addQueuedBytes(q.size-size, q.sharedBytes-sharedBytes)
	return (len(q.shared) == sharedCount || c.hub.gate.HoldBuffers(q.shared[sharedCount:]...)) && hadRoom
}

// addHeldMessage queues a binary message without a reservation, and returns a channel that is closed after its write.
func (c *Conn) addHeldMessage(parts [][]byte) <-chan struct{} {
	if c.queue == nil {
		c.queue = queuePool.Get().(*queue)
	}
	q, sizeBytes := c.queue, 0
	for _, part := range parts {
		q.segments, sizeBytes = append(q.segments, segment{data: part}), sizeBytes+len(part)
	}
	q.segments[len(q.segments)-1].opCode = ws.OpBinary
	q.size, q.sharedBytes = q.size+sizeBytes, q.sharedBytes+sizeBytes
	c.addQueuedBytes(sizeBytes, sizeBytes)
	if q.released == nil {
		q.released = make(chan struct{})
	}
	return q.released
}

// releaseQueue recycles a queue that has been written.
func (c *Conn) releaseQueue(written *queue) {
	c.addQueuedBytes(-written.size, -written.sharedBytes)
	if len(written.shared) > 0 {
		c.hub.gate.ReleaseBuffers(written.shared...)
	}
	if written.released != nil {
		close(written.released)
	}
	written.recycle()
	if c.drained != nil && c.queuedBytes <= c.drainedBytes {
		close(c.drained)
		c.drained = nil
		if c.options.OnDrain != nil && !c.closing {
			go c.options.OnDrain()
		}
	}
}

// addQueuedBytes counts sizeBytes, which include sharedBytes. Both are negative for written bytes.
func (c *Conn) addQueuedBytes(sizeBytes, sharedBytes int) (hadRoom bool) {
	previousUnits := c.unsharedBytes / reservationBytes
	c.queuedBytes += sizeBytes
	c.unsharedBytes += sizeBytes - sharedBytes
	c.hub.queuedBytes.Add(int64(sizeBytes))
	addedBytes := (c.unsharedBytes/reservationBytes - previousUnits) * reservationBytes
	if addedBytes < 0 {
		c.hub.gate.ReleaseOutput(-addedBytes)
	}
	return addedBytes <= 0 || c.hub.gate.ReserveOutput(addedBytes)
}
