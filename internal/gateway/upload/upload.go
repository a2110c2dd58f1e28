// Package upload reads large inputs into memory under a budget that a node's clients share.
package upload

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/serving/service"
)

// ChunkBytes is the size up to which an input needs no budget, and so never waits for another client.
const ChunkBytes = 64 << 10

// firstReservationBytes holds any edit, so only a snapshot or a Yjs change reserves in several steps.
const firstReservationBytes = protocol.MaxMessageBytes

// Errors of Budget.ReadAll, beside those of its source.
var (
	ErrTooLarge   = errors.New("the input exceeds its size limit")
	ErrOverloaded = errors.New("the memory for large inputs is in use")
)

// Source is one input.
type Source struct {
	Reader io.Reader
	// Size is the exact length, or -1 if the input ends at io.EOF.
	Size            int64
	SetReadDeadline func(time.Time) error
}

// Budget bounds the memory of the large inputs that are in progress.
type Budget struct {
	available *semaphore.Weighted
}

// NewBudget returns a budget of capacity bytes, which is at least the largest limit given to ReadAll.
func NewBudget(capacity int64) *Budget {
	return &Budget{available: semaphore.NewWeighted(capacity)}
}

// ReadAll reads source, which may have up to limit bytes. The caller passes reserved to Release
// when it no longer needs data, also after an error.
//
// Any byte that arrives within service.RequestTimeout is progress. An input reserves nothing before
// its first chunk has arrived, and then firstReservationBytes or twice what it has sent. So a slow
// sender holds little of the budget, and an edit never waits while it holds a part of it.
func (b *Budget) ReadAll(ctx context.Context, source Source, limit int) (data []byte, reserved int64, err error) {
	if source.Size > int64(limit) {
		return nil, 0, ErrTooLarge
	}
	end := int(source.Size)
	if source.Size < 0 {
		end = limit + 1
	}
	data, err = source.readUpTo(nil, min(end, ChunkBytes))
	for err == nil && len(data) < end {
		nextEnd := min(end, max(2*len(data), firstReservationBytes))
		added := int64(min(nextEnd, limit)) - reserved
		if err = b.reserveBytes(ctx, added); err == nil {
			reserved += added
			data, err = source.readUpTo(data, nextEnd)
		}
	}
	switch {
	case len(data) > limit:
		return nil, reserved, ErrTooLarge
	case err == nil, errors.Is(err, io.EOF) && source.Size < 0:
		return data, reserved, nil
	case errors.Is(err, io.EOF):
		return nil, reserved, io.ErrUnexpectedEOF
	}
	return nil, reserved, err
}

// readUpTo extends data to end bytes. Unlike io.ReadFull, it keeps the end of a complete input (io.EOF)
// distinct from a truncated one (io.ErrUnexpectedEOF from the reader).
func (s Source) readUpTo(data []byte, end int) ([]byte, error) {
	const minReadBytes = 4 << 10
	if s.Size >= 0 {
		data = slices.Grow(data, end-len(data))
	}
	for len(data) < end {
		data = slices.Grow(data, min(minReadBytes, end-len(data)))
		// Test recorders and closed connections have no deadlines; the read reports the latter.
		_ = s.SetReadDeadline(time.Now().Add(service.RequestTimeout))
		readCount, err := s.Reader.Read(data[len(data):min(cap(data), end)])
		data = data[:len(data)+readCount]
		if err != nil && (len(data) < end || !errors.Is(err, io.EOF)) {
			return data, err
		}
	}
	return data, nil
}

func (b *Budget) reserveBytes(ctx context.Context, size int64) error {
	ctx, cancel := context.WithTimeout(ctx, service.RequestTimeout)
	defer cancel()
	if b.available.Acquire(ctx, size) != nil {
		return ErrOverloaded
	}
	return nil
}

// Release returns the bytes that ReadAll reserved.
func (b *Budget) Release(reserved int64) {
	if reserved > 0 {
		b.available.Release(reserved)
	}
}
