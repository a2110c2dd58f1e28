package session

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// minAudienceSize is the number of sessions from which a feed delivers in passes.
	minAudienceSize = 64
	sessionsPerTurn = 512
	// passInterval is the least time between the starts of two passes.
	passInterval       = 3 * time.Millisecond
	maxMergedPageBytes = 32 << 10
)

// audience delivers a gateway feed's pages to many sessions. A pass starts after the turn that sends the
// acks and the pushes to other nodes, and takes several short turns. The pages that arrive meanwhile are
// merged for the next one. journal/fan-out.md has the figures.
type audience struct {
	feed  *feed
	timer *host.Timer
	// pendingPages wait for the next pass. The last one has lastPageBytes.
	pendingPages  []*wire.Page
	lastPageBytes int

	// The current or last pass gives pages to remaining, which brings them to seq.
	pages     []*wire.Page
	remaining []*session
	seq       uint64
	startedAt time.Duration
}

// deliverPage passes page to the sessions. previousSeq is that of the feed's head before page.
func (f *feed) deliverPage(page *wire.Page, previousSeq uint64) {
	if f.audience == nil && len(f.sessions) >= minAudienceSize {
		f.audience = &audience{feed: f, seq: previousSeq}
		f.audience.timer = f.manager.env.Clock.AfterFunc(host.NextTurnDelay, f.audience.continuePass)
	}
	if f.audience != nil {
		f.audience.addPage(page)
		return
	}
	for _, recipient := range f.sessions {
		recipient.handlePages(page)
	}
}

// getDeliveredSeq returns the seq that a session has unless it has missed a push.
func (f *feed) getDeliveredSeq() uint64 {
	if f.audience != nil {
		return f.audience.seq
	}
	return f.head.Seq
}

func (a *audience) addPage(page *wire.Page) {
	size, count := page.SizeVT(), len(a.pendingPages)
	if count == 0 || a.lastPageBytes+size > maxMergedPageBytes || !isContinuation(a.pendingPages[count-1], page) {
		merged := page.CopyHeader(nil)
		merged.Snapshot = page.Snapshot
		a.pendingPages = append(a.pendingPages, merged)
		a.lastPageBytes = 0
	}
	last := a.pendingPages[len(a.pendingPages)-1]
	last.Seq, last.Edits = page.Seq, append(last.Edits, page.Edits...)
	a.lastPageBytes += size
}

func isContinuation(previous, next *wire.Page) bool {
	return next.HistoryId == previous.HistoryId && next.Epoch == previous.Epoch && next.Flags == previous.Flags && next.Snapshot == nil &&
		len(previous.Edits) > 0 && len(next.Edits) > 0 && next.Edits[0].Seq == previous.Edits[len(previous.Edits)-1].Seq+1
}

func (a *audience) continuePass() {
	now := a.feed.manager.env.Clock.Now()
	if len(a.remaining) == 0 {
		if len(a.pendingPages) == 0 {
			a.feed.audience = nil
			return
		}
		a.pages, a.pendingPages = a.pendingPages, nil
		a.remaining = slices.Clone(a.feed.sessions)
		a.seq = a.feed.head.Seq
		a.startedAt = now
	}
	count := min(len(a.remaining), sessionsPerTurn)
	for _, recipient := range a.remaining[:count] {
		if !recipient.isClosed {
			recipient.handlePages(a.pages...)
		}
	}
	delay := host.NextTurnDelay
	a.remaining = a.remaining[count:]
	if len(a.remaining) == 0 {
		delay = max(delay, a.startedAt+passInterval-now)
	}
	a.timer.Reset(delay)
}
