package document

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// WriteSnapshot replaces the edits up to the snapshot's seq. A snapshot that is older than the
// stored one succeeds and changes nothing, so racing writers are safe.
func (s *Split) WriteSnapshot(snapshot *wire.Snapshot, reply func(*wire.Response)) {
	if s.canRebuildWindows() && s.checkRestored() == nil {
		s.redirectAfterRebuild(reply)
		return
	}
	s.stageData(stagingRequest{
		data: snapshot.Data, reply: reply, isSnapshot: true,
		isCurrent: func() bool {
			next, _ := s.validateSnapshot(snapshot)
			return next != nil
		},
		finish: func(partIndexes []uint64) {
			next, failure := s.validateSnapshot(snapshot)
			if next != nil {
				s.acceptSnapshot(snapshot, partIndexes, next)
			}
			s.replyWhenApplied(reply, failure)
		},
	})
}

// SnapshotFenceCount returns the applied fence count for snapshots and moves.
func (s *Split) SnapshotFenceCount() uint64 { return getOtherCount(s.state.FenceCounts) }

// SnapshotIndex returns the log index of the applied snapshot, or 0.
func (s *Split) SnapshotIndex() uint64 { return s.state.SnapshotIndex }

// SnapshotSeq returns the seq of the applied snapshot, or 0.
func (s *Split) SnapshotSeq() uint64 { return s.state.SnapshotSeq }

// hasSnapshotSince reports whether the owner has accepted a snapshot after the one at snapshotIndex.
func (p *pipeline) hasSnapshotSince(snapshotIndex uint64) bool {
	return snapshotIndex != p.split.state.SnapshotIndex || slices.ContainsFunc(p.batches, func(b *batch) bool { return b.command.Snapshot != nil })
}

// isSuperseded reports whether a snapshot of at least base.Seq was accepted after the client read base, which may be nil.
// That stays true for every attempt of a request once one has succeeded, so its success needs no fence (I11).
func (p *pipeline) isSuperseded(base *wire.SnapshotBase) bool {
	return base != nil && p.state.SnapshotSeq >= base.Seq && p.hasSnapshotSince(base.SnapshotIndex)
}

func (s *Split) acceptSnapshot(snapshot *wire.Snapshot, partIndexes []uint64, next *wire.DocumentState) {
	command := s.pipeline.reserveBatch(min(len(snapshot.Data), partBytes) + editOverheadBytes)
	s.setSnapshot(command, snapshot, partIndexes)
	s.pipeline.state = next
	s.pipeline.index.recordSnapshot(command)
	if next.ParkedBytes > 0 {
		// The snapshot may make room for a parked update.
		accepting := s.pipeline
		s.awaitPipeline(waiterFunc(func(bool) {
			if s.pipeline == accepting {
				s.log.TryRead(s.ReleaseParked)
			}
		}))
	}
	if snapshot.Source != nil {
		s.pipeline.addFlags(command, wire.FlagYjs)
	}
}

// checkSource refuses a compaction that may lack content: that of a snapshot which it has not read, or
// deleted content that the document now keeps.
func (p *pipeline) checkSource(source *wire.CompactionSource) *wire.Error {
	if source == nil {
		return nil
	}
	if !p.hasSnapshotSince(source.SnapshotIndex) && source.Flags == p.state.Flags {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, "the document's snapshot or flags have changed since the compaction read them")
}

// validateSnapshot returns the pipeline's state after snapshot, or nil if it is refused or obsolete.
func (s *Split) validateSnapshot(snapshot *wire.Snapshot) (*wire.DocumentState, *wire.Error) {
	if failure := s.checkRestored(); failure != nil {
		return nil, failure
	}
	// No client can have seen an edit that is not applied.
	if snapshot.Seq > s.state.Seq {
		failure := wire.NewError(wire.ErrorCode_ERROR_CODE_SNAPSHOT_BEYOND_END,
			"the snapshot's seq is %d, and the last seq is %d", snapshot.Seq, s.state.Seq)
		failure.Seq = s.state.Seq
		return nil, failure
	}
	pipeline := s.getPipeline()
	if failure := s.pipeline.checkSource(snapshot.Source); failure != nil {
		return nil, failure
	}
	if snapshot.Seq == 0 || snapshot.Seq < pipeline.state.SnapshotSeq {
		return nil, nil
	}
	if s.pipeline.isSuperseded(snapshot.Base) {
		if snapshot.Seq > pipeline.state.SnapshotSeq {
			return nil, wire.NewError(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, "another snapshot was written at seq %d", snapshot.Base.Seq)
		}
		return nil, nil // The two are concurrent, so the stored one counts as the later.
	}
	if failure := pipeline.checkCapacity(); failure != nil {
		return nil, failure
	}
	next := pipeline.state.CloneVT()
	s.content.compactState(next, snapshot)
	if failure := s.pipeline.checkSnapshotSize(snapshot, getContentBytes(next)); failure != nil {
		return nil, failure
	}
	if failure := s.checkSnapshotSpace(snapshot, next); failure != nil {
		return nil, failure
	}
	return next, nil
}

