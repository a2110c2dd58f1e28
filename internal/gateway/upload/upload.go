// Package upload reads large inputs into memory under a budget that a node's clients share.
package upload

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/internal/serving/service"
)

// ChunkBytes is the size up to which an input needs no budget, and so never waits for another client.
const ChunkBytes = 64 << 10

// progressBytes must arrive in each service.RequestTimeout, so that a stalled sender cannot hold
// its share of the budget.
const progressBytes = 16 << 10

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
// An input reserves its whole size in one step, after its first chunk. So no input waits while it
// holds a part of the budget, and a declared size alone reserves nothing.
func (b *Budget) ReadAll(ctx context.Context, source Source, limit int) (data []byte, reserved int64, err error) {
	if source.Size > int64(limit) {
		return nil, 0, ErrTooLarge
	}
	end := int(source.Size)
	if source.Size < 0 {
		end = limit + 1
	}
	for len(data) < end {
		if len(data) == ChunkBytes {
			if reserved, err = b.reserveBytes(ctx, int64(min(end, limit))); err != nil {
				return nil, 0, err
			}
			data = slices.Grow(data, max(0, int(source.Size)-len(data)))
		}
		// Test recorders and closed connections have no deadlines; the read reports the latter.
		_ = source.SetReadDeadline(time.Now().Add(service.RequestTimeout))
		data, err = appendFrom(source.Reader, data, min(progressBytes, end-len(data)))
		if errors.Is(err, io.EOF) && source.Size < 0 {
			break
		} else if errors.Is(err, io.EOF) {
			return nil, reserved, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, reserved, err
		}
	}
	if len(data) > limit {
		return nil, reserved, ErrTooLarge
	}
	return data, reserved, nil
}

// appendFrom appends count bytes. Unlike io.ReadFull, it keeps the end of a complete input (io.EOF)
// distinct from a truncated one (io.ErrUnexpectedEOF from reader).
func appendFrom(reader io.Reader, data []byte, count int) ([]byte, error) {
	end := len(data) + count
	data = slices.Grow(data, count)
	for len(data) < end {
		readCount, err := reader.Read(data[len(data):end])
		data = data[:len(data)+readCount]
		if err != nil && (len(data) < end || !errors.Is(err, io.EOF)) {
			return data, err
		}
	}
	return data, nil
}

func (b *Budget) reserveBytes(ctx context.Context, size int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, service.RequestTimeout)
	defer cancel()
	if b.available.Acquire(ctx, size) != nil {
		return 0, ErrOverloaded
	}
	return size, nil
}

// Release returns the bytes that ReadAll reserved.
func (b *Budget) Release(reserved int64) {
	if reserved > 0 {
		b.available.Release(reserved)
	}
}
