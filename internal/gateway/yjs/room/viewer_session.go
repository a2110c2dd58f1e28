package room

import (
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// viewerSession is a read-only session that subscribes again if its first page needs an erasure.
type viewerSession struct {
	eraser   *eraser
	options  service.OpenOptions
	listener service.Listener

	// Calls to the Service may block, so the event loop never takes mutex.
	mutex        sync.Mutex
	subscription service.Session
	presence     []byte
	isClosed     bool
}

// openSubscription replaces the previous subscription, if any.
func (s *viewerSession) openSubscription(phase viewerPhase) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	if s.subscription != nil {
		defer s.subscription.Close()
	}
	s.subscription = s.eraser.handler.config.Service.Open(s.options, &viewerListener{
		viewerSession: s, phase: phase, receivedAt: time.Now().Add(-s.options.Elapsed),
	})
	s.options.Elapsed = 0
	if s.presence != nil {
		s.subscription.SetPresence(s.presence)
	}
}

func (s *viewerSession) reopenAfterErasure(version documentVersion, receivedAt time.Time) {
	if failure := s.eraser.eraseDeletedContent(version, receivedAt); failure != nil {
		s.listener.HandleError(failure)
		time.AfterFunc(compactionRetryDelay, func() { s.openSubscription(phaseUnchecked) })
		return
	}
	s.openSubscription(phaseServing)
}

func (s *viewerSession) Append(*wire.Append, func(*wire.Response)) {
	panic("Append was called on a session without OpenOptions.Editor")
}

// RequireHistory has no effect, because a viewer does not append.
func (s *viewerSession) RequireHistory(uint64) {}

func (s *viewerSession) SetPresence(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.presence = data
	s.subscription.SetPresence(data)
}

// SetHidden and SetClientName have no effect, because placement ignores viewers.
func (s *viewerSession) SetHidden(bool)       {}
func (s *viewerSession) SetClientName(string) {}

func (s *viewerSession) Resume() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.subscription.Resume()
}

func (s *viewerSession) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.subscription.Close()
}

type viewerPhase int

const (
	// phaseUnchecked waits for the first page, and passes on only errors.
	phaseUnchecked viewerPhase = iota
	// phaseAbandoned passes on nothing, because another subscription will replace this one.
	phaseAbandoned
	phaseServing
)

// viewerListener is the listener of one subscription of a viewerSession. The event loop owns it.
type viewerListener struct {
	*viewerSession
	phase      viewerPhase
	receivedAt time.Time
}

func (l *viewerListener) HandleOpened(head *wire.Page, route service.RouteStatistics) {
	if l.phase == phaseUnchecked && l.eraser.needsErasure(l.options.DocumentID, nil, head) {
		l.phase = phaseAbandoned
		go l.reopenAfterErasure(getVersion(l.options.DocumentID, head), l.receivedAt)
		return
	}
	l.phase = phaseServing
	l.listener.HandleOpened(head, route)
}

func (l *viewerListener) HandlePage(page *wire.Page) bool {
	return l.phase == phaseServing && l.listener.HandlePage(page)
}

func (l *viewerListener) HandleRouteToken(token []byte) {
	if l.phase == phaseServing {
		l.listener.HandleRouteToken(token)
	}
}

func (l *viewerListener) HandlePresence(changes []*wire.Presence) {
	if l.phase == phaseServing {
		l.listener.HandlePresence(changes)
	}
}

func (l *viewerListener) HandleError(failure *wire.Error) {
	if l.phase != phaseAbandoned {
		l.listener.HandleError(failure)
	}
}

func (l *viewerListener) HandlePresenceRefusal(failure *protocol.Error) {
	if l.phase != phaseAbandoned {
		service.ReportPresenceRefusal(l.listener, failure)
	}
}
