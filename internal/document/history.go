package document

import (
	"cmp"

	"github.com/bivane/fabric/internal/format/wire"
)

func getHistoryID(log Log) uint64 {
	historyID, _ := log.History()
	return historyID
}

// RefuseOtherHistory replies and returns true if historyID is neither 0 nor the document's. The
// refusal waits for a quorum, because this replica may be the one whose history was replaced.
func (s *Split) RefuseOtherHistory(historyID uint64, reply func(*wire.Response)) bool {
	if historyID == 0 || historyID == getHistoryID(s.log) {
		return false
	}
	s.log.ReplyWhenConfirmed(reply, func() *wire.Response {
		return &wire.Response{Error: cmp.Or(s.checkRestored(), wire.NewHistoryChange(historyID))}
	})
	return true
}

func (s *Split) newPage(epoch uint64, edits []*wire.Edit) *wire.Page {
	historyID, generation := s.log.History()
	return &wire.Page{
		Seq: s.state.Seq, Epoch: epoch, Owner: s.env.Self.Site, Edits: edits,
		HistoryId: historyID, Generation: generation,
		Flags: s.state.Flags & wire.FlagKeepDeleted, // Subscribers need no other.
	}
}
