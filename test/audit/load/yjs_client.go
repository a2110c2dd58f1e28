package load

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"time"

	"github.com/coder/websocket"

	"github.com/bivane/fabric/test/audit/history"
)

// yjsEditor behaves as y-websocket does: it sends an update once, and again only if the state
// vector of a later connection lacks it. It never resends other authors' edits, which would hide a loss.
type yjsEditor struct {
	*workload
	document        string
	author          uint64
	state           history.YjsState
	connectionCount uint64
	// drainStart is 0 until typing stops. storedStates then yields the drainState to reach.
	drainStart   time.Duration
	storedStates chan history.YjsState
	drainState   history.YjsState
}

func (w *workload) runYjsEditor(ctx context.Context, document string) {
	e := &yjsEditor{
		workload: w, document: document, author: w.nextID.Add(1), state: history.YjsState{}, storedStates: make(chan history.YjsState, 1),
	}
	for ; !e.isDrained(ctx); time.Sleep(retryDelay) {
		node := w.selectNode()
		for ctx.Err() == nil && w.drawBoolean(0.5) {
			e.typeChange(Node{}) // An offline edit.
		}
		e.connectionCount++
		if err := e.serveConnection(ctx, node); err != nil {
			event := e.beginEditorEvent(node, history.Closed, nil)
			event.Response = newMalformedResponse(err.Error())
			w.recordEvent(event)
		}
	}
	event := e.beginEditorEvent(Node{}, history.Drain, nil)
	event.Start = e.drainStart
	w.recordEvent(event)
}

func (e *yjsEditor) beginEditorEvent(node Node, kind history.Kind, spans []history.Span) history.Event {
	event := e.beginEvent(node, history.Yjs, newOperation(kind, e.document))
	event.Subscriber, event.Connection, event.Spans = fmt.Sprint("yjs-", e.author), e.connectionCount, spans
	return event
}

// typeChange records a new change, and returns its message.
func (e *yjsEditor) typeChange(node Node) []byte {
	spans := e.generateYjsEdit(e.author, e.state)
	e.recordEvent(e.beginEditorEvent(node, history.YjsSend, spans))
	return encodeSyncMessage(syncUpdate, encodeUpdate(spans))
}

func (e *yjsEditor) isDrained(ctx context.Context) bool {
	if ctx.Err() == nil {
		return false
	}
	if e.drainStart == 0 {
		e.drainStart = e.recorder.GetTime()
		expected := maps.Clone(e.state)
		e.tasks.Go(func() { e.waitUntilStored(expected) })
	}
	select {
	case e.drainState = <-e.storedStates:
	default:
	}
	return e.drainState != nil && e.state.Contains(e.drainState) || e.hasDrainTimedOut()
}

func (e *yjsEditor) hasDrainTimedOut() bool {
	return e.recorder.GetTime() > e.drainStart+operationTimeout
}

func (e *yjsEditor) waitUntilStored(expected history.YjsState) {
	for ; !e.hasDrainTimedOut(); time.Sleep(time.Second) {
		if stored := e.readYjsState(newOperation(history.Read, e.document)); stored != nil && stored.Contains(expected) {
			e.storedStates <- stored
			return
		}
	}
}

