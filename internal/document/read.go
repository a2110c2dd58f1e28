package document

import (
	"sort"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// A page ends at either limit, which keeps one read from delaying the edits of other documents.
const (
	maxPageBytes     = 1 << 20
	maxPageEditCount = 4096
)

// Read replies with a linearizable page.
func (s *Split) Read(request *wire.Read, reply func(*wire.Response)) {
	if request.KeepDeleted && s.state.Flags&wire.FlagKeepDeleted == 0 {
		s.readAfterKeepingDeleted(request, reply)
		return
	}
	if s.state.SnapshotSeq <= request.After && request.After < request.KnownSeq && request.KnownSeq <= s.state.Seq && !s.needsParts(request) {
		// Committed edits never change, so even a deposed owner may return them without a quorum.
		reply(&wire.Response{Page: s.readPage(request, nil)})
		return
	}
	s.confirmRead(request, reply, func(assembled *assembly) *wire.Response {
		return &wire.Response{Page: s.readPage(request, assembled), SnapshotIndex: s.state.SnapshotIndex, FenceCount: s.state.FenceCounts.GetAppends()}
	})
}

// confirmRead replies with the result of build, which may read the page of request linearizably.
func (s *Split) confirmRead(request *wire.Read, reply func(*wire.Response), build func(*assembly) *wire.Response) {
	s.prepareRead(assemblyWaiter{request: request, reply: reply, resume: func(assembled *assembly) {
		s.log.ReplyWhenConfirmed(reply, func() *wire.Response {
			if failure := s.checkRestored(); failure != nil {
				return &wire.Response{Error: failure}
			}
			return build(assembled)
		})
	}})
}

func (s *Split) needsSnapshot(request *wire.Read) bool {
	return request.After < s.state.SnapshotSeq && s.getEditLimit(request) > 0
}

func (s *Split) getEditLimit(request *wire.Read) int {
	switch {
	case request.SkipOpaque && s.state.IsSnapshotOpaque:
		return 0
	case request.Limit != nil:
		return min(maxPageEditCount, int(*request.Limit))
	default:
		return maxPageEditCount
	}
}

func (s *Split) readPage(request *wire.Read, assembled *assembly) *wire.Page {
	page := s.newPage(s.log.Term(), nil)
	after, limit := request.After, s.getEditLimit(request)
	page.Flags, page.SnapshotIndex = s.state.Flags, s.state.SnapshotIndex
	id := s.getAssemblyID(request)
	if id.snapshotIndex != 0 {
		after = s.state.SnapshotSeq
		page.Snapshot = s.finishAssembly(assembled, id)
	}
	if id.editSeq != 0 {
		s.addEdits(page, after, 1)
		page.Edits[0].Data = s.finishAssembly(assembled, id).Data
		return page
	}
	for _, large := range s.state.LargeEdits {
		if large.Seq > after {
			limit = int(min(uint64(limit), large.Seq-after-1))
		}
	}
	s.addEdits(page, after, limit)
	return page
}

func (s *Split) addEdits(page *wire.Page, after uint64, limit int) {
	sizeBytes := 0
	hasCapacity := func() bool { return after < s.state.Seq && len(page.Edits) < limit && sizeBytes < maxPageBytes }
	for isAtPart := true; isAtPart && hasCapacity(); {
		// A search for the next edit is cheaper than a scan over the parts of a snapshot.
		s.log.ScanCommands(s.findScanStart(after), func(entry *wire.Entry) bool {
			command := disk.Decode[wire.DocumentCommand](entry.Data)
			for _, edit := range command.Edits {
				if edit.Seq > after && hasCapacity() {
					page.Edits = append(page.Edits, edit)
					after = edit.Seq
					sizeBytes += len(edit.Data)
				}
			}
			isAtPart = len(command.SnapshotPart) > 0 && after > 0
			if !isAtPart && !hasCapacity() {
				s.lastPageEnd = pageEnd{after, entry.Index}
			}
			return !isAtPart && hasCapacity()
		})
	}
}

// pageEnd is the last edit of a page and the log index of its entry.
type pageEnd struct{ seq, index uint64 }

// findScanStart is findIndex, without a search for a page that continues the last one. A scan from the
// result may pass earlier edits.
func (s *Split) findScanStart(seq uint64) uint64 {
	end := s.lastPageEnd
	s.lastPageEnd = pageEnd{}
	if first, _ := s.log.AppliedRange(); seq > 0 && end.seq == seq && end.index >= first {
		return end.index
	}
	return s.findIndex(seq)
}

// findIndex returns a log index whose next command holds the edit that follows seq. Without such an
// edit, that command is the last one.
func (s *Split) findIndex(seq uint64) uint64 {
	first, last := s.log.AppliedRange()
	if seq == 0 {
		return first
	}
	laterOffset := sort.Search(int(last-first+1), func(offset int) bool {
		_, command := s.readCommand(first + uint64(offset))
		return command == nil || command.PreviousSeq > seq
	})
	return first + uint64(laterOffset) - 1
}

// readCommand returns the first applied command from a log index on, or nil.
func (s *Split) readCommand(start uint64) (index uint64, command *wire.DocumentCommand) {
	s.log.ScanCommands(start, func(entry *wire.Entry) bool {
		index, command = entry.Index, disk.Decode[wire.DocumentCommand](entry.Data)
		return false
	})
	return index, command
}
