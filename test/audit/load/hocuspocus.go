package load

import (
	"errors"
	"fmt"

	"github.com/bivane/fabric/test/audit/history"
)

// The message types that Hocuspocus adds to y-protocols, and the subtypes of messageAuth.
const (
	messageAuth       = 2
	messageStateless  = 5
	messageSyncStatus = 8

	authToken  = 0
	authDenied = 1
)

// hocuspocusProvider is the state by which @hocuspocus/provider shows changes as saved.
type hocuspocusProvider struct {
	// queue has the messages of the offline edits, which are sent at a connection's first message and are not counted.
	queue         [][]byte
	unsyncedCount int
	isSynced      bool
	// spansAtConnect has the editor's own changes when it connected, which "synced" covers.
	spansAtConnect []history.Span
	saved          history.YjsState
}

func (p *hocuspocusProvider) handleConnect(ownSpans []history.Span) {
	p.unsyncedCount, p.isSynced, p.spansAtConnect = 1, false, ownSpans
}

func encodeToken(token string) []byte {
	return appendBytes(appendNumbers(nil, messageAuth, authToken), []byte(token))
}

func (e *yjsEditor) sendStateless(connection *socket, node Node) {
	event, text := e.beginEditorEvent(node, history.Broadcast, nil), []byte(e.generateName("message"))
	event.Digest = history.ComputeDigest(text)
	e.recordEvent(event)
	connection.sendMessage(appendBytes(appendNumbers(nil, messageStateless), text))
}

func (e *yjsEditor) handleHocuspocusMessage(connection *socket, syncEvent history.Event, message []byte) error {
	p, d := &e.provider, &decoder{data: message}
	for _, queued := range p.queue {
		connection.sendMessage(queued)
	}
	p.queue = nil
	if name := string(d.readBytes()); name != e.document {
		return fmt.Errorf("the message is for the document %q", name)
	}
	body := d.data
	switch d.readNumber() {
	case messageSync:
		if err := e.handleMessage(connection, syncEvent, body); err != nil || d.readNumber() != syncStep2 {
			return err
		}
		p.isSynced = true
		e.recordSaved(syncEvent, p.spansAtConnect, 1)
	case messageSyncStatus:
		return e.handleSyncStatus(syncEvent)
	case messageStateless:
		event := syncEvent
		event.Kind, event.Start, event.Digest = history.BroadcastDelivery, 0, history.ComputeDigest(d.readBytes())
		e.recordEvent(event)
	case messageAuth:
		switch d.readNumber() {
		case authToken:
			connection.sendMessage(encodeToken(e.readToken()))
		case authDenied:
			return fmt.Errorf("authenticationFailed: %s", d.readBytes())
		}
	}
	return d.err
}

func (e *yjsEditor) handleSyncStatus(syncEvent history.Event) error {
	p := &e.provider
	switch p.unsyncedCount--; {
	case p.unsyncedCount < 0:
		return errors.New("an ack matches no counted message")
	case p.unsyncedCount == 0:
		if !p.isSynced { // A count of 0 sets "synced" too.
			p.isSynced = true
			e.recordEvent(syncEvent)
		}
		e.recordSaved(syncEvent, e.listOwnSpans(nil), 0.05)
	}
	return nil
}

// recordSaved reads the document at once with readProbability, and that read must have spans.
func (e *yjsEditor) recordSaved(event history.Event, spans []history.Span, readProbability float64) {
	event.Kind, event.Start, event.Spans = history.YjsSaved, 0, spans
	e.provider.saved.ApplySpans(spans...)
	e.recordEvent(event)
	if e.drawBoolean(readProbability) {
		e.tasks.Go(func() { e.readYjsState(newOperation(history.Read, e.document)) })
	}
}
