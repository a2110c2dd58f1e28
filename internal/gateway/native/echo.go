package native

import (
	"sync/atomic"

	"github.com/bivane/fabric/internal/format/wire"
)

// minHeldEchoBytes takes 130 ms at 1 Mbit/s.
const minHeldEchoBytes = 16 << 10

// echoHold keeps the result of a large Append ahead of the page that returns its edits to their author.
// On a slow link, a save would otherwise take as long as the upload and a download together.
type echoHold struct {
	submittedClientSeq atomic.Uint64
	// The event loop owns these fields. The subscription is paused while page is not nil.
	answeredClientSeq uint64
	page              *wire.Page
}

// holdPage keeps page, and returns true, if it has large edits of clientID that still await their result.
func (h *echoHold) holdPage(page *wire.Page, clientID string) bool {
	submittedClientSeq, echoBytes := h.submittedClientSeq.Load(), 0
	if submittedClientSeq <= h.answeredClientSeq {
		return false
	}
	for _, edit := range page.Edits {
		if edit.ClientId == clientID && h.answeredClientSeq < edit.ClientSeq && edit.ClientSeq <= submittedClientSeq {
			echoBytes += len(edit.Data)
		}
	}
	if echoBytes >= minHeldEchoBytes {
		h.page = page
	}
	return h.page != nil
}

// releaseEcho runs on the event loop, after the result of the edits up to lastClientSeq.
func (s *session) releaseEcho(lastClientSeq uint64) {
	page := s.echo.page
	s.echo.page = nil
	s.echo.answeredClientSeq = max(s.echo.answeredClientSeq, lastClientSeq)
	if page != nil && s.HandlePage(page) {
		go s.connection.withSession(s.id, func(*session) { s.handle.Resume() })
	}
}
