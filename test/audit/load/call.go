package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

const maxSmallEditBytes = 64 << 10

var errFollowsFailure = errors.New("an earlier edit of the same Append has failed")

// operation is a request that may be attempted several times.
type operation struct {
	kind history.Kind
	history.Request
	body  []byte
	spans []history.Span
	// token replaces that of Config.TokenFile. A native append with an openingToken opens with that, and refreshes it.
	token, openingToken string
	isHTTPOnly          bool
	// cursor is that of a Poll.
	cursor string
}

func newOperation(kind history.Kind, document string) operation {
	return operation{kind: kind, Request: history.Request{Document: document}}
}

// newAppend returns the same edit for the same arguments. Every 50th edit of a client is empty.
func newAppend(document, clientID string, clientSeq uint64) operation {
	edit := newOperation(history.Append, document)
	edit.ClientID, edit.ClientSeq = clientID, clientSeq
	if clientSeq%50 != 0 {
		edit.body = markResidentData(document, generateData(fmt.Sprint(clientID, "/", clientSeq)))
	}
	return edit
}

func (w *workload) newSnapshot(document string, seq uint64) operation {
	snapshot := newOperation(history.Snapshot, document)
	snapshot.SnapshotSeq, snapshot.body = seq, markResidentData(document, generateData(w.generateName("snapshot")))
	return snapshot
}

// newSeqRead returns a read of only the document's last seq.
func newSeqRead(document string) operation {
	read := newOperation(history.Read, document)
	read.Limit = new(uint32(0))
	return read
}

func newFailure(err error) history.Response {
	return history.Response{Error: &history.Error{Code: history.NoResponse, Detail: err.Error(), Retryable: true}}
}

func newMalformedResponse(detail string) history.Response {
	return history.Response{Error: &history.Error{Code: "malformed_response", Detail: detail}}
}

func (w *workload) beginEvent(node Node, protocol string, request operation) history.Event {
	event := history.Event{
		Kind: request.kind, Protocol: protocol, Site: node.Site, Node: node.ClientURL,
		Request: request.Request, Spans: request.spans, Start: w.recorder.GetTime(),
	}
	if request.kind == history.Append || request.kind == history.Snapshot {
		event.Digest = history.ComputeDigest(request.body)
	}
	if request.kind == history.Append {
		event.Subject, event.IsLarge = w.subject, len(request.body) > maxSmallEditBytes
		if request.token != "" {
			event.Subject = decodeSubject(request.token)
		}
	}
	return event
}

// callOnce makes and records one attempt.
func (w *workload) callOnce(node Node, protocol string, request operation) history.Response {
	event := w.beginEvent(node, protocol, request)
	attempt := w.beginAttempt(event)
	if protocol == history.Native {
		_, event.Response = w.sendNativeRequest(attempt, node, request)
	} else {
		event.Response = w.sendHTTPRequest(attempt, node, request)
	}
	event.FirstByteAt = attempt.finish()
	w.recordEvent(event)
	return event.Response
}

// appendBatch sends consecutive edits in one native Append, first to node, until the result is definite.
func (w *workload) appendBatch(node Node, edits []operation) {
	for deadline := time.Now().Add(operationTimeout); time.Now().Before(deadline); time.Sleep(retryDelay) {
		var events []history.Event
		for _, edit := range edits {
			events = append(events, w.beginEvent(node, history.Native, edit))
		}
		attempt := w.beginAttempt(events[0])
		acks, last := w.sendNativeRequest(attempt, node, edits...)
		last.FirstByteAt = attempt.finish()
		responses := append(acks, last)
		for index, event := range events {
			if event.Response = newFailure(errFollowsFailure); index < len(responses) {
				event.Response = responses[index]
			}
			w.recordEvent(event)
		}
		if last.IsDefinite() {
			return
		}
		node = w.selectNode()
	}
}

func newHTTPOperation(kind history.Kind, document string) operation {
	request := newOperation(kind, document)
	request.isHTTPOnly = true
	return request
}

func (w *workload) selectProtocol(request operation) string {
	isHTTPOnly := request.isHTTPOnly || request.kind == history.Snapshot || request.kind == history.Compact || request.HasOtherHistory
	if !isHTTPOnly && w.drawBoolean(0.25) {
		return history.Native
	}
	return history.HTTP
}

// callUntilDefinite returns the first definite response. It starts another attempt at a random node
// after a failure, after a second, or sometimes at once. Earlier attempts continue and are recorded.
func (w *workload) callUntilDefinite(request operation) history.Response {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	responses := make(chan history.Response)
	startAttempt := func(protocol string) {
		w.tasks.Go(func() {
			select {
			case responses <- w.callOnce(w.selectNode(), protocol, request):
			case <-ctx.Done():
			}
		})
	}
	startAttempt(w.selectProtocol(request))
	if w.drawBoolean(0.2) {
		startAttempt(history.HTTP)
	}
	for delay := time.Second; ; {
		select {
		case response := <-responses:
			if response.IsDefinite() {
				return response
			}
			delay = retryDelay
		case <-time.After(delay):
			startAttempt(history.HTTP)
			delay = time.Second
		case <-ctx.Done():
			return newFailure(ctx.Err())
		}
	}
}

// readAllPages returns the snapshots and edits after request.After, up to the seq of the first page.
func (w *workload) readAllPages(request operation) (parts []history.Edit, isComplete bool) {
	for lastSeq := uint64(0); ; {
		page := w.callUntilDefinite(request)
		if page.Error != nil {
			return nil, false
		}
		if lastSeq == 0 {
			lastSeq = page.Seq
		}
		if page.Snapshot != nil {
			parts = append(parts, *page.Snapshot)
		}
		parts = append(parts, page.Edits...)
		if len(parts) == 0 || parts[len(parts)-1].Seq <= request.After {
			return parts, request.After >= lastSeq
		}
		if request.After = parts[len(parts)-1].Seq; request.After >= lastSeq {
			return parts, true
		}
	}
}
