package pending

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
)

// chunkBytes bounds a value, because the event loop copies it.
const chunkBytes = 1 << 20

// errIncomplete reports an entry whose write was interrupted, or that has lost a value to damage on the disk.
var errIncomplete = errors.New("the entry lacks a part of its values")

// Store is the node's host.Store, for use on any goroutine. A crash keeps a prefix of the writes.
type Store interface {
	// GetFirst returns the first pair in [start, end). key is nil if there is none.
	GetFirst(ctx context.Context, start, end []byte) (key, value []byte, err error)
	// Set may keep its arguments.
	Set(ctx context.Context, key, value []byte) error
	EraseRange(ctx context.Context, start, end []byte) error
	// Sync returns when every earlier write is durable.
	Sync(ctx context.Context) error
	// CheckSpace fails unless sizeBytes can be written without the risk of filling the disk, which ends the process.
	CheckSpace(sizeBytes int) error
	// ReserveSpace is CheckSpace that also lets the process save sizeBytes when it ends, even if the disk has filled by then.
	ReserveSpace(sizeBytes int) error
}

// table is disk.TablePendingUpdates. An entry's header has its lowest key and is written last, so an
// entry without one was never complete.
type table struct{ Store }

func makeHeaderKey(id uint64) []byte { return disk.TablePendingUpdates.NumericKey(id) }

func makeChunkKey(id uint64, index uint32) []byte {
	return binary.BigEndian.AppendUint32(makeHeaderKey(id), index)
}

// writeEntry returns when entry is durable.
func (t table) writeEntry(ctx context.Context, id uint64, entry *Entry) error {
	remainingBytes := entry.CountBytes()
	if err := t.CheckSpace(remainingBytes); err != nil {
		return err
	}
	var index uint32
	chunk := make([]byte, 0, min(remainingBytes, chunkBytes))
	for _, data := range slices.Concat(entry.Accepted, entry.Held) {
		for len(data) > 0 {
			count := min(len(data), cap(chunk)-len(chunk))
			chunk, data, remainingBytes = append(chunk, data[:count]...), data[count:], remainingBytes-count
			if len(chunk) < cap(chunk) {
				continue
			}
			err := t.Set(ctx, makeChunkKey(id, index), chunk)
			if err == nil && remainingBytes > 0 {
				err = t.Sync(ctx) // The event loop would block on a long queue of the log.
			}
			if err != nil {
				return err
			}
			chunk, index = make([]byte, 0, min(remainingBytes, chunkBytes)), index+1
		}
	}
	if err := t.Set(ctx, makeHeaderKey(id), disk.Encode(encodeHeader(entry))); err != nil {
		return err
	}
	return t.Sync(ctx)
}

func encodeHeader(entry *Entry) *wire.PendingUpdates {
	header := &wire.PendingUpdates{
		DocumentId: entry.DocumentID, Subject: entry.Subject, IsBot: entry.IsBot, KeepsDeleted: entry.KeepsDeleted,
		HistoryId: entry.HistoryID, ClosedAtUnixMs: entry.ClosedAt.UnixMilli(), IsOrdered: entry.IsOrdered,
		AcceptedSizes: listSizes(entry.Accepted), HeldSizes: listSizes(entry.Held), Residency: entry.Residency,
	}
	if entry.Claimed != nil {
		header.Claimed = entry.Claimed.Encode()
	}
	return header
}

func listSizes(updates [][]byte) (sizes []uint32) {
	for _, data := range updates {
		sizes = append(sizes, uint32(len(data)))
	}
	return sizes
}

func countContentBytes(header *wire.PendingUpdates) (sizeBytes int) {
	for _, size := range slices.Concat(header.AcceptedSizes, header.HeldSizes) {
		sizeBytes += int(size)
	}
	return sizeBytes
}

func (t table) getValue(ctx context.Context, key []byte) ([]byte, error) {
	bounds := disk.NewPointRange(key)
	found, value, err := t.GetFirst(ctx, bounds.Start, bounds.End)
	if err == nil && found == nil {
		return nil, errIncomplete
	}
	return value, err
}

func (t table) readEntry(ctx context.Context, id uint64) (*Entry, error) {
	value, err := t.getValue(ctx, makeHeaderKey(id))
	if err != nil {
		return nil, err
	}
	header := disk.Decode[wire.PendingUpdates](value)
	content := make([]byte, 0, countContentBytes(header))
	for index := uint32(0); len(content) < cap(content); index++ {
		if value, err = t.getValue(ctx, makeChunkKey(id, index)); err != nil {
			return nil, err
		}
		content = append(content, value...)
	}
	return decodeEntry(header, content)
}

// decodeEntry takes content of countContentBytes(header).
func decodeEntry(header *wire.PendingUpdates, content []byte) (entry *Entry, err error) {
	takeUpdates := func(sizes []uint32) (updates [][]byte) {
		for _, size := range sizes {
			updates, content = append(updates, content[:size:size]), content[size:]
		}
		return updates
	}
	entry = &Entry{
		DocumentID: header.DocumentId, Subject: header.Subject, IsBot: header.IsBot, KeepsDeleted: header.KeepsDeleted,
		HistoryID: header.HistoryId, ClosedAt: time.UnixMilli(header.ClosedAtUnixMs), Accepted: takeUpdates(header.AcceptedSizes),
		Backlog: Backlog{IsOrdered: header.IsOrdered, Held: takeUpdates(header.HeldSizes)}, Residency: header.Residency,
	}
	if len(header.Claimed) > 0 {
		entry.Claimed, err = yjs.ParseStateVector(header.Claimed)
	}
	return entry, err
}

// eraseEntry needs no sync, because an entry that returns after a crash is released again.
func (t table) eraseEntry(ctx context.Context, id uint64) error {
	return t.EraseRange(ctx, makeHeaderKey(id), makeHeaderKey(id+1))
}

// scanHeaders visits the entries in the order of their IDs, and reads no content. header is nil if an entry lacks it.
func (t table) scanHeaders(ctx context.Context, visit func(id uint64, header *wire.PendingUpdates) error) error {
	for start, end := disk.TablePendingUpdates.Bounds(); ; {
		key, value, err := t.GetFirst(ctx, start, end)
		if err != nil || key == nil {
			return err
		}
		id := binary.BigEndian.Uint64(key[1:])
		var header *wire.PendingUpdates
		if slices.Equal(key, makeHeaderKey(id)) {
			header = disk.Decode[wire.PendingUpdates](value)
		}
		if err := visit(id, header); err != nil {
			return err
		}
		start = makeHeaderKey(id + 1)
	}
}
