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

// Confirm replies with the linearizable state of the document, which names its content but has none.
func (s *Split) Confirm(request *wire.Read, reply func(*wire.Response)) {
	if request.GetFlags()&^s.state.Flags != 0 {
		s.confirmAfterAddingFlags(request, reply)
		return
	}
	s.log.ReplyWhenConfirmed(reply, func() *wire.Response {
		if failure := s.checkRestored(); failure != nil {
			return &wire.Response{Error: failure}
		}
		if maxBytes := request.Backup.GetMaxSizeBytes(); maxBytes > 0 && s.SizeBytes() > maxBytes {
			failure := wire.NewError(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the document exceeds max_size_bytes of %d", maxBytes)
			failure.SizeBytes = s.SizeBytes()
			return &wire.Response{Error: failure}
		}
		page := s.newPage(s.log.Term(), nil)
		page.Flags, page.SnapshotIndex = s.state.Flags, s.state.SnapshotIndex
		response := &wire.Response{
			Page: page, SnapshotSeq: s.state.SnapshotSeq, IsSnapshotOpaque: s.state.IsSnapshotOpaque, FenceCount: getAppendCount(s.state.FenceCounts),
		}
		if request.Backup != nil {
			s.addClientWindows(request.Backup, response)
		}
		return response
	})
}

// ReadSnapshot returns the part with the byte at offset of the snapshot at a log index. It returns nil
// unless that is the applied snapshot. Any replica may call it.
func (s *Split) ReadSnapshot(index uint64, offset int) (*wire.Page, *wire.Fragment) {
	if index != s.state.SnapshotIndex {
		return nil, nil
	}
	_, command := s.readCommand(index)
	snapshot := &wire.Snapshot{Seq: command.Snapshot.Seq, Data: command.Snapshot.Data}
	var fragment *wire.Fragment
	if len(command.PartIndexes) > 0 {
		snapshot.Data, fragment = s.readPart(command.PartIndexes, command.PartBytes, offset)
	}
	return &wire.Page{HistoryId: s.getHistoryID(), SnapshotIndex: index, Snapshot: snapshot}, fragment
}

// ReadEdits returns some of the applied edits after the seq after, up to endSeq, or nil if the log lacks
// the first. Of a large edit it returns only the part with the byte at offset. Any replica may call it.
func (s *Split) ReadEdits(after, endSeq uint64, offset int) (*wire.Page, *wire.Fragment) {
	if after < s.state.SnapshotSeq || after >= s.state.Seq {
		return nil, nil
	}
	page := &wire.Page{HistoryId: s.getHistoryID()}
	for _, large := range s.state.LargeEdits {
		if large.Seq == after+1 {
			data, fragment := s.readPart(large.PartIndexes, large.SizeBytes, offset)
			s.lastScanEnd = scanEnd{after, large.PartIndexes[len(large.PartIndexes)-1]}
			page.Edits = s.scanEdits(after, large.Seq)
			page.Edits[0].Data = data
			return page, fragment
		}
		if large.Seq > after {
			endSeq = min(endSeq, large.Seq-1)
		}
	}
	page.Edits = s.scanEdits(after, min(endSeq, s.state.Seq))
	return page, nil
}

// scanEdits returns at least one edit. Most scans continue the last one or start the log, and need no search.
func (s *Split) scanEdits(after, endSeq uint64) (edits []*wire.Edit) {
	if first, _ := s.log.AppliedRange(); after == 0 {
		edits = s.scanFrom(first, after, endSeq)
	} else if after == s.lastScanEnd.seq {
		edits = s.scanFrom(max(first, s.lastScanEnd.index+1), after, endSeq)
	}
	// A search is also cheaper than a scan over the parts of a snapshot.
	if len(edits) == 0 {
		edits = s.scanFrom(s.findIndex(after), after, endSeq)
	}
	return edits
}

func (s *Split) scanFrom(index, after, endSeq uint64) (edits []*wire.Edit) {
	sizeBytes := 0
	s.log.ScanCommands(index, func(entry *wire.Entry) bool {
		command := disk.Decode[wire.DocumentCommand](entry.Data)
		for _, edit := range command.Edits {
			if edit.Seq > after && edit.Seq <= endSeq {
				edits, after = append(edits, edit), edit.Seq
			}
		}
		if after == command.PreviousSeq+uint64(len(command.Edits)) {
			s.lastScanEnd = scanEnd{after, entry.Index}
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
func (s *Split) findIndex(seq uint64) uint64 {
	first, last := s.log.AppliedRange()
	laterOffset := sort.Search(int(last-first+1), func(offset int) bool {
		isLater := true
		s.log.ScanCommands(first+uint64(offset), func(entry *wire.Entry) bool {
			isLater = decodePreviousSeq(entry.Data) > seq
			return false
		})
		return isLater
	})
	return first + uint64(laterOffset) - 1
}

// decodePreviousSeq decodes only the first field of a wire.DocumentCommand, which is omitted if it is 0.
func decodePreviousSeq(command []byte) (previousSeq uint64) {
	if number, _, tagBytes := protowire.ConsumeTag(command); number == 1 {
		previousSeq, _ = protowire.ConsumeVarint(command[tagBytes:])
	}
	return previousSeq
}

// readCommand returns the first applied command from a log index on, or nil.
func (s *Split) readCommand(start uint64) (index uint64, command *wire.DocumentCommand) {
	s.log.ScanCommands(start, func(entry *wire.Entry) bool {
		index, command = entry.Index, disk.Decode[wire.DocumentCommand](entry.Data)
		return false
	})
	return index, command
}
