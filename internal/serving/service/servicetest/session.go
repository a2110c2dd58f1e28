package servicetest

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

type session struct {
	service  *Service
	options  service.OpenOptions
	listener service.Listener
	// document is nil unless the session is subscribed.
	document     *document
	deliveredSeq uint64
	historyID    atomic.Uint64
	paused       bool
	presence     []byte
	clientName   string
	// requiredHistoryID is 0 until RequireHistory.
	requiredHistoryID atomic.Uint64
}

// Open implements service.Service. Its route token is the owner's site name.
func (s *Service) Open(options service.OpenOptions, listener service.Listener) service.Session {
	opened := &session{service: s, options: options, listener: listener, deliveredSeq: options.After}
	opened.historyID.Store(options.HistoryID)
	s.postTask(opened.startSubscription)
	return opened
}

// ListSessions returns the options of a document's open sessions, oldest first.
func (s *Service) ListSessions(documentID string) (options []service.OpenOptions) {
	s.Run(func() {
		if document := s.documents[documentID]; document != nil {
			for _, session := range document.sessions {
				options = append(options, session.options)
			}
		}
	})
	return options
}

func (s *session) startSubscription() {
	document, _, failure := s.service.findDocument(s.options.DocumentID, s.options.Editor)
	if failure == nil && !s.historyID.CompareAndSwap(0, document.historyID) && s.historyID.Load() != document.historyID {
		failure = wire.NewHistoryChange(s.historyID.Load())
	}
	if failure != nil {
		s.listener.HandleError(failure)
		return
	}
	if s.options.KeepsDeleted {
		document.flags |= wire.FlagKeepDeleted
	}
	var states []*wire.Presence
	for _, other := range document.sessions {
		if other.presence != nil {
			states = append(states, &wire.Presence{ClientId: other.options.ClientID, Subject: other.options.Subject, Data: other.presence})
		}
	}
	if !document.hasEditor() {
		document.seqBeforeEditors = document.seq
	}
	s.document = document
	document.sessions = append(document.sessions, s)
	if s.options.SkipHistory {
		s.deliveredSeq = document.seq
	}
	head := document.readPage(s.deliveredSeq, nil)
	s.listener.HandleOpened(head, service.RouteStatistics{})
	s.listener.HandleRouteToken([]byte(document.owner))
	s.catchUp()
	if len(states) > 0 {
		s.listener.HandlePresence(states)
	}
}

func (s *session) catchUp() {
	for s.document != nil && !s.paused && s.deliveredSeq < s.document.seq {
		s.deliverPage(s.document.readPage(s.deliveredSeq, nil))
	}
}

func (s *session) deliverPage(page *wire.Page) {
	lastSeq := page.Snapshot.GetSeq()
	if len(page.Edits) > 0 {
		lastSeq = page.Edits[len(page.Edits)-1].Seq
	}
	if !s.paused && lastSeq > s.deliveredSeq {
		s.deliveredSeq = lastSeq
		s.paused = !s.listener.HandlePage(page)
	}
}

func (s *session) Append(edits *wire.Append, done func(*wire.Response)) {
	edits.Subject = s.options.Subject
	historyID := cmp.Or(s.requiredHistoryID.Load(), s.historyID.Load())
	s.service.Submit(s.options.DocumentID, &wire.Request{HistoryId: historyID, Operation: &wire.Request_Append{Append: edits}}, done)
}

func (s *session) RequireHistory(historyID uint64) { s.requiredHistoryID.Store(historyID) }

func (s *session) SetPresence(data []byte) {
	s.service.postTask(func() { s.publishPresence(data) })
}

func (s *session) publishPresence(data []byte) {
	if s.document == nil || data == nil && s.presence == nil {
		return
	}
	s.presence = data
	changes := []*wire.Presence{{ClientId: s.options.ClientID, Subject: s.options.Subject, Data: data, Removed: data == nil}}
	for _, other := range s.document.sessions {
		if other != s {
			other.listener.HandlePresence(changes)
		}
	}
}

func (s *session) Broadcast(message *wire.Broadcast) {
	message.ClientId, message.Subject = s.options.ClientID, s.options.Subject
	s.service.postTask(func() {
		if s.document == nil {
			return
		}
		for _, other := range s.document.sessions {
			if other != s {
				service.DeliverBroadcast(other.listener, message)
			}
		}
	})
}

func (s *session) SetHidden(isHidden bool) {
	s.service.postTask(func() { s.options.IsHidden = isHidden })
}

func (s *session) SetClientName(name string) {
	s.service.postTask(func() { s.clientName = name })
}

// ListClientNames returns what SetClientName has set in each of a document's open sessions, oldest first.
func (s *Service) ListClientNames(documentID string) (names []string) {
	s.Run(func() {
		for _, session := range s.documents[documentID].sessions {
			names = append(names, session.clientName)
		}
	})
	return names
}

func (s *session) Resume() {
	s.service.postTask(func() {
		s.paused = false
		s.catchUp()
	})
}

func (s *session) Close() {
	s.service.postTask(func() {
		if s.document == nil {
			return
		}
		s.publishPresence(nil)
		s.document.sessions = slices.DeleteFunc(s.document.sessions, func(other *session) bool { return other == s })
		s.document = nil
	})
}
