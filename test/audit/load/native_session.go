package load

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/test/audit/history"
)

// clientWindow is the most edits that a session may send from its first unacknowledged one on.
const clientWindow = 256

// session is one subscriber of the native protocol. It outlives connections.
type session struct {
	*workload
	document, clientID string
	// editProbability is the chance of typing in one tick. It is 0 for a viewer.
	editProbability float64
	// skipsHistory is set until a session that starts at the document's end has been opened.
	skipsHistory bool

	receivedSeq, typedCount, ackedCount uint64
	openCount                           uint64
	routeToken                          []byte
	retryAt                             time.Time
	attachment
}

// attachment is the state of a session that ends with its Open.
type attachment struct {
	ackDecoder
	// id is 0 while the session is not open.
	id        uint32
	node      Node
	openEvent history.Event
	sentCount uint64
	hasFailed bool
	// unanswered has the edits of each Append by its first_client_seq.
	unanswered map[uint64][]history.Event
	// earlyAcks has the acknowledged client_seqs that follow an unacknowledged one.
	earlyAcks map[uint64]bool
}

func (s *session) encodeOpen(node Node, id uint32) []*protocol.ClientMessage {
	s.attachment = attachment{
		id: id, node: node, sentCount: s.ackedCount, unanswered: map[uint64][]history.Event{}, earlyAcks: map[uint64]bool{},
	}
	s.openCount++
	s.openEvent = s.beginSessionEvent(history.Open)
	open := &protocol.Open{
		DocumentId: s.document, ClientId: s.clientID, Editor: s.editProbability > 0 || s.typedCount > 0,
		After: s.receivedSeq, SkipHistory: s.skipsHistory, Token: s.readToken(), RouteToken: s.routeToken,
	}
	messages := []*protocol.ClientMessage{{Id: id, Body: &protocol.ClientMessage_Open{Open: open}}}
	if s.skipsHistory {
		return messages
	}
	presence := &protocol.SetPresence{Data: []byte(s.generateName("cursor"))}
	s.openEvent.Digest = history.ComputeDigest(presence.Data)
	return append(messages, &protocol.ClientMessage{Id: id, Body: &protocol.ClientMessage_SetPresence{SetPresence: presence}})
}

func (s *session) beginSessionEvent(kind history.Kind) history.Event {
	event := s.beginEvent(s.node, history.Native, newOperation(kind, s.document))
	event.Subscriber, event.Connection, event.After = s.clientID, s.openCount, s.receivedSeq
	return event
}

// typeEdits sometimes adds edits, and sometimes repeats an acknowledged one over HTTP.
func (s *session) typeEdits() {
	if s.typedCount-s.ackedCount >= 2*clientWindow || !s.drawBoolean(s.editProbability) {
		return
	}
	s.typedCount++
	if s.drawBoolean(0.01) {
		s.typedCount += s.random.Uint64N(100)
	}
	if s.ackedCount > 0 && s.drawBoolean(0.03) {
		retry := newAppend(s.document, s.clientID, s.ackedCount-s.random.Uint64N(min(s.ackedCount, clientWindow+64)))
		s.tasks.Go(func() { s.callOnce(s.selectNode(), history.HTTP, retry) })
	}
}

// encodeAppends returns the unsent edits in random groups.
func (s *session) encodeAppends() (messages []*protocol.ClientMessage) {
	if s.hasFailed && len(s.unanswered) == 0 {
		s.hasFailed, s.sentCount = false, s.ackedCount
	}
	for end := min(s.typedCount, s.ackedCount+clientWindow); !s.hasFailed && s.sentCount < end; {
		body := &protocol.Append{FirstClientSeq: s.sentCount + 1}
		for range min(1+s.random.Uint64N(8), end-s.sentCount) {
			s.sentCount++
			edit := newAppend(s.document, s.clientID, s.sentCount)
			body.Edits = append(body.Edits, edit.body)
			s.unanswered[body.FirstClientSeq] = append(s.unanswered[body.FirstClientSeq], s.beginEvent(s.node, history.Native, edit))
		}
		messages = append(messages, &protocol.ClientMessage{Id: s.id, Body: &protocol.ClientMessage_Append{Append: body}})
	}
	return messages
}

// encodeBroadcast records a new broadcast, and returns its message.
func (s *session) encodeBroadcast() *protocol.ClientMessage {
	event, message := s.beginSessionEvent(history.Broadcast), &protocol.Broadcast{Data: []byte(s.generateName("message"))}
	event.Digest, event.Subject = history.ComputeDigest(message.Data), s.subject
	s.recordEvent(event)
	return &protocol.ClientMessage{Id: s.id, Body: &protocol.ClientMessage_Broadcast{Broadcast: message}}
}

