package document

import (
	"sort"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// A scan ends with the log entry that reaches either limit, so that it is a short event.
const (
	maxScanBytes     = 128 << 10
	maxScanEditCount = 512
)

// Content finds a split's applied snapshot and edits in its log. Any replica may use it.
type Content struct {
	log         Log
	state       *wire.DocumentState
	lastScanEnd scanEnd
}

// GetLogRange is Log.AppliedRange without the entries of a discarded copy, which a transfer may keep in the log.
func (c *Content) GetLogRange() (first, last uint64) {
	first, last = c.log.AppliedRange()
	return max(first, c.state.ContentStartIndex), last
}

// ReadSnapshot returns the part with the byte at offset of the snapshot at a log index. It returns nil
// unless that is the applied snapshot.
func (c *Content) ReadSnapshot(index uint64, offset int) (*wire.Page, *wire.Fragment) {
	if index != c.state.SnapshotIndex || offset > 0 && uint64(offset) >= c.state.SnapshotBytes {
		return nil, nil
	}
	_, command := c.readCommand(index)
	snapshot := &wire.Snapshot{Seq: command.Snapshot.Seq, Data: command.Snapshot.Data}
	var fragment *wire.Fragment
	if len(command.PartIndexes) > 0 {
		snapshot.Data, fragment = c.readPart(command.PartIndexes, command.PartBytes, offset)
	}
	return &wire.Page{HistoryId: getHistoryID(c.log), SnapshotIndex: index, Snapshot: snapshot}, fragment
}

// ReadEdits returns some of the applied edits after the seq after, up to endSeq, or nil if the log lacks
// the first. Of a large edit it returns only the part with the byte at offset.
func (c *Content) ReadEdits(after, endSeq uint64, offset int) (*wire.Page, *wire.Fragment) {
	if after < c.state.SnapshotSeq || after >= c.state.Seq {
		return nil, nil
	}
	page := &wire.Page{HistoryId: getHistoryID(c.log)}
	for _, large := range c.state.LargeEdits {
		if large.Seq == after+1 {
			data, fragment := c.readPart(large.PartIndexes, large.SizeBytes, offset)
			c.lastScanEnd = scanEnd{after, large.PartIndexes[len(large.PartIndexes)-1]}
			page.Edits = c.scanEdits(after, large.Seq)
			page.Edits[0].Data = data
			return page, fragment
		}
		if large.Seq > after {
			endSeq = min(endSeq, large.Seq-1)
		}
	}
	page.Edits = c.scanEdits(after, min(endSeq, c.state.Seq))
	return page, nil
}

// scanEdits returns at least one edit. Most scans continue the last one or start the log, and need no search.
func (c *Content) scanEdits(after, endSeq uint64) (edits []*wire.Edit) {
	if first, _ := c.GetLogRange(); after == 0 {
		edits = c.scanFrom(first, after, endSeq)
	} else if after == c.lastScanEnd.seq {
		edits = c.scanFrom(max(first, c.lastScanEnd.index+1), after, endSeq)
	}
	// A search is also cheaper than a scan over the parts of a snapshot.
	if len(edits) == 0 {
		edits = c.scanFrom(c.findIndex(after), after, endSeq)
	}
	return edits
}

func (c *Content) scanFrom(index, after, endSeq uint64) (edits []*wire.Edit) {
	sizeBytes := 0
	c.log.ScanCommands(index, func(entry *wire.Entry) bool {
		command := disk.Decode[wire.DocumentCommand](entry.Data)
		for _, edit := range command.Edits {
			if edit.Seq > after && edit.Seq <= endSeq {
				edits, after = append(edits, edit), edit.Seq
			}
		}
		if after == command.PreviousSeq+uint64(len(command.Edits)) {
			c.lastScanEnd = scanEnd{after, entry.Index}
		}
		sizeBytes += len(entry.Data)
		return after < endSeq && len(edits) < maxScanEditCount && sizeBytes < maxScanBytes
	})
	return edits
}

// scanEnd says that the edits after seq follow the log entry at index.
type scanEnd struct{ seq, index uint64 }

// findIndex returns a log index whose next command holds the edit that follows seq. Without such an
// edit, that command is the last one.
func (c *Content) findIndex(seq uint64) uint64 {
	first, last := c.GetLogRange()
	laterOffset := sort.Search(int(last-first+1), func(offset int) bool {
		isLater := true
		c.log.ScanCommands(first+uint64(offset), func(entry *wire.Entry) bool {
			isLater = decodePreviousSeq(entry.Data) > seq
			return false
		})
		return isLater
	})
	return first + uint64(laterOffset) - 1
}

// FindSeqAt returns the document's seq at the Unix time timeMs, unless only the edits that the snapshot has replaced could tell.
func (c *Content) FindSeqAt(timeMs int64) (seq uint64, isKnown bool) {
	state := c.state
	earlierCount := sort.Search(int(state.Seq-state.SnapshotSeq), func(offset int) bool {
		previousSeq := state.SnapshotSeq + uint64(offset)
		_, command := c.readCommand(c.findIndex(previousSeq))
		return command.Edits[previousSeq-command.PreviousSeq].TimeMs > timeMs
	})
	if earlierCount > 0 || state.SnapshotSeq == 0 {
		return state.SnapshotSeq + uint64(earlierCount), true
	}
	_, command := c.readCommand(state.SnapshotIndex)
	return state.SnapshotSeq, GetCommandTime(command) <= timeMs
}

// FollowsSnapshot reports whether the applied edit seq was ordered after the applied snapshot, if there is one.
func (c *Content) FollowsSnapshot(seq uint64) bool {
	if seq <= c.state.SnapshotSeq {
		return false
	}
	index, _ := c.readCommand(c.findIndex(seq - 1))
	return index >= c.state.SnapshotIndex
}

// decodePreviousSeq decodes only the first field of a wire.DocumentCommand, which is omitted if it is 0.
func decodePreviousSeq(command []byte) (previousSeq uint64) {
	if number, _, tagBytes := protowire.ConsumeTag(command); number == 1 {
		previousSeq, _ = protowire.ConsumeVarint(command[tagBytes:])
	}
	return previousSeq
}

// readCommand returns the first applied command from a log index on, or nil.
func (c *Content) readCommand(start uint64) (index uint64, command *wire.DocumentCommand) {
	c.log.ScanCommands(start, func(entry *wire.Entry) bool {
		index, command = entry.Index, disk.Decode[wire.DocumentCommand](entry.Data)
		return false
	})
	return index, command
}
