package native

import (
	"slices"
	"sync/atomic"

	"github.com/bivane/fabric/internal/format/wire"
)

// minLargeEchoBytes takes 130 ms at 1 Mbit/s.
const minLargeEchoBytes = 16 << 10

// echoHold keeps the result of a large Append ahead of the page that returns its edits to their author.
// On a slow link, a save would otherwise take as long as the upload and a download together.
type echoHold struct {
	submittedClientSeq atomic.Uint64
	// uploadClientID is the string that is the author of a Yjs session's last StoreYjsUpdate.
	uploadClientID atomic.Value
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
	if echoBytes >= minLargeEchoBytes {
		h.page = page
	}
	return h.page != nil
}

// omitEchoData returns page without the data of the large edits that a Yjs session has sent itself. The acks
// of its later typing would wait behind that download.
func (h *echoHold) omitEchoData(page *wire.Page, clientID string) *wire.Page {
	result := page
	for index, edit := range page.Edits {
		if len(edit.Data) < minLargeEchoBytes {
			continue
		}
		if edit.ClientId == h.uploadClientID.Load() || edit.ClientId == clientID && edit.ClientSeq <= h.submittedClientSeq.Load() {
			if result == page {
				result = page.CopyHeader(slices.Clone(page.Edits))
				result.Snapshot = page.Snapshot
			}
			result.Edits[index] = edit.CopyWithData(nil)
		}
	}
	return result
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
