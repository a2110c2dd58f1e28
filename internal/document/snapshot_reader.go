package document

import (
	"fmt"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// snapshotReader assembles the snapshot of the command at a log index from its parts.
type snapshotReader struct {
	index       uint64
	snapshot    *wire.Snapshot
	unreadParts []uint64
}

// snapshotWaiter is a read that continues when the snapshot is assembled. All share one copy.
type snapshotWaiter struct {
	reply  func(*wire.Response)
	resume func(assembled *snapshotReader)
}

func (s *Split) newSnapshotReader() *snapshotReader {
	_, command := s.readCommand(s.state.SnapshotIndex)
	command.Snapshot.IsOpaque = false
	if len(command.PartIndexes) > 0 {
		command.Snapshot.Data = make([]byte, 0, command.PartBytes)
	}
	return &snapshotReader{index: s.state.SnapshotIndex, snapshot: command.Snapshot, unreadParts: command.PartIndexes}
}

func (s *Split) readNextPart(reader *snapshotReader) {
	index, part := s.readCommand(reader.unreadParts[0])
	if index != reader.unreadParts[0] {
		panic(fmt.Sprintf("the snapshot part at log index %d is missing", reader.unreadParts[0]))
	}
	reader.snapshot.Data = append(reader.snapshot.Data, part.SnapshotPart...)
	reader.unreadParts = reader.unreadParts[1:]
}

// refreshReader returns reader, or a new one if it is nil or its snapshot was replaced.
func (s *Split) refreshReader(reader *snapshotReader) *snapshotReader {
	if reader == nil || reader.index != s.state.SnapshotIndex {
		return s.newSnapshotReader()
	}
	return reader
}

// readSnapshot returns the applied snapshot. assembled may be nil.
func (s *Split) readSnapshot(assembled *snapshotReader) *wire.Snapshot {
	reader := s.refreshReader(assembled)
	for len(reader.unreadParts) > 0 {
		s.readNextPart(reader)
	}
	return reader.snapshot
}

// prepareRead resumes waiter at once, unless request needs a snapshot that has parts. Those are read
// one per turn, so that the node's other documents do not wait.
func (s *Split) prepareRead(request *wire.Read, waiter snapshotWaiter) {
	if s.state.SnapshotBytes <= snapshotPartBytes || !s.needsSnapshot(request) {
		waiter.resume(nil)
		return
	}
	p := s.getPipeline()
	p.snapshotWaiters = append(p.snapshotWaiters, waiter)
	if len(p.snapshotWaiters) == 1 {
		s.assembleSnapshot(p, nil)
	}
}

func (s *Split) assembleSnapshot(p *pipeline, reader *snapshotReader) {
	if s.pipeline != p {
		for _, waiter := range p.snapshotWaiters {
			waiter.reply(replication.NewRedirect())
		}
		return
	}
	reader = s.refreshReader(reader)
	if len(reader.unreadParts) > 0 {
		s.readNextPart(reader)
		s.clock.AfterFunc(host.NextTurnDelay, func() { s.assembleSnapshot(p, reader) })
		return
	}
	waiters := p.snapshotWaiters
	p.snapshotWaiters = nil
	for _, waiter := range waiters {
		waiter.resume(reader)
	}
}
