package cache

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	chunkBytes = 64 << 10
	// windowBytes bounds the chunks that a peer has not answered. It allows 400 Mbit/s at an RTT of 165 ms.
	windowBytes = 8 << 20
	// slowChunkDelay is the time in transit from which a chunk can make the response behind it miss its deadline.
	slowChunkDelay = timeouts.RequestDeadline / 2
	// The first activeStreamCount streams to a peer take turns. With more, each would finish later, and the
	// peer would hold the incomplete content of all.
	activeStreamCount = 8
	// keepaliveInterval is the time between the keepalives of a stream that waits for its own node's transfer.
	keepaliveInterval = time.Second
	// chunkTimeout is never reached on a link that makes progress. A link that does not fails its calls itself.
	chunkTimeout = 10 * time.Minute
)

// stream sends the content for one read of another node, as far as it is cached or arrives.
type stream struct {
	document       *document
	recipient      *link.Peer
	transferID, id uint64
	// tier is that of this node, and says where it may get missing content.
	tier      wire.Tier
	remaining span
	sentBytes int
	nextIndex uint32
	// isActive is set from the stream's first turn with a chunk.
	isActive bool
	// keepaliveTimer is pending while the stream waits for content.
	keepaliveTimer *host.Timer
	// pins keeps a snapshot that is partly sent, even if a newer one replaces it.
	pins       pins
	failure    *wire.Error
	isFinished bool
}

// channel is the flow of chunks between this node and one peer.
type channel struct {
	peer *link.Peer
	// streams are those that have something to send.
	streams         []*stream
	unansweredBytes int
	// limitBytes bounds unansweredBytes. It is at most windowBytes.
	limitBytes         int
	sender             task
	isAwaitingCapacity bool
	// receivedAt is the time of the last chunk with content from peer.
	receivedAt time.Duration
}

func (c *Cache) getChannel(peer *link.Peer) *channel {
	found := c.channels[peer]
	if found == nil {
		found = &channel{peer: peer, limitBytes: windowBytes}
		found.sender, c.channels[peer] = task{group: &c.tasks, step: found.sendChunk}, found
	}
	return found
}

// hasBacklog reports whether new content would wait behind other content.
func (c *channel) hasBacklog() bool {
	return len(c.streams) > 0 || c.unansweredBytes > 0 || c.peer.GetQueue(admission.Read).IsFull(chunkBytes)
}

func (c *channel) scheduleSend() {
	if !c.isAwaitingCapacity && len(c.streams) > 0 && c.unansweredBytes < c.limitBytes {
		c.sender.schedule()
	}
}

// recordAnswer restarts the window from one chunk after a slow refusal. The reader has then given up on a response
// that waited behind chunks, and the response to its retry would otherwise wait behind those of the abandoned stream, for ever.
func (c *channel) recordAnswer(sizeBytes int, elapsed time.Duration, isAccepted bool) {
	c.unansweredBytes -= sizeBytes
	if isAccepted {
		c.limitBytes = min(c.limitBytes+sizeBytes, windowBytes)
	} else if elapsed >= slowChunkDelay {
		c.limitBytes = chunkBytes
	}
}

func (c *channel) sendChunk() {
	if queue := c.peer.GetQueue(admission.Read); queue.IsFull(chunkBytes) {
		c.isAwaitingCapacity = true
		queue.AwaitCapacity(chunkBytes, func() {
			c.isAwaitingCapacity = false
			c.sendChunk()
		})
		return
	}
	next := c.streams[0]
	c.streams = slices.Delete(c.streams, 0, 1)
	if !next.isFinished {
		next.sendChunk(c)
	}
	c.scheduleSend()
}

func (d *document) newStream(recipient *link.Peer, read *wire.Read, response *wire.Response, tier wire.Tier) *stream {
	return &stream{document: d, recipient: recipient, transferID: read.TransferId, tier: tier, remaining: getServedSpan(read, response)}
}

func (s *stream) start() (streamID uint64) {
	s.id = s.document.acquire().cache.allocateID()
	s.document.streamCount++
	s.keepaliveTimer = s.document.cache.env.Clock.NewTimer(func() {
		s.keepaliveTimer.Reset(keepaliveInterval)
		s.sendKeepalive()
	})
	if s.document.cache.getChannel(s.recipient).hasBacklog() {
		s.sendKeepalive()
	}
	s.enqueue(nil)
	return s.id
}

// sendKeepalive sends an empty chunk, which overtakes the content of other streams. It tells the recipient that
// the stream is waiting, and its refusal removes the stream before that uses the link.
func (s *stream) sendKeepalive() {
	s.callRecipient(s.document.cache.getChannel(s.recipient), &wire.ContentChunk{})
}

