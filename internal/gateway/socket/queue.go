package socket

import (
	"bufio"
	"cmp"
	"io"
	"sync"

	"github.com/gobwas/ws"
)

const (
	// MaxCopiedBytes is the largest part that Send copies.
	MaxCopiedBytes = 1 << 10
	// minSharedBytes is the size from which a part counts once toward the memory budget, however many queues hold it.
	minSharedBytes = 8 << 10
	// segmentOverheadBytes is the memory of a segment apart from its data.
	segmentOverheadBytes = 32
	// maxCoalescedBytes bounds a WebSocket message with several Sends, of which a client sees none before its end.
	maxCoalescedBytes = 256 << 10
	maxPooledBytes    = 256 << 10
)

var queuePool = sync.Pool{New: func() any { return new(queue) }}

// queue holds unwritten messages. Queues are pooled, so an idle connection has no write buffer.
type queue struct {
	segments []segment
	// arena holds the data of copied segments.
	arena []byte
	// size is the memory that the queue keeps alive.
	size int
	// shared holds the parts of at least minSharedBytes, which have sharedBytes together.
	shared      [][]byte
	sharedBytes int
	// tails has the reader of each segment with tailBytes that is not written yet.
	tails []io.Reader
	// released, unless it is nil, is closed when the queue is released.
	released chan struct{}
	// header is scratch space for writeFrames.
	header [ws.MaxHeaderSize]byte
}

// segment is one part of a message.
type segment struct {
	data []byte
	// opCode is set on the last segment of a message, and is ws.OpContinuation on the others.
	opCode ws.OpCode
	// tailBytes follow data, and come from queue.tails.
	tailBytes int32
}

func (s segment) getSize() int64 { return int64(len(s.data)) + int64(s.tailBytes) }

// addMessage adds the concatenation of parts, at least one.
func (q *queue) addMessage(opCode ws.OpCode, parts [][]byte) {
	for _, part := range parts {
		if len(part) <= MaxCopiedBytes {
			q.arena = append(q.arena, part...)
			part = q.arena[len(q.arena)-len(part):]
		} else if len(part) >= minSharedBytes {
			q.shared, q.sharedBytes = append(q.shared, part), q.sharedBytes+len(part)
		}
		q.segments = append(q.segments, segment{data: part})
		q.size += len(part) + segmentOverheadBytes
	}
	q.segments[len(q.segments)-1].opCode = opCode
}

func (q *queue) writeFrames(output *bufio.Writer, options *Options) error {
	for segments := q.segments; len(segments) > 0; {
		count, header := measureFrame(segments, options.Coalesce)
		if err := q.writeParts(output, header, segments[:count], cmp.Or(int64(options.PartBytes), header.Length)); err != nil {
			return err
		}
		segments = segments[count:]
	}
	return output.Flush()
}

// writeParts consumes segments, and writes them as messages of up to partBytes. A bufio.Writer keeps its
// first error, and Flush returns it.
func (q *queue) writeParts(output *bufio.Writer, header ws.Header, segments []segment, partBytes int64) error {
	for remainingBytes := header.Length; ; {
		header.Length = min(remainingBytes, partBytes)
		_ = ws.WriteHeaderBuffer(output, header, q.header[:])
		for missingBytes := int(header.Length); missingBytes > 0; {
			count := min(missingBytes, len(segments[0].data))
			_, _ = output.Write(segments[0].data[:count])
			missingBytes -= count
			segments[0].data = segments[0].data[count:]
			if count = min(missingBytes, int(segments[0].tailBytes)); count > 0 {
				if err := q.writeTail(output, &segments[0], count); err != nil {
					return err
				}
				missingBytes -= count
			}
			if segments[0].getSize() == 0 {
				segments = segments[1:]
			}
		}
		remainingBytes -= header.Length
		if remainingBytes == 0 {
			return nil
		}
	}
}

// writeTail writes the next sizeBytes of the tail of written.
func (q *queue) writeTail(output *bufio.Writer, written *segment, sizeBytes int) error {
	_, err := io.CopyN(output, q.tails[0], int64(sizeBytes))
	if written.tailBytes -= int32(sizeBytes); written.tailBytes == 0 {
		q.tails[0], q.tails = nil, q.tails[1:]
	}
	return err
}

// measureFrame returns how many segments go in the next frame. A control message has one segment.
func measureFrame(segments []segment, coalesce bool) (count int, header ws.Header) {
	header.Fin = true
	for index, segment := range segments {
		header.Length += segment.getSize()
		count, header.OpCode = index+1, segment.opCode
		takesNextMessage := coalesce && segment.opCode == ws.OpBinary && fitsFrame(segments[count:], maxCoalescedBytes-header.Length)
		if segment.opCode != ws.OpContinuation && !takesNextMessage {
			break
		}
	}
	return count, header
}

// fitsFrame reports whether segments start with a binary message of up to freeBytes.
func fitsFrame(segments []segment, freeBytes int64) bool {
	for _, segment := range segments {
		freeBytes -= segment.getSize()
		if segment.opCode != ws.OpContinuation {
			return segment.opCode == ws.OpBinary && freeBytes >= 0
		}
	}
	return false
}

func (q *queue) recycle() {
	if cap(q.arena)+cap(q.segments)*segmentOverheadBytes <= maxPooledBytes {
		clear(q.segments)
		*q = queue{segments: q.segments[:0], arena: q.arena[:0]}
		queuePool.Put(q)
	}
}
