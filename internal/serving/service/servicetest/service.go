// Package servicetest provides an in-memory service.Service for tests of the client protocols.
//
// Like a node, it runs every callback on one event loop goroutine. Several gateways may share one
// Service to model the sites of a cluster.
package servicetest

import (
	"sync"
	"testing"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// The placement of every new document.
const (
	OwnerSite   = "paris"
	ReplicaSite = "london"
)

// Interceptor replaces the handling of a request, on the event loop. It may call execute to apply
// the request. It calls done once, possibly in a later Service.Run.
type Interceptor func(documentID string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response))

// Service is an in-memory service.Service. It is safe for concurrent use.
type Service struct {
	tasks   chan func()
	stopped chan struct{}

	documents   map[string]*document
	interceptor Interceptor
}

var _ service.Service = (*Service)(nil)

// New starts a Service that stops when the test ends.
func New(t testing.TB) *Service {
	s := &Service{
		tasks:     make(chan func(), 4096),
		stopped:   make(chan struct{}),
		documents: map[string]*document{},
	}
	var loop sync.WaitGroup
	loop.Go(s.runLoop)
	t.Cleanup(func() {
		close(s.stopped)
		loop.Wait()
	})
	return s
}

func (s *Service) runLoop() {
	for {
		select {
		case task := <-s.tasks:
			task()
		case <-s.stopped:
			return
		}
	}
}

func (s *Service) postTask(task func()) {
	select {
	case s.tasks <- task:
	case <-s.stopped:
	}
}

// Run runs task on the event loop, after all earlier calls, and waits for it.
func (s *Service) Run(task func()) {
	finished := make(chan struct{})
	s.postTask(func() {
		task()
		close(finished)
	})
	select {
	case <-finished:
	case <-s.stopped:
	}
}

// SetInterceptor routes every later Submit and Append through interceptor. Nil removes it.
func (s *Service) SetInterceptor(interceptor Interceptor) {
	s.Run(func() { s.interceptor = interceptor })
}

// FailSessions reports failure to every session of a document.
func (s *Service) FailSessions(documentID string, failure *wire.Error) {
	s.Run(func() { s.documents[documentID].failSessions(failure) })
}

// ReplaceHistory keeps only the snapshot and the edits up to seq, as a restore does, and ends the sessions.
func (s *Service) ReplaceHistory(documentID string, seq uint64) {
	s.Run(func() {
		d := s.documents[documentID]
		d.failSessions(wire.NewHistoryChange(d.historyID))
		keptCount := seq - d.snapshot.GetSeq()
		for _, edit := range d.edits[keptCount:] {
			window := d.clients[edit.ClientId]
			window.lastClientSeq--
			window.edits = window.edits[:max(0, len(window.edits)-1)]
			d.editBytes -= len(edit.Data)
		}
		d.seq, d.edits = seq, d.edits[:keptCount:keptCount]
		d.historyID++
	})
}

// AddFlags sets wire.DocumentFlag bits of a document.
func (s *Service) AddFlags(documentID string, flags uint32) {
	s.Run(func() { s.documents[documentID].flags |= flags })
}

// CountSessions returns the number of open sessions of all documents.
func (s *Service) CountSessions() (sessionCount int) {
	s.Run(func() {
		for _, document := range s.documents {
			sessionCount += len(document.sessions)
		}
	})
	return sessionCount
}

// ReadAll returns the snapshot and all edits of a document, or nil if it does not exist.
func (s *Service) ReadAll(documentID string) (page *wire.Page) {
	s.Run(func() {
		if document := s.documents[documentID]; document != nil {
			page = document.newPage()
			page.Snapshot, page.Edits = document.snapshot, document.edits
		}
	})
	return page
}

// Submit implements service.Service.
func (s *Service) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	s.postTask(func() {
		if s.interceptor == nil {
			done(s.executeRequest(documentID, request))
			return
		}
		s.interceptor(documentID, request, func() *wire.Response { return s.executeRequest(documentID, request) }, done)
	})
}

// findDocument returns the live document with documentID, creating it if create is set.
func (s *Service) findDocument(documentID string, create bool) (found *document, created bool, failure *wire.Error) {
	found = s.documents[documentID]
	switch {
	case found == nil && create:
		found = &document{epoch: 1, historyID: 1, owner: OwnerSite, clients: map[string]*clientWindow{}}
		s.documents[documentID] = found
		return found, true, nil
	case found == nil:
		return nil, false, &wire.Error{Code: wire.ErrorCode_ERROR_CODE_NOT_FOUND, Message: "the document does not exist"}
	case found.deleted:
		return nil, false, deletedError
	}
	return found, false, nil
}

func (s *Service) executeRequest(documentID string, request *wire.Request) *wire.Response {
	var generatedID string
	if request.GetCreate().GetCompletesId() {
		generatedID = documentID + "AAAA"
		documentID = generatedID
	}
	document, created, failure := s.findDocument(documentID, request.CreatesDocument())
	response := &wire.Response{Created: created, Error: failure, DocumentId: generatedID}
	if failure != nil {
		return response
	}
	if request.HistoryId != 0 && request.HistoryId != document.historyID {
		return &wire.Response{Error: wire.NewHistoryChange(request.HistoryId)}
	}
	switch operation := request.Operation.(type) {
	case *wire.Request_Append:
		response.Acks, response.Error = document.appendEdits(operation.Append)
	case *wire.Request_Read:
		document.flags |= operation.Read.GetFlags()
		response.Page = document.readPage(operation.Read.After, operation.Read.Limit)
	case *wire.Request_Snapshot:
		response.Error = document.applySnapshot(operation.Snapshot)
	case *wire.Request_Delete:
		document.eraseContent()
	case *wire.Request_Locate:
		response.Location = document.getLocation()
	case *wire.Request_Move:
		document.moveToSite(operation.Move.Site)
		response.Location = document.getLocation()
	}
	return response
}
