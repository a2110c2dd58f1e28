package socket

import (
	"bufio"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/gobwas/ws"

	"github.com/bivane/fabric/client/protocol"
)

const (
	// congestedBytes is the queue size above which Send returns false.
	congestedBytes = 2 << 20
	// maxQueuedBytes bounds what senders add to a congested queue: one page for each session, and
	// what cannot be paused. A connection that exceeds it is closed.
	maxQueuedBytes  = 512 << 20
	writeChunkBytes = 64 << 10
)

// LargeOutputBytes exceeds every page without a snapshot. Each reader of a larger one may hold its own
// copy, so those count toward a limit for the node.
const LargeOutputBytes = 2 * protocol.MaxMessageBytes

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeChunkBytes) }}

// priority says when a message is written.
type priority int

const (
	// priorityReply is written first at the end of the turn.
	priorityReply priority = iota
	// priorityDelivery is written after the replies, or by the flusher if the turn has many.
	priorityDelivery
	priorityCount
)

// Send queues the concatenation of parts, at least one, as a binary message. Parts above 1 KiB are
// not copied and must not change afterwards.
//
// It returns false if the connection is congested or closed. The message is queued despite
// congestion, but the caller should pause until Options.OnDrain.
func (c *Conn) Send(parts ...[]byte) bool { return c.sendMessage(priorityReply, parts) }

// SendDelivery is Send for a message that many connections may receive. If they do, it can wait a few
// milliseconds and share a write with later ones. The messages of one connection stay in order.
func (c *Conn) SendDelivery(parts ...[]byte) bool { return c.sendMessage(priorityDelivery, parts) }

func (c *Conn) sendMessage(priority priority, parts [][]byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.enqueueFrame(ws.OpBinary, parts) {
		return false
	}
	if !c.isScheduled[priority] {
		c.isScheduled[priority] = c.hub.turn.scheduleFlush(c, priority)
		if !c.isScheduled[priority] {
			c.startWriter()
		}
	}
	return c.drained == nil
}

// flushScheduled writes a short queue on the calling goroutine, and leaves any other to the writer.
func (c *Conn) flushScheduled(priority priority) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isScheduled[priority] = false
	pending := c.queue
	if c.writing || pending == nil || pending.size > writeChunkBytes {
		c.startWriter()
		return
	}
	c.queue, c.writing = nil, true
	c.mutex.Unlock()
	writtenBytes := pending.size
	if err := c.writeQueue(pending, c.stream); err != nil {
		go c.closeSocket()
	}
	c.mutex.Lock()
	c.releaseQueuedBytes(writtenBytes)
	// Other goroutines may have queued messages during the write.
	hasUnscheduled := c.queue != nil && (c.closing || c.isScheduled == [priorityCount]bool{})
	c.writing = hasUnscheduled || c.output.hasBacklog()
	if c.writing {
		go c.runWriter()
	}
}

// FlushUnlessBlocked writes at once a message that tells the client that the node works. While the event
// loop hangs, the silence makes a client look for another node, and stay if it finds none. Closing the
// connection instead would make the clients of overloaded nodes reconnect repeatedly.
func (c *Conn) FlushUnlessBlocked() {
	if !c.hub.turn.IsBlocked() {
		c.flushScheduled(priorityReply)
	}
}

func (c *Conn) sendControlFrame(opCode ws.OpCode, payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.enqueueFrame(opCode, [][]byte{payload}) {
		c.closing = opCode == ws.OpClose
		c.startWriter()
	}
}

// enqueueFrame returns false if the connection is closing. The caller holds c.mutex.
func (c *Conn) enqueueFrame(opCode ws.OpCode, parts [][]byte) bool {
	if c.closing {
		return false
	}
	if c.queuedBytes > maxQueuedBytes {
		// The queue is written first, or a client with many large documents would never receive one.
		c.addToQueue(ws.OpClose, [][]byte{ws.NewCloseFrameBody(CloseTryAgainLater, protocol.CodeOverloaded)})
		c.closing = true
		c.startWriter()
		c.cancel()
		return false
	}
	if c.exceedsHubLimit(parts) {
		c.closing = true
		c.hub.slowConsumerCount.Add(1)
		go c.closeSocket()
		return false
	}
	c.addToQueue(opCode, parts)
	return true
}

func (c *Conn) addToQueue(opCode ws.OpCode, parts [][]byte) {
	if c.queue == nil {
		c.queue = queuePool.Get().(*queue)
	}
	c.addQueuedBytes(c.queue.addMessage(opCode, parts))
	if c.queuedBytes > congestedBytes && c.drained == nil {
		c.drained = make(chan struct{})
	}
}

// exceedsHubLimit always admits an ordinary message to a connection that is not congested.
func (c *Conn) exceedsHubLimit(parts [][]byte) bool {
	isLarge := slices.ContainsFunc(parts, func(part []byte) bool { return len(part) > LargeOutputBytes })
	return (isLarge || c.drained != nil) && c.hub.queuedBytes.Load() > hubQueueBytes
}

func (c *Conn) addQueuedBytes(size int) {
	c.queuedBytes += size
	c.hub.queuedBytes.Add(int64(size))
}

func (c *Conn) startWriter() {
	if !c.writing && c.queue != nil {
		c.writing = true
		go c.runWriter()
	}
}

// runWriter writes until the backlog and the queue are empty. After a failure it still runs, to release
// the queue.
func (c *Conn) runWriter() {
	c.terminateOnError(c.output.drainBacklog(c.hub.limits.WriteTimeout))
	for pending := c.takeQueue(0); pending != nil; {
		writtenBytes := pending.size
		isLast := pending.segments[len(pending.segments)-1].opCode == ws.OpClose
		err := c.writeQueue(pending, (*blockingWriter)(c))
		c.terminateOnError(err)
		if err == nil && isLast {
			c.lingerAndClose()
		}
		pending = c.takeQueue(writtenBytes)
	}
}

func (c *Conn) terminateOnError(err error) {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.hub.slowConsumerCount.Add(1)
	}
	if err != nil {
		c.closeSocket()
	}
}

// writeQueue writes pending to destination and recycles it.
func (c *Conn) writeQueue(pending *queue, destination io.Writer) error {
	output := writerPool.Get().(*bufio.Writer)
	output.Reset(destination)
	err := pending.writeFrames(output, &c.options)
	output.Reset(nil)
	writerPool.Put(output)
	pending.recycle()
	return err
}

// takeQueue returns the next queue to write. After nil the writer must exit.
func (c *Conn) takeQueue(writtenBytes int) *queue {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseQueuedBytes(writtenBytes)
	pending := c.queue
	c.queue, c.writing = nil, pending != nil
	return pending
}

func (c *Conn) releaseQueuedBytes(writtenBytes int) {
	c.addQueuedBytes(-writtenBytes)
	if c.drained != nil && c.queuedBytes <= congestedBytes/2 {
		close(c.drained)
		c.drained = nil
		if c.options.OnDrain != nil && !c.closing {
			go c.options.OnDrain()
		}
	}
}

// blockingWriter keeps the backlog to one chunk.
type blockingWriter Conn

func (w *blockingWriter) Write(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		if _, err := w.stream.Write(chunk); err != nil {
			return total, err
		}
		if err := w.output.drainBacklog(w.hub.limits.WriteTimeout); err != nil {
			return total, err
		}
		total += len(chunk)
	}
	return total, nil
}