// serveConnection returns an error only for a malformed message or a terminal close code.
func (e *yjsEditor) serveConnection(ctx context.Context, node Node) error {
	syncEvent := e.beginEditorEvent(node, history.YjsSync, nil)
	connection, err := dialSocket(node.ClientURL + "/yjs/" + url.PathEscape(e.document) + "?token=" + url.QueryEscape(e.readToken()))
	if err != nil {
		return nil
	}
	defer connection.close()
	go connection.closeWhenSilent()
	connection.sendMessage(encodeSyncMessage(syncStep1, encodeStateVector(e.state)))
	if ctx.Err() == nil && e.drawBoolean(0.7) {
		connection.sendMessage(e.typeChange(node)) // It precedes the offline edits, which sync step 2 carries.
	}
	ticks, disconnectAt := time.Tick(3*tickInterval), e.drawDisconnectTime()
	for !e.isDrained(ctx) && (ctx.Err() != nil || time.Now().Before(disconnectAt)) {
		select {
		case <-ticks:
			if ctx.Err() == nil {
				connection.sendMessage(e.typeChange(node))
			}
		case message, isOpen := <-connection.messages:
			if !isOpen {
				if websocket.CloseStatus(connection.err)/100 == 44 {
					return connection.err
				}
				return nil
			}
			if err := e.handleMessage(connection, syncEvent, message); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *yjsEditor) handleMessage(connection *socket, event history.Event, message []byte) (err error) {
	d := &decoder{data: message}
	if d.readNumber() != messageSync {
		return nil
	}
	step, payload := d.readNumber(), d.readBytes()
	if step == syncStep1 {
		remote, err := decodeStateVector(payload)
		var missing []history.Span
		for key := range e.state {
			start, end := remote.FindFirstMissingClock(key, 0), e.state.FindFirstMissingClock(key, 0)
			if key.Author == e.author && start < end {
				missing = append(missing, history.Span{Author: e.author, Clock: start, Length: end - start, IsDeletion: key.IsDeletion})
			}
		}
		connection.sendMessage(encodeSyncMessage(syncStep2, encodeUpdate(missing)))
		return err
	}
	if event.Spans, err = decodeUpdate(payload); err != nil {
		return err
	}
	if step == syncUpdate {
		event.Kind, event.Start = history.YjsDelivery, 0
	}
	e.state.ApplySpans(event.Spans...)
	e.recordEvent(event)
	return nil
}

// generateYjsEdit extends state by an insertion, a deletion or both. Its large insertions and deletions make gateways compact the document.
func (w *workload) generateYjsEdit(author uint64, state history.YjsState) []history.Span {
	inserted := state.FindFirstMissingClock(history.YjsKey{Author: author}, 0)
	deleted := state.FindFirstMissingClock(history.YjsKey{Author: author, IsDeletion: true}, 0)
	spans := []history.Span{{Author: author, Clock: inserted, Length: selectElement(w.random, []uint64{1, 1, 5, 2000})}}
	if deleted < inserted && w.drawBoolean(0.3) {
		spans = append(spans, history.Span{Author: author, Clock: deleted, Length: 1 + w.random.Uint64N(inserted-deleted), IsDeletion: true})
		if w.drawBoolean(0.4) {
			spans = spans[1:]
		} else if w.drawBoolean(0.05) {
			spans[0].Length = 200_000
		}
	}
	state.ApplySpans(spans...)
	return spans
}

// runYjsRequestWriter edits, reads and compacts a Yjs document over HTTP, as a server-side job does.
func (w *workload) runYjsRequestWriter(ctx context.Context, document string) {
	author, clientID, state := w.nextID.Add(1), w.generateName("job"), history.YjsState{}
	for clientSeq := uint64(1); w.sleepAround(ctx, 200*time.Millisecond); clientSeq++ {
		edit := newAppend(document, clientID, clientSeq)
		edit.spans = w.generateYjsEdit(author, state)
		edit.body = encodeUpdate(edit.spans)
		if w.callUntilDefinite(edit).Error != nil {
			return
		}
		if w.drawBoolean(0.1) {
			w.readYjsState(newOperation(history.Read, document))
		}
		if w.drawBoolean(0.03) {
			w.callOnce(w.selectNode(), history.HTTP, newOperation(history.Compact, document))
		}
	}
}

// readYjsState records a read of the whole document as the sync of a new subscriber. It returns nil on failure.
func (w *workload) readYjsState(read operation) history.YjsState {
	event := w.beginEvent(Node{}, history.HTTP, read)
	event.Kind, event.Subscriber = history.YjsSync, w.generateName("reader")
	parts, isComplete := w.readAllPages(read)
	if !isComplete {
		return nil
	}
	for _, part := range parts {
		spans, err := decodeUpdate(part.Data)
		if err != nil {
			event.Response = newMalformedResponse(fmt.Sprintf("seq %d: %v", part.Seq, err))
		}
		event.Spans = append(event.Spans, spans...)
	}
	w.recordEvent(event)
	state := history.YjsState{}
	state.ApplySpans(event.Spans...)
	return state
}
