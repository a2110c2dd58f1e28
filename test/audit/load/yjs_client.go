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
	protocol, document string
	author             uint64
	state              history.YjsState
	connectionCount    uint64
	// drainStart is 0 until typing stops. storedStates then yields the drainState to reach.
	drainStart   time.Duration
	storedStates chan history.YjsState
	drainState   history.YjsState
	// provider is used only with the protocol history.Hocuspocus.
	provider hocuspocusProvider
}

func (w *workload) runYjsEditor(ctx context.Context, protocol, document string) {
	e := &yjsEditor{
		workload: w, protocol: protocol, document: document, author: w.generateAuthor(document),
		state: history.YjsState{}, storedStates: make(chan history.YjsState, 1), provider: hocuspocusProvider{saved: history.YjsState{}},
	}
	for ; !e.isDrained(ctx); time.Sleep(retryDelay) {
		node := w.selectNode()
		if protocol == history.Hocuspocus {
			e.connectionCount++ // The queued updates may overtake those that the last connection has lost.
		}
		for ctx.Err() == nil && w.drawBoolean(0.5) {
			if update := e.typeChange(Node{}); protocol == history.Hocuspocus { // An offline edit.
				e.provider.queue = append(e.provider.queue, update)
			}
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
	event := e.beginEvent(node, e.protocol, newOperation(kind, e.document))
	event.Subscriber, event.Connection, event.Spans = fmt.Sprint("yjs-", e.author), e.connectionCount, spans
	return event
}

// typeChange records a new change, and returns its message.
func (e *yjsEditor) typeChange(node Node) []byte {
	spans := e.generateYjsEdit(e.author, e.state)
	e.recordEvent(e.beginEditorEvent(node, history.YjsSend, spans))
	return encodeSyncMessage(syncUpdate, encodeUpdate(spans))
}

func (e *yjsEditor) sendChange(connection *socket, node Node) {
	e.provider.unsyncedCount++
	connection.sendMessage(e.typeChange(node))
}

// listOwnSpans returns the editor's insertions and deletions that remote lacks.
func (e *yjsEditor) listOwnSpans(remote history.YjsState) (spans []history.Span) {
	for _, isDeletion := range []bool{false, true} {
		key := history.YjsKey{Author: e.author, IsDeletion: isDeletion}
		if start, end := remote.FindFirstMissingClock(key, 0), e.state.FindFirstMissingClock(key, 0); start < end {
			spans = append(spans, history.Span{Author: e.author, Clock: start, Length: end - start, IsDeletion: isDeletion})
		}
	}
	return spans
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
	showsSaved := e.protocol != history.Hocuspocus || e.listOwnSpans(e.provider.saved) == nil
	return showsSaved && e.drainState != nil && e.state.Contains(e.drainState) || e.hasDrainTimedOut()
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

// dialYjs opens document with the protocol history.Yjs or history.Hocuspocus.
func dialYjs(node Node, protocol, document, token string) (*socket, error) {
	if protocol == history.Yjs {
		return dialSocket(node.ClientURL + "/yjs/" + url.PathEscape(document) + "?token=" + url.QueryEscape(token))
	}
	connection, err := dialSocket(node.ClientURL + "/hocuspocus")
	if err == nil {
		connection.prefix = appendBytes(nil, []byte(document))
		connection.sendMessage(encodeToken(token))
	}
	return connection, err
}

// serveConnection returns an error only for a malformed message or a terminal close code.
func (e *yjsEditor) serveConnection(ctx context.Context, node Node) error {
	syncEvent := e.beginEditorEvent(node, history.YjsSync, nil)
	connection, err := dialYjs(node, e.protocol, e.document, e.readToken())
	if err != nil {
		return nil
	}
	defer connection.close()
	go connection.closeWhenSilent()
	e.provider.handleConnect(e.listOwnSpans(nil))
	connection.sendMessage(encodeSyncMessage(syncStep1, encodeStateVector(e.state)))
	if ctx.Err() == nil && e.drawBoolean(0.7) {
		e.sendChange(connection, node) // It precedes the offline edits, which sync step 2 carries.
	}
	ticks, disconnectAt := time.Tick(3*tickInterval), e.drawDisconnectTime()
	for !e.isDrained(ctx) && (ctx.Err() != nil || time.Now().Before(disconnectAt)) {
		select {
		case <-ticks:
			if ctx.Err() == nil {
				e.sendChange(connection, node)
			}
			if e.protocol == history.Hocuspocus && ctx.Err() == nil && e.drawBoolean(0.3) {
				e.sendStateless(connection, node)
			}
		case message, isOpen := <-connection.messages:
			if !isOpen {
				if websocket.CloseStatus(connection.err)/100 == 44 {
					return connection.err
				}
				return nil
			}
			handle := e.handleMessage
			if e.protocol == history.Hocuspocus {
				handle = e.handleHocuspocusMessage
			}
			if err := handle(connection, syncEvent, message); err != nil {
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
		connection.sendMessage(encodeSyncMessage(syncStep2, encodeUpdate(e.listOwnSpans(remote))))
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
	author, clientID, state := w.generateAuthor(document), w.generateName("job"), history.YjsState{}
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
