package document

import (
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
)

// addFlags makes command set those of flags that the document lacks.
func (p *pipeline) addFlags(command *wire.DocumentCommand, flags uint32) {
	command.Flags |= flags &^ p.state.Flags
	p.state.Flags |= flags
}

// getAddedFlags returns the flags that an append with requested sets in a document that has current. A Yjs client that
// writes to another application's document by mistake must not lock that application out.
func getAddedFlags(requested, current uint32, isFirstEdit bool) uint32 {
	if !isFirstEdit && requested&^current&wire.FlagYjs != 0 {
		return requested&^wire.FlagYjs | wire.FlagYjsWriter
	}
	return requested
}

// confirmAfterAddingFlags commits the flags of request, and then runs the read.
func (s *Split) confirmAfterAddingFlags(request *wire.Read, reply func(*wire.Response)) {
	if failure := s.checkRestored(); failure != nil {
		reply(&wire.Response{Error: failure})
		return
	}
	if p := s.getPipeline(); request.GetFlags()&^p.state.Flags != 0 {
		p.addFlags(s.pipeline.reserveBatch(editOverheadBytes), request.GetFlags())
	}
	s.awaitPipeline(waiterFunc(func(isApplied bool) {
		if isApplied && s.pipeline != nil {
			s.Confirm(request, reply)
		} else {
			reply(replication.NewRedirect())
		}
	}))
}
