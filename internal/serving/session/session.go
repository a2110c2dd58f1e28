package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/broadcast"
	"github.com/bivane/fabric/internal/serving/cache"
	"github.com/bivane/fabric/internal/serving/routing"
	"github.com/bivane/fabric/internal/serving/service"
	"github.com/bivane/fabric/internal/serving/timing"
)

// phase is a step in the life of a session. It only advances, and phaseClosed may follow any other.
type phase uint8

const (
	// phaseOpening repeats a subscribing read until one succeeds.
	phaseOpening phase = iota
	// phaseOpen receives pushes, and reads whatever it has missed.
	phaseOpen
	// phaseClosed reports nothing to its listener, but its appends still finish.
	phaseClosed
)

var errPresenceFull = protocol.NewError(protocol.CodePresenceTooLarge,
	"the presence of all the document's sessions would exceed %d bytes", maxAdmittedPresenceBytes)

// session is one client's open document.
type session struct {
	feed *feed
	// feedIndex is the position in feed.sessions, until the session is closed.
	feedIndex int
	options   service.OpenOptions
	listener  service.Listener
	appends   appendQueue
	presence  presenceEdge
	// presenceReader is nil unless the session receives presence and its feed has any.
	presenceReader *broadcast.Reader[*wire.Presence]
	// broadcasts is nil until the session sends one.
	broadcasts *sessionBroadcasts
	phase      phase
	// hasReportedOpen is set in phaseOpening only by a writer's first commit.
	hasReportedOpen bool
	writer          writerOpen
	personID        uint32
	// seqBeforeEditors is nil until phaseOpen. It is reported once isYjsEditor is set.
	seqBeforeEditors *uint64
	isYjsEditor      bool
	// cursor is the last seq that the listener has.
	cursor uint64
	// epoch is that of the last route token.
	epoch uint64
	// isReading is set from the start of a read until the next one may start.
	isReading bool
	// demand is that of the last read, or nil.
	demand *cache.Demand
	// isPaused is set while the listener accepts no page.
	isPaused bool
	// readTimer is nil unless the listener has waited for a read since readStartedAt.
	readTimer     *host.Timer
	readStartedAt time.Duration
}

// Open implements service.Service.
func (m *Manager) Open(options service.OpenOptions, listener service.Listener) service.Session {
	gatewayFeed := m.getFeed(feedID{location.DocumentKey(options.DocumentID), wire.Tier_TIER_GATEWAY})
	opened := &session{
		feed: gatewayFeed, options: options, listener: listener, cursor: options.After,
		appends: appendQueue{
			manager: m, key: gatewayFeed.key, historyID: options.HistoryID, routeToken: options.RouteToken, tenant: options.Tenant, residency: options.Residency,
		},
	}
	opened.feedIndex, gatewayFeed.sessions = len(gatewayFeed.sessions), append(gatewayFeed.sessions, opened)
	if options.Editor {
		opened.personID = wire.ComputePersonID(options.Subject, options.ClientID)
		gatewayFeed.countEditor(1)
	}
	if options.IsProvisional {
		m.env.Clock.AfterFunc(provisionalPeriod, opened.endProvisionalPeriod)
	}
	m.sessionCount++
	if m.shouldConfirmByCommit(&options) {
		opened.awaitFirstAppend()
		return opened
	}
	opened.startReadTimer(options.Elapsed)
	if options.HasEdits && options.SuspectedSite == "" && m.env.Admission.IsBusy() {
		opened.deferFirstRead()
	}
	opened.catchUp()
	return opened
}

// deferFirstRead is for a session that has passed the queue of opens with its edits. Only they have
// priority, and the read costs more than they do, so it follows their answer and then waits as other opens do.
func (s *session) deferFirstRead() {
	s.isReading = true
	s.appends.awaitAnswer(s.queueFirstRead)
}

func (s *session) queueFirstRead() {
	controller := s.feed.manager.env.Admission
	controller.Post(admission.Read, func() {
		controller.PaceStart(admission.Read, func() bool {
			s.resumeReading()
			return s.isReading
		})
	})
}

