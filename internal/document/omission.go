package document

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// A move often follows an open at its target, whose cache then has the document's content. The transfer
// omits that content from the log entries, and the target puts it back. journal/decisions/one-copy-moves.md has the figures.

// minOmittedBytes is the content below which a document is sent whole, because caches do not keep it.
const minOmittedBytes = 4 << 10

// NewContentOmitter returns the function that omits content from an encoded log entry, for a node that has
// read the document after the seq after. It returns nil unless that read was of the whole document.
func (c *Content) NewContentOmitter(after uint64) func(*wire.KeyValue) {
	if after > 0 && after >= c.state.SnapshotSeq || getContentBytes(c.state) < minOmittedBytes {
		return nil
	}
	o := &omitter{content: c, snapshotIndex: c.state.SnapshotIndex, endSeq: c.state.Seq, parts: map[uint64]*wire.Omission{}}
	for _, large := range c.state.LargeEdits {
		o.addParts(large.PartIndexes, large.SizeBytes, 0, large.Seq-1)
	}
	if o.snapshotIndex != 0 {
		_, command := c.readCommand(o.snapshotIndex)
		o.addParts(command.PartIndexes, command.PartBytes, o.snapshotIndex, command.Snapshot.Seq)
	}
	return o.omitContent
}

// omitter omits what the document had when the transfer started, unless a snapshot has replaced it since.
type omitter struct {
	content               *Content
	snapshotIndex, endSeq uint64
	// parts holds the position of each part in the content, by its log index.
	parts map[uint64]*wire.Omission
}

func (o *omitter) addParts(indexes []uint64, totalBytes, snapshotIndex, seq uint64) {
	for number, index := range indexes {
		o.parts[index] = &wire.Omission{SnapshotIndex: snapshotIndex, Seq: seq, Offset: uint64(number * GetPartBytes(totalBytes, len(indexes)))}
	}
}

func (o *omitter) omitContent(pair *wire.KeyValue) {
	if o.content.state.SnapshotIndex != o.snapshotIndex {
		return
	}
	entry := disk.Decode[wire.Entry](pair.Value)
	if entry.IsConfiguration {
		return
	}
	command := disk.Decode[wire.DocumentCommand](entry.Data)
	editCount, omission := uint64(len(command.Edits)), o.parts[entry.Index]
	switch {
	case omission != nil:
		omission.DataBytes, command.SnapshotPart = uint32(len(command.SnapshotPart)), nil
	case entry.Index == o.snapshotIndex && len(command.Snapshot.Data) > 0:
		omission = &wire.Omission{SnapshotIndex: entry.Index, Seq: command.Snapshot.Seq, DataBytes: uint32(len(command.Snapshot.Data))}
		command.Snapshot.Data = nil
	case editCount > 0 && command.LargeEdit == nil && command.PreviousSeq >= o.content.state.SnapshotSeq && command.PreviousSeq+editCount <= o.endSeq:
		omission, command.Edits = &wire.Omission{EditCount: uint32(editCount)}, nil
	default:
		return
	}
	entry.Data = disk.Encode(command)
	omission.Checksum = uint32(xxhash.Sum64(pair.Value))
	pair.Value, pair.Omission = disk.Encode(entry), omission
}

// ContentRestorer puts the omitted content back into the chunks of one transfer.
type ContentRestorer struct {
	// LoadPage gets, in a later event, the snapshot at snapshotIndex and seq, or without that index at least one
	// edit after seq and up to endSeq.
	LoadPage func(historyID, snapshotIndex, seq, endSeq uint64, done func(*wire.Page, *wire.Error))
	// page is the last that was loaded. It keeps a large snapshot, which the cache might evict between two chunks.
	page *wire.Page
}

// RestoreChunk calls done with a copy of chunk that omits nothing.
func (r *ContentRestorer) RestoreChunk(chunk *wire.Chunk, done func(*wire.Chunk, error)) {
	(&restoration{restorer: r, chunk: chunk.CopyWithPairs(slices.Clone(chunk.Pairs)), done: done}).restorePairs()
}

type restoration struct {
	restorer *ContentRestorer
	chunk    *wire.Chunk
	done     func(*wire.Chunk, error)
	// edits are those that have been found so far for the pair at pairIndex.
	pairIndex int
	edits     []*wire.Edit
}

func (r *restoration) restorePairs() {
	for ; r.pairIndex < len(r.chunk.Pairs); r.pairIndex, r.edits = r.pairIndex+1, nil {
		pair := r.chunk.Pairs[r.pairIndex]
		if pair.Omission == nil {
			continue
		}
		entry := disk.Decode[wire.Entry](pair.Value)
		command := disk.Decode[wire.DocumentCommand](entry.Data)
		if !r.fillCommand(command, pair.Omission) {
			return
		}
		entry.Data = disk.Encode(command)
		value := disk.Encode(entry)
		// The entry is about to become every replica's copy, and a cache has no checksums of its own.
		if uint32(xxhash.Sum64(value)) != pair.Omission.Checksum {
			r.done(nil, fmt.Errorf("the cached content of log entry %d differs from the owner's", entry.Index))
			return
		}
		r.chunk.Pairs[r.pairIndex] = &wire.KeyValue{Key: pair.Key, Value: value}
	}
	r.done(r.chunk, nil)
}

// fillCommand returns false if it has to load a page first, after which restorePairs runs again.
func (r *restoration) fillCommand(command *wire.DocumentCommand, omission *wire.Omission) bool {
	for len(r.edits) < int(omission.EditCount) {
		edit := r.findEdit(command.PreviousSeq + uint64(len(r.edits)))
		if edit == nil {
			return false
		}
		r.edits = append(r.edits, edit)
	}
	var data []byte
	switch page := r.restorer.page; {
	case omission.EditCount > 0:
		command.Edits = r.edits
		return true
	case omission.SnapshotIndex == 0:
		edit := r.findEdit(omission.Seq)
		if edit == nil {
			return false
		}
		data = edit.Data
	case page.GetSnapshotIndex() == omission.SnapshotIndex:
		data = page.Snapshot.Data
	default:
		r.loadPage(omission.SnapshotIndex, omission.Seq, omission.Seq)
		return false
	}
	if data = data[omission.Offset:][:omission.DataBytes]; command.Snapshot != nil {
		command.Snapshot.Data = data
	} else {
		command.SnapshotPart = data
	}
	return true
}

// findEdit returns the edit after seq, or loads it and returns nil.
func (r *restoration) findEdit(seq uint64) *wire.Edit {
	if edits := r.restorer.page.GetEdits(); len(edits) > 0 && edits[0].Seq <= seq+1 && seq < edits[len(edits)-1].Seq {
		return edits[seq+1-edits[0].Seq]
	}
	r.loadPage(0, seq, r.chunk.Relay.LastOmittedSeq)
	return nil
}

func (r *restoration) loadPage(snapshotIndex, seq, endSeq uint64) {
	r.restorer.LoadPage(r.chunk.HistoryId, snapshotIndex, seq, endSeq, func(page *wire.Page, failure *wire.Error) {
		if failure != nil {
			r.done(nil, fmt.Errorf("load the content at seq %d: %s", seq, failure.Message))
			return
		}
		r.restorer.page = page
		r.restorePairs()
	})
}
