package session

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// minBatchedSessionCount is the number of sessions from which a feed delivers in passes.
	minBatchedSessionCount = 64
	sessionsPerTurn        = 512
	// passInterval is the least time between the starts of two passes.
	passInterval       = 3 * time.Millisecond
	maxMergedPageBytes = 32 << 10
)

// deliveryBatcher delivers a gateway feed's pages to many sessions. A pass starts after the turn that sends the
// acks and the pushes to other nodes, and takes several short turns. The pages that arrive meanwhile are
// merged for the next one. journal/decisions/fan-out.md has the figures.
type deliveryBatcher struct {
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
	if f.batcher == nil && len(f.sessions) >= minBatchedSessionCount {
		f.batcher = &deliveryBatcher{feed: f, seq: previousSeq}
		f.batcher.timer = f.manager.env.Clock.AfterFunc(host.NextTurnDelay, f.batcher.continuePass)
	}
	if f.batcher != nil {
		f.batcher.addPage(page)
		return
	}
	for _, recipient := range f.sessions {
		recipient.handlePages(page)
	}
}

// getDeliveredSeq returns the seq that a session has unless it has missed a push.
func (f *feed) getDeliveredSeq() uint64 {
	if f.batcher != nil {
		return f.batcher.seq
	}
	return f.head.Seq
}

func (b *deliveryBatcher) addPage(page *wire.Page) {
	size, count := page.SizeVT(), len(b.pendingPages)
	if count == 0 || b.lastPageBytes+size > maxMergedPageBytes || !isContinuation(b.pendingPages[count-1], page) {
		merged := page.CopyHeader(nil)
		merged.Snapshot = page.Snapshot
		b.pendingPages = append(b.pendingPages, merged)
		b.lastPageBytes = 0
	}
	last := b.pendingPages[len(b.pendingPages)-1]
	last.Seq, last.Edits = page.Seq, append(last.Edits, page.Edits...)
	b.lastPageBytes += size
}

func isContinuation(previous, next *wire.Page) bool {
	return next.HistoryId == previous.HistoryId && next.Epoch == previous.Epoch && next.Flags == previous.Flags && next.Snapshot == nil &&
		len(previous.Edits) > 0 && len(next.Edits) > 0 && next.Edits[0].Seq == previous.Edits[len(previous.Edits)-1].Seq+1
}

func (b *deliveryBatcher) continuePass() {
	now := b.feed.manager.env.Clock.Now()
	if len(b.remaining) == 0 {
		if len(b.pendingPages) == 0 {
			b.feed.batcher = nil
			return
		}
		b.pages, b.pendingPages = b.pendingPages, nil
		b.remaining = slices.Clone(b.feed.sessions)
		b.seq = b.feed.head.Seq
		b.startedAt = now
	}
	count := min(len(b.remaining), sessionsPerTurn)
	for _, recipient := range b.remaining[:count] {
		if recipient.phase != phaseClosed {
			recipient.handlePages(b.pages...)
		}
	}
	delay := host.NextTurnDelay
	b.remaining = b.remaining[count:]
	if len(b.remaining) == 0 {
		delay = max(delay, b.startedAt+passInterval-now)
	}
	b.timer.Reset(delay)
}
