package session

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

// A writer is an editor's session that skips the history. Most writers append and close, and their subscribing read costs
// as much as the append. While many arrive, the commit of a writer's first edit therefore confirms its open, and the read
// follows only if the session lasts. That read starts before the first edit, so the session misses no edit.
// journal/decisions/mass-opens.md has the figures.
const (
	// firstAppendTimeout covers the time between a client's Open and the Append that it sends right behind it.
	firstAppendTimeout = 5 * time.Millisecond
	// subscriptionDelay exceeds the time in which a client answers an ack with Close.
	subscriptionDelay = 250 * time.Millisecond
	// A gateway subscribes writersPerSecond writers at once, after a burst of writerBurstCount.
	writersPerSecond, writerBurstCount = 200, 50
	// Above massWritersPerSecond it subscribes none at once, because those few would take 3% of the event loop.
	massWritersPerSecond = 2000
)

// writerPhase is the progress of a session's writerOpen.
type writerPhase uint8

const (
	// writerReading is that of a session whose first read does not wait for a commit, or no longer does.
	writerReading writerPhase = iota
	writerAwaitingAppend
	writerAwaitingCommit
	// writerConfirmed lasts from the report of the open until subscriptionDelay has passed.
	writerConfirmed
)

// writerOpen holds back the first read of a writer.
type writerOpen struct {
	phase writerPhase
	// timer starts the read. It is pending unless the phase is writerReading.
	timer *host.Timer
}

func (m *Manager) shouldConfirmByCommit(options *service.OpenOptions) bool {
	isWriter := options.Editor && options.SkipHistory && !options.KeepsDeleted && options.SuspectedSite == ""
	return isWriter && m.env.ClusterVersion.IsFinalized() && m.countWriter()
}

// countWriter reports whether a new writer is above the rate of those that subscribe at once.
func (m *Manager) countWriter() (isAboveRate bool) {
	const interval = time.Second / massWritersPerSecond
	now := m.env.Clock.Now()
	isMassOpen := m.writerBacklogEndsAt-now >= writerBurstCount*interval
	m.writerBacklogEndsAt = min(max(m.writerBacklogEndsAt, now)+interval, now+subscriptionDelay)
	return isMassOpen || !m.writerBudget.tryTake(rateLimit{writersPerSecond, writerBurstCount}, now, 1)
}

func (s *session) awaitFirstAppend() {
	clock := s.feed.manager.env.Clock
	s.isReading, s.readStartedAt = true, clock.Now()-s.options.Elapsed
	s.writer = writerOpen{writerAwaitingAppend, clock.AfterFunc(firstAppendTimeout, s.startWriterRead)}
}

// requestHead takes the first append of a writer, and returns the callback for its response.
func (s *session) requestHead(edits *wire.Append, done func(*wire.Response)) func(*wire.Response) {
	if wire.HasYjsContent(edits.Flags) {
		s.expediteWriterRead() // The owner would return no head.
		return done
	}
	edits.NeedsHead, s.writer.phase = true, writerAwaitingCommit
	s.writer.timer.Reset(max(0, timeouts.Request/2-s.options.Elapsed))
	return func(response *wire.Response) {
		head := response.Page
		response.Page = nil
		if s.writer.phase == writerAwaitingCommit && head != nil && checkHistory(s.options.HistoryID, &wire.Response{Page: head}) == nil {
			s.writer.phase = writerConfirmed
			s.writer.timer.Reset(subscriptionDelay)
			s.reportOpened(head, response)
		} else {
			s.expediteWriterRead()
		}
		done(response)
	}
}

// expediteWriterRead ends any wait for the first read, because the session needs its subscription or its open has no commit.
func (s *session) expediteWriterRead() {
	if s.writer.phase != writerReading {
		s.writer.phase = writerReading
		s.writer.timer.Reset(0)
	}
}

func (s *session) startWriterRead() {
	if s.writer = (writerOpen{}); !s.hasReportedOpen {
		s.startReadTimer(s.feed.manager.env.Clock.Now() - s.readStartedAt)
	}
	s.queueFirstRead()
}
