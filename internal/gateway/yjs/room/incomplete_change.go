package room

import (
	"maps"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
)

var errIncompleteChange = protocol.NewError(protocol.CodeMissingDependency,
	"the Y.Doc has half of a change from a cache that lacks an earlier one, and that change is not stored: clear the cache")

// incompleteChange has the replacements of a sync step 2 whose insertions lack a dependency, as after a failed write of
// the client's cache. Their deletions alone would lose saved content. Unlike a held update it delays no later one,
// because the dependency may never arrive. sequencer.mutex guards it.
type incompleteChange struct {
	// data is nil if there is none. memory and timer are then nil too.
	data   []byte
	memory *capacity.Reservation
	timer  *time.Timer
}

// withholdIncomplete returns update without its incomplete change. The sequencer must have none.
func (s *sequencer) withholdIncomplete(update *yjs.Update) *yjs.Update {
	if !update.HasInsertions() || !update.HasDeletions() {
		return update
	}
	c := s.connection
	extension, hasDependencies := s.document.ExtendVector(s.accepted, update)
	if hasDependencies {
		return update
	}
	release := c.handler.config.Compaction.AdmitInput(c.room.getCost().GetEncodingBytes())
	stored := c.room.cloneDocument().Content
	complete, incomplete := stored.SplitIncomplete(update, extension)
	release()
	if incomplete == nil {
		return update
	}
	s.incomplete = incompleteChange{incomplete.Encode(), c.handler.config.Gate.NewReservation(admission.Edit), time.AfterFunc(heldCheckInterval, s.checkIncomplete)}
	c.handler.config.Queue.CountUnwritten(computeHeldBytes(s.incomplete.data))
	c.sendWarning(errIncompleteChange)
	if failure := s.incomplete.memory.TryResize(computeHeldBytes(s.incomplete.data)); failure != nil {
		c.closeWithError(failure)
	}
	return complete
}

// takeIncomplete removes the incomplete change, and returns it as no or one update.
func (s *sequencer) takeIncomplete() [][]byte {
	taken := s.incomplete
	if taken.data == nil {
		return nil
	}
	s.incomplete = incompleteChange{}
	taken.timer.Stop()
	taken.memory.Release()
	s.connection.handler.config.Queue.CountUnwritten(-computeHeldBytes(taken.data))
	return [][]byte{taken.data}
}

func (s *sequencer) checkIncomplete() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.incomplete.data == nil {
		return
	}
	release := s.connection.handler.config.Compaction.AdmitInput(len(s.incomplete.data))
	update := s.document.Subtract(yjs.ParseValidUpdate(s.incomplete.data))
	extension, hasDependencies := s.document.ExtendVector(s.accepted, update)
	release()
	if !hasDependencies {
		s.incomplete.timer.Reset(heldCheckInterval)
		return
	}
	s.takeIncomplete()
	if maps.Copy(s.accepted, extension); !update.IsEmpty() {
		s.enqueueEdits(update.Encode())
	}
	s.reportAccepted()
}
