package socket

import (
	"bufio"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/bivane/fabric/internal/host/admission"
	"github.com/gobwas/ws"
)

const (
	// maxInlineBytes is the largest queue that is written without a writer, and that needs no grant of CPU time.
	maxInlineBytes = 64 << 10
	// writeBufferBytes is small, because the writer of each slow client holds a buffer.
	writeBufferBytes = 16 << 10
	// maxUnsentBytes bounds the kernel's queue after a SendAndWait. It would otherwise grow to megabytes, where nothing can overtake.
	maxUnsentBytes = 128 << 10
)

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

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

// Tail is the end of a message, which is read while the message is written.
type Tail struct {
	// Reader may block, which delays the later messages. Its failure closes the connection.
	Reader    io.Reader
	SizeBytes int
	// MemoryBytes is what Reader holds. It must exceed 64 KiB, so that the event loop never calls Reader.
	MemoryBytes int
}

// SendWithTail is Send for the concatenation of parts and tail. The connection is congested until that is written.
func (c *Conn) SendWithTail(parts [][]byte, tail Tail) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.enqueueFrame(ws.OpBinary, parts) {
		return
	}
	q := c.queue
	q.segments[len(q.segments)-1].tailBytes = int32(tail.SizeBytes)
	q.tails, q.size = append(q.tails, tail.Reader), q.size+tail.MemoryBytes
	c.addQueuedBytes(tail.MemoryBytes, 0)
	c.markCongested()
	c.startWriter()
}

// SendAndWait is Send for parts whose memory the caller holds, and returns when they are written. A download that uses it for each
// piece delays other messages by one piece and maxUnsentBytes. It returns false if the connection is closing.
func (c *Conn) SendAndWait(parts ...[]byte) bool {
	c.limitUnsentOnce.Do(func() { _ = readSocket(c.output.Stream, limitUnsentBytes) }) // A failure only delays other messages.
	c.mutex.Lock()
	if c.closing {
		c.mutex.Unlock()
		return false
	}
	written := c.addHeldMessage(parts)
	c.startWriter()
	c.mutex.Unlock()
	<-written
	return true
}

func (c *Conn) sendMessage(priority priority, parts [][]byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.enqueueFrame(ws.OpBinary, parts) {
		return false
	}
	c.scheduleFlush(priority)
	return c.drained == nil
}

func (c *Conn) scheduleFlush(priority priority) {
	if !c.isScheduled[priority] {
		c.isScheduled[priority] = c.hub.turn.scheduleFlush(c, priority)
		if !c.isScheduled[priority] {
			c.startWriter()
		}
	}
}

// flushScheduled writes a short queue on the calling goroutine, and leaves any other to the writer.
func (c *Conn) flushScheduled(priority priority) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isScheduled[priority] = false
	pending := c.queue
	if c.writing || pending == nil || pending.size > maxInlineBytes {
		c.startWriter()
		return
	}
	c.queue, c.writing = nil, true
	c.mutex.Unlock()
	if err := c.writeQueue(pending, c.stream); err != nil {
		go c.handleWriteResult(err)
	}
	c.mutex.Lock()
	c.releaseQueue(pending)
	// Other goroutines may have queued messages during the write.
	hasUnscheduled := c.queue != nil && (c.closing || c.isScheduled == [priorityCount]bool{})
	c.writing = hasUnscheduled || c.output.hasBacklog()
	if c.writing {
		go c.runWriter()
	}
}

// Enqueue is Send for a message that waits for the next one, or for FlushUnlessHung.
func (c *Conn) Enqueue(message []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.enqueueFrame(ws.OpBinary, [][]byte{message})
}

// FlushUnlessHung writes at once a message that tells the client that the node works. While the event
// loop hangs, the silence makes a client look for another node, and stay if it finds none. Closing the
// connection instead would make the clients of overloaded nodes reconnect repeatedly.
func (c *Conn) FlushUnlessHung() {
	if !c.hub.gate.IsHung() {
		c.flushScheduled(priorityReply)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scheduleFlush(priorityReply)
}

func (c *Conn) sendControlFrame(opCode ws.OpCode, payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.enqueueFrame(opCode, [][]byte{payload}) {
		c.closing = opCode == ws.OpClose
		c.startWriter()
	}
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
	c.handleWriteResult(c.output.drainBacklog(c.hub.limits.WriteTimeout))
	for pending := c.takeQueue(nil); pending != nil; {
		isLast := pending.segments[len(pending.segments)-1].opCode == ws.OpClose
		err := c.writeBlocking(pending)
		c.handleWriteResult(err)
		if err == nil && isLast {
			c.endOutputOnce.Do(c.endOutput)
		}
		pending = c.takeQueue(pending)
	}
}

func (c *Conn) handleWriteResult(err error) {
	if errors.Is(err, os.ErrDeadlineExceeded) && !c.isOutputAbandoned.Load() {
		c.hub.slowConsumerCount.Add(1)
	}
	if err != nil {
		c.abandonOutput()
	}
}

func (c *Conn) writeQueue(pending *queue, destination io.Writer) error {
	output := writerPool.Get().(*bufio.Writer)
	output.Reset(destination)
	err := pending.writeFrames(output, &c.options)
	output.Reset(nil)
	writerPool.Put(output)
	return err
}

// takeQueue returns the queue to write after written, which may be nil. After nil the writer must exit.
func (c *Conn) takeQueue(written *queue) *queue {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if written != nil {
		c.releaseQueue(written)
	}
	pending := c.queue
	c.queue, c.writing = nil, pending != nil
	return pending
}

func (c *Conn) writeBlocking(pending *queue) error {
	if pending.size <= maxInlineBytes {
		return c.writeQueue(pending, (*blockingWriter)(c))
	}
	return c.writeQueue(pending, c.hub.gate.NewWorker(admission.Read).WrapWriter((*blockingWriter)(c)))
}

// blockingWriter keeps the backlog to one TLS record.
type blockingWriter Conn

func (w *blockingWriter) Write(data []byte) (total int, err error) {
	if w.stream == w.output {
		return w.output.writeUnlessStalled(data, w.hub.limits.WriteTimeout)
	}
	for chunk := range slices.Chunk(data, writeBufferBytes) {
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
