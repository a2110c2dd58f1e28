package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/node/eventloop"
	"github.com/bivane/fabric/internal/serving/service"
)

// concurrentService makes the fabric's Service safe for any goroutine. No method blocks, so a caller
// may hold a lock that its callbacks take.
type concurrentService struct {
	loop       *eventloop.Loop
	service    service.Service
	ackLatency prometheus.Observer
}

func (s *concurrentService) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	if request.GetAppend() != nil {
		done = s.measureAck(done)
	}
	s.loop.Admission().Post(admission.Edit, func() { s.service.Submit(documentID, request, done) })
}

func (s *concurrentService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	session := &concurrentSession{parent: s}
	s.loop.Admission().Post(admission.Edit, func() { session.session = s.service.Open(options, listener) })
	return session
}

func (s *concurrentService) measureAck(done func(*wire.Response)) func(*wire.Response) {
	startedAt := s.loop.Now()
	return func(response *wire.Response) {
		if len(response.Acks) > 0 {
			s.ackLatency.Observe((s.loop.Now() - startedAt).Seconds())
		}
		done(response)
	}
}

type concurrentSession struct {
	parent *concurrentService
	// session belongs to the event loop.
	session service.Session
}

func (s *concurrentSession) Append(edits *wire.Append, done func(*wire.Response)) {
	measured := s.parent.measureAck(done)
	s.parent.loop.Admission().Post(admission.Edit, func() { s.session.Append(edits, measured) })
}

func (s *concurrentSession) SetPresence(data []byte) {
	s.parent.loop.Admission().Post(admission.Edit, func() { s.session.SetPresence(data) })
}

func (s *concurrentSession) SetHidden(isHidden bool) {
	s.parent.loop.Admission().Post(admission.Edit, func() { s.session.SetHidden(isHidden) })
}

func (s *concurrentSession) SetClientName(name string) {
	s.parent.loop.Admission().Post(admission.Edit, func() { s.session.SetClientName(name) })
}

func (s *concurrentSession) Resume() {
	s.parent.loop.Admission().Post(admission.Edit, func() { s.session.Resume() })
}

func (s *concurrentSession) Close() {
	s.parent.loop.Admission().Post(admission.Edit, func() { s.session.Close() })
}
