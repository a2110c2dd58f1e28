// Package upload reads large inputs into memory under the node's memory budget.
package upload

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/allocation"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

// ChunkBytes is the size up to which an input never waits for the budget.
const ChunkBytes = capacity.MaxSmallInputBytes

// minReadBytes is as large as the read buffer of a connection, and is not worth a reservation.
const minReadBytes = 4 << 10

// firstReservationBytes holds any edit, so only a snapshot or a Yjs change reserves in several steps.
const firstReservationBytes = protocol.MaxMessageBytes

// ErrTooLarge reports an input above the limit of ReadAll.
var ErrTooLarge = errors.New("the input exceeds its size limit")

// Source is one input.
type Source struct {
	Reader io.Reader
	// Size is the exact length, or -1 if the input ends at io.EOF.
	Size            int64
	SetReadDeadline func(time.Time) error
}

// ReadAll reads source, which may have up to limit bytes. It fails with ErrTooLarge, a refusal of the budget or
// an error of source. The caller releases memory when it no longer needs data, also after an error.
//
// Any byte that arrives within service.RequestTimeout is progress. An input reserves one chunk until
// that has arrived, and then firstReservationBytes or twice what it has sent. So a slow
// sender holds little of the budget, and an edit never waits while it holds a part of it.
func ReadAll(ctx context.Context, gate *capacity.Gate, source Source, limit int) (data []byte, memory *capacity.Reservation, err error) {
	if source.Size > int64(limit) {
		return nil, nil, ErrTooLarge
	}
	end := int(source.Size)
	// The last buffer is filled from one of at least half its size.
	if end > firstReservationBytes {
		if refusal := gate.CheckLimit(end + end/2); refusal != nil {
			return nil, nil, refusal
		}
	}
	if source.Size < 0 {
		end = limit + 1
	}
	if end > minReadBytes {
		memory = gate.NewUploadReservation(end)
	}
	data, err = source.readUpTo(nil, min(end, ChunkBytes), nil)
	for err == nil && len(data) < end {
		nextEnd := min(end, max(2*len(data), firstReservationBytes))
		// The previous buffer is live until it has been copied. That of an edit is too small to count.
		sizeBytes, copiedBytes, worker := min(nextEnd, limit), 0, gate.NewWorker(admission.Read)
		if len(data) > ChunkBytes {
			copiedBytes = len(data)
		}
		if refusal := memory.WaitToResize(ctx, sizeBytes+copiedBytes); refusal != nil {
			return nil, memory, refusal
		}
		if source.Size >= 0 {
			data = growBuffer(data, nextEnd, worker)
		}
		memory.Resize(sizeBytes)
		data, err = source.readUpTo(data, nextEnd, worker)
	}
	switch {
	case len(data) > limit:
		return nil, memory, ErrTooLarge
	case err == nil, errors.Is(err, io.EOF) && source.Size < 0:
		return data, memory, nil
	case errors.Is(err, io.EOF):
		return nil, memory, io.ErrUnexpectedEOF
	}
	return nil, memory, err
}

// readUpTo extends data to end bytes. Unlike io.ReadFull, it keeps the end of a complete input (io.EOF)
// distinct from a truncated one (io.ErrUnexpectedEOF from the reader).
func (s Source) readUpTo(data []byte, end int, worker *capacity.Worker) ([]byte, error) {
	if s.Size >= 0 && cap(data) < end {
		data = growBuffer(data, end, worker)
	}
	for len(data) < end {
		worker.Yield()
		if len(data) == cap(data) {
			data = growBuffer(data, min(end, max(minReadBytes, 2*len(data))), worker)
		}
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

// growBuffer copies data in chunks. The runtime cannot interrupt the one copy of slices.Grow, so a garbage
// collection that starts meanwhile would stop every goroutine until it ends.
func growBuffer(data []byte, capacityBytes int, worker *capacity.Worker) []byte {
	grown := allocation.MakeSlice[byte](capacityBytes)
	for chunk := range slices.Chunk(data, ChunkBytes) {
		worker.Yield()
		grown = append(grown, chunk...)
	}
	return grown
}
