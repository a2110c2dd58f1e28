package yjs

import (
	"slices"

	"github.com/bivane/fabric/internal/format/allocation"
)

const (
	// Long work calls Document.Yield after each step of this many bytes or blocks.
	stepBytes      = 64 << 10
	stepBlockCount = 128
	// minReferencedBytes is the size from which a rope refers to data instead of copying it.
	minReferencedBytes = 512
)

// yielder is a Document.Yield, and may be nil.
type yielder func()

func (y yielder) endStep() {
	if y != nil {
		y()
	}
}

// countBlock follows the work on the block with index.
func (y yielder) countBlock(index int) {
	if (index+1)%stepBlockCount == 0 {
		y.endStep()
	}
}

// rope is an encoding in progress: the concatenation of parts and tail. A slice that grows by append would
// copy a large document a dozen times, in calls that the Go scheduler cannot interrupt.
type rope struct {
	parts     [][]byte
	partBytes int
	// tail may be extended directly by a few bytes.
	tail []byte
}

func (r *rope) getLength() int { return r.partBytes + len(r.tail) }

// appendData requires that data does not change afterwards.
func (r *rope) appendData(data []byte) {
	if len(data) < minReferencedBytes {
		r.copyData(data)
		return
	}
	r.sealTail()
	r.parts, r.partBytes = append(r.parts, data), r.partBytes+len(data)
}

func (r *rope) copyData(data []byte) {
	if r.tail = append(r.tail, data...); len(r.tail) >= stepBytes {
		r.sealTail()
	}
}

func (r *rope) sealTail() {
	if len(r.tail) > 0 {
		r.parts, r.partBytes, r.tail = append(r.parts, r.tail), r.partBytes+len(r.tail), r.tail[len(r.tail):]
	}
}

// takeRope appends source and empties it.
func (r *rope) takeRope(source *rope) {
	for _, part := range source.parts {
		r.appendData(part)
	}
	r.copyData(source.tail)
	*source = rope{parts: source.parts[:0], tail: source.tail[:0]}
}

func (r *rope) joinParts(yield yielder) []byte {
	if len(r.parts) == 0 {
		return r.tail
	}
	joined := allocation.MakeSlice[byte](r.getLength())
	for _, part := range append(r.parts, r.tail) {
		for chunk := range slices.Chunk(part, stepBytes) {
			if joined = append(joined, chunk...); len(joined)%stepBytes < len(chunk) {
				yield.endStep()
			}
		}
	}
	return joined
}