func (s *session) resumeReading() {
	s.isReading = false
	s.catchUp()
}

// catchUp starts the read that opens the session or that fetches what it has missed.
func (s *session) catchUp() {
	needsRead := s.phase == phaseOpening || s.phase == phaseOpen && s.cursor < s.feed.getDeliveredSeq()
	if !needsRead || s.isPaused {
		return
	}
	if s.readTimer == nil {
		s.startReadTimer(0)
	}
	if s.isReading {
		return
	}
	s.isReading = true
	if s.phase == phaseOpen {
		s.demand = s.feed.manager.cache.ReadCommitted(s.feed.key, s.feed.head, s.cursor, s.handleRead)
		return
	}
	read := &wire.Read{
		After: s.cursor, Create: s.options.Editor && s.options.HistoryID == 0, KeepDeleted: s.options.KeepsDeleted,
		Subscribe: &wire.Interest{SuspectedSite: s.options.SuspectedSite},
	}
	if s.options.SkipHistory {
		read.Limit = new(uint32(0))
	}
	request := &wire.Request{Tenant: uint32(s.options.Tenant), RouteToken: s.options.RouteToken, Operation: &wire.Request_Read{Read: read}}
	request.Residency = s.options.Residency
	if read.KeepDeleted {
		request.HistoryId = s.options.HistoryID // Another history refuses the session, so it must not get the flag.
	}
	request.SetElapsed(s.feed.manager.env.Clock.Now() - s.readStartedAt)
	logged := timing.Request{Key: s.feed.key, Operation: "open", ReceivedAt: s.readStartedAt, StartedAt: s.feed.manager.env.Clock.Now()}
	logged.ShareWait, s.options.ShareWait = s.options.ShareWait, 0
	s.demand = s.feed.manager.cache.Read(s.feed.key, request, s.feed, cache.SmallPage, func(response *wire.Response) {
		s.feed.manager.slowLog.RecordResponse(logged, response)
		s.handleRead(response)
	})
}

// startReadTimer tells the listener if its next page is still deferred or in transfer at readTimeout, of which
// elapsed has passed. The read continues.
func (s *session) startReadTimer(elapsed time.Duration) {
	clock := s.feed.manager.env.Clock
	s.readStartedAt = clock.Now() - elapsed
	s.readTimer = clock.AfterFunc(max(0, readTimeout-elapsed), func() {
		// The listener has its answer, so a read that is still deferred gets a whole timeout.
		s.readStartedAt = clock.Now()
		s.handleError(newReadTimeout())
	})
}

func (s *session) stopReadTimer() {
	s.readTimer.Stop()
	s.readTimer = nil
}

func (s *session) handleRead(response *wire.Response) {
	s.stopReadTimer()
	if s.phase == phaseClosed {
		return
	}
	if failure := checkHistory(s.options.HistoryID, response); failure != nil {
		s.handleError(failure)
		s.feed.manager.scheduleRead(max(reattachDelay, time.Duration(failure.RetryAfterMs)*time.Millisecond), s.resumeReading)
		return
	}
	page := response.Page
	s.feed.manager.chargePage(s.options.Tenant, page)
	s.isReading = false
	if s.phase != phaseOpen {
		s.phase = phaseOpen
		s.seqBeforeEditors = getSeqBeforeEditors(page)
		if !s.hasReportedOpen {
			s.reportOpened(page, response)
		}
		s.startPresence()
		s.flushBroadcasts()
	}
	s.handlePages(page)
}

// reportOpened passes head to the listener, with the route of response. Every later read continues from there.
func (s *session) reportOpened(head *wire.Page, response *wire.Response) {
	s.hasReportedOpen = true
	s.options.HistoryID, s.appends.historyID = head.HistoryId, cmp.Or(s.appends.historyID, head.HistoryId)
	if s.options.SkipHistory {
		s.cursor, s.options.SkipHistory = head.Seq, false
	}
	s.listener.HandleOpened(head, service.RouteStatistics{
		ForwardCount: response.ForwardCount, LookupHops: response.LookupHops, RedirectCount: response.RedirectCount,
	})
}

