package session

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// checkHistory returns the error of response for a client that has seen historyID, which may be 0. For
// such a client, a missing document is one that a restore has not brought back.
func checkHistory(historyID uint64, response *wire.Response) *wire.Error {
	isMissing := response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_NOT_FOUND
	if historyID != 0 && (isMissing || response.Page != nil && response.Page.HistoryId != historyID) {
		return wire.NewHistoryChange(historyID)
	}
	return response.Error
}

// startHistory makes the feed follow the later history of page, whose seq and epoch may be lower than
// the head's. The sessions that are open belong to the replaced history, and end.
func (f *feed) startHistory(page *wire.Page) {
	f.head = nil
	f.advanceHead(page)
	f.sendPage(page)
	if f.batcher != nil {
		f.batcher.seq = page.Seq
	}
	for _, replaced := range slices.Clone(f.sessions) {
		replaced.handlePages()
	}
}