// enqueue gives the stream a turn, in which it sends a chunk or waits for content.
func (s *stream) enqueue(failure *wire.Error) {
	if s.isFinished {
		return
	}
	s.keepaliveTimer.Stop()
	s.failure = failure
	s.pins.replaceAll(s.document.findSegment(s.remaining.Position))
	c := s.document.cache.getChannel(s.recipient)
	index := len(c.streams)
	if s.isActive {
		index = min(index, activeStreamCount-1)
	}
	c.streams = slices.Insert(c.streams, index, s)
	c.scheduleSend()
}

func (s *stream) sendChunk(c *channel) {
	if s.failure == nil && !s.document.isCached(s.remaining.Position) {
		s.keepaliveTimer.Reset(keepaliveInterval)
		s.document.awaitContent(s.remaining, s.tier, waiter{s.enqueue, func() bool { return !s.isFinished }})
		return
	}
	chunk := &wire.ContentChunk{}
	chunk.Page, chunk.Fragment = s.takeChunk(chunkBytes)
	chunk.IsLast = s.failure != nil || s.remaining.isEmpty() || s.sentBytes >= readAheadBytes && s.remaining.Offset == 0
	if s.failure != errMissing {
		chunk.Error = s.failure
	}
	s.isActive = true
	s.callRecipient(c, chunk)
	if chunk.IsLast {
		s.finish()
	}
	s.enqueue(nil)
}

// callRecipient sends chunk with the next index, and ends the stream unless the recipient accepts it.
func (s *stream) callRecipient(c *channel, chunk *wire.ContentChunk) {
	chunk.Index = s.nextIndex
	s.nextIndex++
	clock := s.document.cache.env.Clock
	// The recipient delays its answer to a keepalive, which is therefore outside the window.
	sizeBytes, sentAt, usesWindow := chunk.SizeVT(), clock.Now(), !isKeepalive(chunk)
	if usesWindow {
		c.unansweredBytes += sizeBytes
	}
	c.peer.Call(s.newMessage(chunk), chunkTimeout, func(reply *wire.Message, err error) {
		isAccepted := wire.CheckOutcome(reply, err) == nil
		if usesWindow {
			c.recordAnswer(sizeBytes, clock.Now()-sentAt, isAccepted)
		}
		if err != nil {
			// The recipient may learn of the stream only after the link has reported the loss to it.
			c.peer.Send(s.newMessage(&wire.ContentChunk{IsAborted: true}))
		}
		if !isAccepted {
			s.finish()
		}
		c.scheduleSend()
	})
}

// newMessage sets no key, which would keep the document's edits behind the chunk.
func (s *stream) newMessage(chunk *wire.ContentChunk) *wire.Message {
	chunk.TransferId, chunk.StreamId = s.transferID, s.id
	return &wire.Message{Body: &wire.Message_ContentChunk{ContentChunk: chunk}}
}

func (s *stream) finish() {
	if !s.isFinished {
		s.isFinished = true
		s.keepaliveTimer.Stop()
		s.pins.replaceAll(nil)
		s.document.streamCount--
		s.document.release()
	}
}

// takeChunk returns the next cached content, which may be none, and advances the stream.
func (s *stream) takeChunk(maxBytes int) (*wire.Page, *wire.Fragment) {
	page, fragment := s.document.readChunk(s.remaining, maxBytes)
	if hasContent(page) {
		s.remaining.Position = s.remaining.skipContent(page, fragment)
		s.sentBytes += getMemoryBytes(page)
	}
	return page, fragment
}

// readChunk returns at most about maxBytes from the start of needed.
func (d *document) readChunk(needed span, maxBytes int) (*wire.Page, *wire.Fragment) {
	page := &wire.Page{HistoryId: needed.HistoryID, SnapshotIndex: needed.SnapshotIndex}
	for !needed.isEmpty() && d.isCached(needed.Position) && maxBytes > 0 {
		s := d.findSegment(needed.Position)
		s.markUsed()
		data, edits := s.getData(needed.Position), s.listEdits(needed)
		if needed.Offset > 0 || s.missingBytes > 0 || len(data) > maxBytes {
			if hasContent(page) {
				break
			}
			if piece := data[needed.Offset:min(len(data), needed.Offset+maxBytes)]; s.snapshot != nil {
				page.Snapshot = &wire.Snapshot{Seq: needed.Seq, Data: piece}
			} else {
				page.Edits = []*wire.Edit{edits[0].CopyWithData(piece)}
			}
			return page, &wire.Fragment{Offset: uint64(needed.Offset), TotalBytes: uint64(len(data) + s.missingBytes)}
		}
		if s.snapshot != nil {
			page.Snapshot, maxBytes = s.snapshot, maxBytes-len(data)
		}
		editCount := 0
		for ; editCount < len(edits) && len(edits[editCount].Data) <= maxBytes; editCount++ {
			maxBytes -= edits[editCount].SizeVT()
		}
		page.Edits, needed.Position = append(page.Edits, edits[:editCount]...), needed.skipEdits(editCount)
	}
	return page, nil
}