// compactState adds snapshot to state, and returns the index of the first log entry that it needs.
func (c *Content) compactState(state *wire.DocumentState, snapshot *wire.Snapshot) uint64 {
	index, command := c.readCommand(c.findIndex(snapshot.Seq))
	state.SnapshotSeq = snapshot.Seq
	state.SnapshotBytes = uint64(len(snapshot.Data))
	state.CompactedBytes = command.PreviousBytes
	for _, edit := range command.Edits[:snapshot.Seq-command.PreviousSeq] {
		state.CompactedBytes += getEditBytes(command, edit)
	}
	return index
}

func (s *Split) applySnapshot(index uint64, command *wire.DocumentCommand) {
	replacedIndexes := append(s.state.ReplacedSnapshotIndexes, s.state.SnapshotIndex)
	s.state.SnapshotIndex, s.state.IsSnapshotOpaque = index, command.Snapshot.IsOpaque
	firstNeededIndex := s.content.compactState(&s.state, command.Snapshot)
	if len(command.PartIndexes) > 0 {
		s.state.SnapshotBytes = command.PartBytes
		firstNeededIndex = min(firstNeededIndex, command.PartIndexes[0])
	}
	s.state.LargeEdits = slices.DeleteFunc(s.state.LargeEdits, func(large *wire.LargeEdit) bool { return large.Seq <= s.state.SnapshotSeq })
	for _, large := range s.state.LargeEdits {
		firstNeededIndex = min(firstNeededIndex, large.PartIndexes[0])
	}
	s.state.ReplacedSnapshotIndexes = slices.DeleteFunc(replacedIndexes, func(replaced uint64) bool { return replaced < firstNeededIndex })
	if s.state.ReplacedIndex = 0; command.KeepsUnarchived {
		s.state.ReplacedIndex = firstNeededIndex - 1
		s.truncateArchived()
	} else {
		s.log.TruncateLog(firstNeededIndex - 1)
		s.discardReplacedSnapshots(index)
	}
}

// discardReplacedSnapshots frees the replaced snapshots up to lastIndex, which no truncation reaches if their seq is not the last.
// It keeps the newest, because a follower that lacks the successor of a discarded one needs a transfer.
func (s *Split) discardReplacedSnapshots(lastIndex uint64) {
	for replaced := s.state.ReplacedSnapshotIndexes; len(replaced) > 1 && replaced[0] <= lastIndex; replaced = replaced[1:] {
		s.state.ReplacedSnapshotIndexes = replaced[1:]
		// The replica may have continued a transfer from one that had discarded the entry already.
		index, command := s.content.readCommand(replaced[0])
		if index != replaced[0] {
			continue
		}
		if len(command.PartIndexes) > 0 && s.mayShareParts(command.PartIndexes[0], replaced[1]) {
			command.PartIndexes = nil
		}
		if len(command.Edits) == 0 {
			command.PartIndexes = append(command.PartIndexes, index)
		}
		s.log.NoteReplacedEntries(command.PartIndexes, replaced[1])
	}
}

// mayShareParts reports whether the snapshot at successorIndex or an edit may list the parts from firstPartIndex.
// Requests with equal data that are staged together share their parts, and such snapshots follow each other (finishStaging).
func (s *Split) mayShareParts(firstPartIndex, successorIndex uint64) bool {
	index, successor := s.content.readCommand(successorIndex)
	return index != successorIndex || slices.Contains(successor.PartIndexes, firstPartIndex) ||
		slices.ContainsFunc(s.state.LargeEdits, func(large *wire.LargeEdit) bool { return large.PartIndexes[0] == firstPartIndex })
}