func (s *session) handleMessage(message *protocol.ServerMessage) {
	switch body := message.Body.(type) {
	case *protocol.ServerMessage_Opened:
		s.openEvent.Response = history.Response{
			Seq: body.Opened.Seq, Epoch: body.Opened.Epoch, Owner: body.Opened.Owner,
			Hops: body.Opened.Route.GetForwardCount(), Redirects: body.Opened.Route.GetRedirectCount(),
		}
		s.recordEvent(s.openEvent)
		if s.skipsHistory {
			s.skipsHistory, s.receivedSeq = false, body.Opened.Seq
			s.recordPage(s.openEvent.Response)
		}
	case *protocol.ServerMessage_Page:
		s.recordPage(convertPage(body.Page))
	case *protocol.ServerMessage_AppendResult:
		s.handleAppendResult(body.AppendResult)
	case *protocol.ServerMessage_Presence:
		for _, change := range body.Presence.Changes {
			event := s.beginSessionEvent(history.Presence)
			if event.ClientID = change.ClientId; !change.Removed {
				event.Digest = history.ComputeDigest(change.Data)
			}
			s.recordEvent(event)
		}
	case *protocol.ServerMessage_Broadcast:
		event := s.beginSessionEvent(history.BroadcastDelivery)
		event.ClientID, event.Subject, event.Digest = body.Broadcast.ClientId, body.Broadcast.Subject, history.ComputeDigest(body.Broadcast.Data)
		s.recordEvent(event)
	case *protocol.ServerMessage_InProgress:
		s.handleProgress()
	case *protocol.ServerMessage_RouteToken:
		s.routeToken = body.RouteToken
	case *protocol.ServerMessage_Closed:
		s.handleClosed(body.Closed)
	}
}

// handleProgress takes InProgress as the first byte for each unanswered large edit, and for the edits that follow one.
func (s *session) handleProgress() {
	var followsLargeEdit bool
	for _, firstClientSeq := range slices.Sorted(maps.Keys(s.unanswered)) {
		events := s.unanswered[firstClientSeq]
		followsLargeEdit = followsLargeEdit || slices.ContainsFunc(events, func(event history.Event) bool { return event.IsLarge })
		for index := range events {
			if event := &events[index]; followsLargeEdit {
				event.IsLarge, event.FirstByteAt = true, cmp.Or(event.FirstByteAt, s.recorder.GetTime())
			}
		}
	}
}

func (s *session) recordPage(page history.Response) {
	event := s.beginSessionEvent(history.Delivery)
	event.Response = page
	s.recordEvent(event)
	s.receivedSeq = event.GetPageEnd()
}

func (s *session) handleAppendResult(result *protocol.AppendResult) {
	events, acks := s.unanswered[result.FirstClientSeq], s.decodeAcks(result)
	delete(s.unanswered, result.FirstClientSeq)
	if len(events) == 0 || len(acks) > len(events) {
		event := s.beginSessionEvent(history.Closed)
		event.Response = newMalformedResponse("AppendResult matches no Append: " + result.String())
		s.recordEvent(event)
	}
	for index, event := range events {
		if index < len(acks) {
			event.Response = acks[index]
			s.earlyAcks[event.ClientSeq] = true
		} else {
			event.Response = convertError(result.Error)
			if index > len(acks) {
				event.Response = newFailure(errFollowsFailure)
			}
			s.hasFailed = true
			s.retryAt = time.Now().Add(time.Duration(result.Error.GetRetryAfterMs()) * time.Millisecond)
		}
		event.FirstByteAt = events[index].FirstByteAt
		s.recordEvent(event)
	}
	for s.earlyAcks[s.ackedCount+1] {
		s.ackedCount++
		delete(s.earlyAcks, s.ackedCount)
	}
}

func (s *session) handleClosed(cause *protocol.Error) {
	event := s.beginSessionEvent(history.Closed)
	event.Response = convertError(cause)
	s.recordEvent(event)
	s.detach(convertSessionEnd(cause))
}

// detach gives every unanswered edit the outcome.
func (s *session) detach(outcome history.Response) {
	if s.id != 0 {
		event := s.beginSessionEvent(history.Attachment)
		event.Start, event.Digest = s.openEvent.Start, s.openEvent.Digest
		s.recordEvent(event)
	}
	for _, events := range s.unanswered {
		for _, event := range events {
			event.Error = outcome.Error
			s.recordEvent(event)
		}
	}
	s.attachment, s.retryAt = attachment{}, time.Now().Add(retryDelay)
}
