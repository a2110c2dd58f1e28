package native

import (
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/pagememo"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/serving/service"
)

// Each resumed session adds a page to the queue some time later, so they are resumed in batches.
const (
	resumeBatchSize = 32
	resumeInterval  = time.Millisecond
)

// The methods of service.Listener run on the event loop, without connection.mutex.
var _ service.PresenceRefusalListener = (*session)(nil)

func (s *session) HandleOpened(head *wire.Page, route service.RouteStatistics) {
	if pending := s.catchUp; s.connection.config.YjsMerger.NeedsMerge(&pending.options, pending.vector, head) {
		pending.head = head
	} else {
		s.catchUp = nil
		s.finishOpen()
	}
	s.openedSeq = head.Seq
	opened := &protocol.Opened{
		Seq: head.Seq, Epoch: head.Epoch, Owner: head.Owner, HistoryId: head.HistoryId, Subject: s.subject,
		Route: convert.Route(route.ForwardCount, route.LookupHops, route.RedirectCount),
	}
	if head.Residency != "" {
		opened.Residency = new(head.Residency)
	}
	s.connection.sendMessage(&protocol.ServerMessage{Id: s.id, Body: &protocol.ServerMessage_Opened{Opened: opened}})
}

func (s *session) HandlePage(page *wire.Page) bool {
	if page = s.merge.omitMergedEdits(page); page == nil {
		return true
	}
	if s.isYjs {
		page = s.echo.omitEchoData(page, s.clientID)
	}
	if pending := s.catchUp; pending != nil {
		s.catchUp = nil
		go s.deliverMergedPage(pending, page)
		return false
	}
	if s.echo.holdPage(page, s.clientID) {
		return false
	}
	c := s.connection
	if s.isDownload(page) {
		go s.deliverLargePage(page)
		return false
	}
	return c.socket.SendDelivery(c.pages.encodeMessage(s.id, page)) || !c.pauseIfCongested(s)
}

// isDownload reports whether page is sent from outside the event loop. That pauses the subscription, after
// which a current session would have to read the edits that it has missed. So a push is a download only if
// it exceeds every ordinary edit.
func (s *session) isDownload(page *wire.Page) bool {
	return pagememo.IsLarge(page) && (page.Snapshot != nil || page.Edits[0].Seq <= s.openedSeq ||
		page.Edits[len(page.Edits)-1].Seq < page.Seq || pagememo.CountDataBytes(page) > protocol.MaxMessageBytes)
}

// pauseIfCongested makes s wait for OnDrain, unless the socket has drained and none would follow.
func (c *connection) pauseIfCongested(s *session) (isPaused bool) {
	c.pausedMutex.Lock()
	defer c.pausedMutex.Unlock()
	if isPaused = c.socket.IsCongested() || c.socket.Context().Err() != nil; isPaused {
		c.paused = append(c.paused, s)
	}
	return isPaused
}

func (s *session) HandleRouteToken(token []byte) {
	s.connection.sendMessage(&protocol.ServerMessage{Id: s.id, Body: &protocol.ServerMessage_RouteToken{RouteToken: token}})
}

func (s *session) IsReadyForPresence() bool { return !s.connection.socket.HasBacklog() }

func (s *session) HandlePresence(changes []*wire.Presence) {
	buffer := scratchPool.Get().(*scratch)
	s.connection.socket.SendDelivery(appendPresenceMessage(buffer[:0], s.id, changes))
	scratchPool.Put(buffer)
}

func (s *session) HandlePresenceRefusal(failure *protocol.Error) {
	s.connection.sendAnswer(&protocol.ServerMessage{Id: s.id, Body: &protocol.ServerMessage_PresenceRefused{PresenceRefused: failure}}, failure)
}

func (s *session) HandleError(cause *wire.Error) {
	if failure := problem.FromWire(cause); s.endsSession(failure) {
		go s.connection.withSession(s.id, func(*session) { s.endSession(failure) })
	} else {
		s.sendStalled(failure)
	}
}

// endsSession reports whether failure closes the session. An open that finds no capacity waits in its client, where it
// costs the node nothing. One with edits stays, because closing it would discard their acks.
func (s *session) endsSession(failure *protocol.Error) bool {
	return !failure.Retryable || failure.Code == protocol.CodeOverloaded && s.isOpening.Load() && s.echo.submittedClientSeq.Load() == 0
}

func (s *session) sendStalled(failure *protocol.Error) {
	s.connection.sendAnswer(&protocol.ServerMessage{Id: s.id, Body: &protocol.ServerMessage_Stalled{Stalled: failure}}, failure)
}

// resumeSessions resumes paused sessions until none is left or the socket is congested again.
func (c *connection) resumeSessions() {
	for batch := c.takePausedSessions(false); len(batch) > 0; batch = c.takePausedSessions(true) {
		for _, paused := range batch {
			c.withSession(paused.id, func(s *session) { s.handle.Resume() })
		}
		if len(batch) == resumeBatchSize {
			time.Sleep(resumeInterval)
		}
	}
}

// takePausedSessions returns the next batch. Only one goroutine at a time gets batches; it sets
// continuing after its first.
func (c *connection) takePausedSessions(continuing bool) (batch []*session) {
	c.pausedMutex.Lock()
	defer c.pausedMutex.Unlock()
	if c.resuming && !continuing {
		return nil
	}
	if !c.socket.IsCongested() {
		count := min(len(c.paused), resumeBatchSize)
		batch, c.paused = c.paused[:count], c.paused[count:]
	}
	if len(c.paused) == 0 {
		c.paused = nil
	}
	c.resuming = len(batch) > 0
	return batch
}
