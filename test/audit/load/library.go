package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// library is one session of a client library, which reconnects and resends by itself.
type library interface {
	submitEdit(data []byte) error
	closeSession()
}

// openLibrary starts a library that calls the handle methods of user.
type openLibrary func(user *libraryUser) (library, error)

// libraryUser records what an application sees of a library: an edit lasts from its submission to its ack.
type libraryUser struct {
	*workload
	protocol, document, clientID string
	seedURLs                     []string
	isViewer                     bool

	mutex sync.Mutex
	// openEvent starts before the first open, because a library does not report when it sends a later one.
	openEvent               history.Event
	unacknowledged          []history.Event
	receivedSeq, typedCount uint64
}

// startLibraryUsers makes every third user a viewer.
func (w *workload) startLibraryUsers(ctx context.Context, protocol string, open openLibrary) {
	for index := range w.scaleCount(8) {
		user := &libraryUser{
			workload: w, protocol: protocol, document: w.selectHotDocument(), clientID: w.generateName(protocol),
			seedURLs: []string{w.selectNode().ClientURL}, isViewer: index%3 == 2,
		}
		w.tasks.Go(func() { user.runSession(ctx, open) })
	}
}

// runSession types until ctx ends, and then waits for its acks and deliveries.
func (u *libraryUser) runSession(ctx context.Context, open openLibrary) {
	u.openEvent = u.beginUserEvent(newOperation(history.Open, u.document))
	session, err := open(u)
	if err != nil {
		u.handleError(err)
		return
	}
	defer session.closeSession()
	for u.sleepAround(ctx, 4*tickInterval) {
		u.typeEdits(session)
	}
	drain := u.beginUserEvent(newOperation(history.Drain, u.document))
	for drainSeq := u.getLastSeq(u.document); u.isBehind(drainSeq) && u.recorder.GetTime() < drain.Start+operationTimeout; {
		time.Sleep(tickInterval)
	}
	u.recordEvent(drain)
}

func (u *libraryUser) beginUserEvent(request operation) history.Event {
	event := u.beginEvent(Node{}, u.protocol, request)
	event.Subscriber = u.clientID
	return event
}

// typeEdits sometimes submits more edits than clientWindow, which the library must hold back.
func (u *libraryUser) typeEdits(session library) {
	editCount := 1
	if u.isViewer {
		editCount = 0
	} else if u.drawBoolean(0.003) {
		editCount = clientWindow + 64
	}
	for range editCount {
		u.mutex.Lock()
		u.typedCount++
		edit := newAppend(u.document, u.clientID, u.typedCount)
		u.unacknowledged = append(u.unacknowledged, u.beginUserEvent(edit))
		u.mutex.Unlock()
		if err := session.submitEdit(edit.body); err != nil {
			u.handleError(err)
		}
	}
}

func (u *libraryUser) isBehind(seq uint64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return len(u.unacknowledged) > 0 || u.receivedSeq < seq
}

func (u *libraryUser) handleOpen(opened history.Response) {
	event := u.openEvent
	event.Response = opened
	u.recordEvent(event)
}

func (u *libraryUser) handlePage(page history.Response) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	event := u.beginUserEvent(newOperation(history.Delivery, u.document))
	event.After, event.Response = u.receivedSeq, page
	u.recordEvent(event)
	u.receivedSeq = event.GetPageEnd()
}

func (u *libraryUser) handleAck(clientSeq uint64, ack history.Response) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(u.unacknowledged) == 0 || u.unacknowledged[0].ClientSeq != clientSeq {
		u.handleError(fmt.Errorf("the ack of client_seq %d is repeated or out of order", clientSeq))
		return
	}
	event := u.unacknowledged[0]
	event.Response, u.unacknowledged = ack, u.unacknowledged[1:]
	u.recordEvent(event)
}

func (u *libraryUser) handleError(err error) {
	u.recordLibraryError(u.beginUserEvent(newOperation(history.Closed, u.document)), err)
}

// recordLibraryError records a violation: no fault may reach the application as an error.
func (w *workload) recordLibraryError(event history.Event, err error) {
	event.Error = &history.Error{Code: "library_error", Detail: err.Error()}
	w.recordEvent(event)
}
