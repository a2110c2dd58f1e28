package document

import (
	"fmt"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// assemblyID names the snapshot or the large edit that a page needs, or is zero if it needs neither.
type assemblyID struct{ snapshotIndex, editSeq uint64 }

// assembly joins the data of a snapshot or a large edit from its parts.
type assembly struct {
	id assemblyID
	// content has the seq and the data of either.
	content     *wire.Snapshot
	unreadParts []uint64
}

// assemblyWaiter is a read that continues when its data is assembled. Concurrent ones share one copy.
type assemblyWaiter struct {
	request *wire.Read
	reply   func(*wire.Response)
	resume  func(*assembly)
}

func (s *Split) getAssemblyID(request *wire.Read) assemblyID {
	switch {
	case s.needsSnapshot(request):
		return assemblyID{snapshotIndex: s.state.SnapshotIndex}
	case s.getEditLimit(request) > 0 && s.findLargeEdit(request.After+1) != nil:
		return assemblyID{editSeq: request.After + 1}
	default:
		return assemblyID{}
	}
}

// refreshAssembly returns current, or a new assembly if current is nil or has another ID.
func (s *Split) refreshAssembly(current *assembly, id assemblyID) *assembly {
	if current != nil && current.id == id {
		return current
	}
	if large := s.findLargeEdit(id.editSeq); large != nil {
		return &assembly{id, &wire.Snapshot{Seq: large.Seq, Data: make([]byte, 0, large.SizeBytes)}, large.PartIndexes}
	}
	_, command := s.readCommand(id.snapshotIndex)
	command.Snapshot.IsOpaque = false
	if len(command.PartIndexes) > 0 {
		command.Snapshot.Data = make([]byte, 0, command.PartBytes)
	}
	return &assembly{id, command.Snapshot, command.PartIndexes}
}

func (s *Split) readNextPart(current *assembly) {
	index, part := s.readCommand(current.unreadParts[0])
	if index != current.unreadParts[0] {
		panic(fmt.Sprintf("the part at log index %d is missing", current.unreadParts[0]))
	}
	current.content.Data = append(current.content.Data, part.SnapshotPart...)
	current.unreadParts = current.unreadParts[1:]
}

// finishAssembly returns the content of id. prepared may be nil or outdated.
func (s *Split) finishAssembly(prepared *assembly, id assemblyID) *wire.Snapshot {
	current := s.refreshAssembly(prepared, id)
	for len(current.unreadParts) > 0 {
		s.readNextPart(current)
	}
	return current.content
}

// prepareRead resumes waiter at once, unless it needs data that has parts. Those are read one per
// turn, so that the node's other documents do not wait.
func (s *Split) prepareRead(waiter assemblyWaiter) {
	if !s.needsParts(waiter.request) {
		waiter.resume(nil)
		return
	}
	p := s.getPipeline()
	p.assemblyWaiters = append(p.assemblyWaiters, waiter)
	if len(p.assemblyWaiters) == 1 {
		s.continueAssembly(p, nil)
	}
}

func (s *Split) needsParts(request *wire.Read) bool {
	id := s.getAssemblyID(request)
	return id.editSeq != 0 || id.snapshotIndex != 0 && s.state.SnapshotBytes > partBytes
}

func (s *Split) continueAssembly(p *pipeline, current *assembly) {
	waiters := p.assemblyWaiters
	if s.pipeline != p {
		p.redirectAssemblyWaiters()
		return
	}
	if first := waiters[0].request; s.needsParts(first) {
		current = s.refreshAssembly(current, s.getAssemblyID(first))
		if len(current.unreadParts) > 0 {
			s.readNextPart(current)
			s.clock.AfterFunc(host.NextTurnDelay, func() {
				if !s.log.TryRead(func() { s.continueAssembly(p, current) }) {
					p.redirectAssemblyWaiters()
				}
			})
			return
		}
	}
	p.assemblyWaiters = nil
	for _, waiter := range waiters {
		if s.getAssemblyID(waiter.request) == current.id {
			waiter.resume(current)
		} else {
			s.prepareRead(waiter)
		}
	}
}

func (p *pipeline) redirectAssemblyWaiters() {
	for _, waiter := range p.assemblyWaiters {
		waiter.reply(replication.NewRedirect())
	}
}