func (s *session) handlePages(pages ...*wire.Page) {
	if s.phase != phaseOpen {
		return
	}
	if s.feed.head.HistoryId != s.options.HistoryID {
		s.handleError(wire.NewHistoryChange(s.options.HistoryID))
		return
	}
	s.reportYjsEditor()
	if head := s.feed.head; head.Epoch > s.epoch {
		s.epoch = head.Epoch
		s.listener.HandleRouteToken(routing.NewToken(head.Epoch, head.Owner))
	}
	for _, page := range pages {
		if unseen, lastSeq := trimPage(page, s.cursor); unseen != nil && !s.isPaused && page.HistoryId == s.options.HistoryID {
			s.cursor = lastSeq
			s.stopReadTimer()
			s.isPaused = !s.listener.HandlePage(s.resolveAliases(unseen))
		}
	}
	s.catchUp()
}

// trimPage returns the part of page that continues from cursor and its last seq, or nil if none does.
func trimPage(page *wire.Page, cursor uint64) (unseen *wire.Page, lastSeq uint64) {
	previousSeq := page.Snapshot.GetSeq()
	if len(page.Edits) > 0 {
		previousSeq = page.Edits[0].Seq - 1
	}
	lastSeq = previousSeq + uint64(len(page.Edits))
	switch {
	case lastSeq <= cursor || page.Snapshot == nil && previousSeq > cursor:
		return nil, 0
	case previousSeq > cursor || page.Snapshot == nil && previousSeq == cursor:
		return page, lastSeq
	default:
		return page.CopyHeader(page.Edits[cursor-previousSeq:]), lastSeq
	}
}

func (s *session) handleError(failure *wire.Error) {
	s.listener.HandleError(failure)
	if !failure.IsRetryable() {
		s.Close()
	}
}

// Append implements service.Session.
func (s *session) Append(edits *wire.Append, done func(*wire.Response)) {
	edits.Subject, edits.AllowsAlias = s.options.Subject, !edits.RefusesAlias
	edits.PersonId, edits.IsBot = s.personID, s.options.IsBot || s.options.IsProvisional
	if s.writer.phase == writerAwaitingAppend {
		done = s.requestHead(edits, done)
	}
	s.appends.addAppend(edits, done)
}

// RequireHistory implements service.Session.
func (s *session) RequireHistory(historyID uint64) { s.appends.historyID = historyID }

// SetPresence implements service.Session.
func (s *session) SetPresence(data []byte) {
	if s.phase == phaseClosed || data == nil && s.feed.presence == nil {
		return
	}
	s.expediteWriterRead()
	presence := s.feed.getPresence()
	change := &wire.Presence{ClientId: s.options.ClientID, Subject: s.options.Subject, Data: data, Removed: data == nil}
	if !presence.table.canAdmit(&s.presence, change) {
		service.ReportPresenceRefusal(s.listener, errPresenceFull)
		return
	}
	presence.table.applyChange(&s.presence, change)
	presence.scheduleFlush()
}

// Resume implements service.Session.
func (s *session) Resume() {
	s.isPaused = false
	s.catchUp()
}

// Close implements service.Session.
func (s *session) Close() {
	if s.phase == phaseClosed {
		return
	}
	s.stopPresence()
	s.phase = phaseClosed
	s.demand.Cancel()
	s.writer.timer.Stop()
	s.writer = writerOpen{}
	s.stopReadTimer()
	s.feed.manager.sessionCount--
	s.feed.removeSession(s)
	if s.options.Editor {
		s.feed.countEditor(-1)
	}
	s.feed.reportInterest()
}

// removeSession moves the last session to the index of removed, so that the departure of a crowd takes linear time.
func (f *feed) removeSession(removed *session) {
	lastIndex := len(f.sessions) - 1
	f.sessions[removed.feedIndex], f.sessions[lastIndex].feedIndex = f.sessions[lastIndex], removed.feedIndex
	f.sessions = slices.Delete(f.sessions, lastIndex, lastIndex+1)
}
