package native

import (
	"slices"
	"sync"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

// resultMessage holds the nested structs of the usual AppendResult, so that one needs no allocation.
type resultMessage struct {
	message  protocol.ServerMessage
	body     protocol.ServerMessage_AppendResult
	result   protocol.AppendResult
	acks     [1]*protocol.Ack
	firstAck protocol.Ack
}

var resultPool = sync.Pool{New: func() any { return new(resultMessage) }}

// handleAppend submits request, whose message has size bytes.
func (c *connection) handleAppend(sessionID uint32, request *protocol.Append, size int) error {
	if err := c.socket.Acquire(size); err != nil {
		return err
	}
	firstClientSeq, submitted := request.FirstClientSeq, false
	c.withSession(sessionID, func(s *session) {
		if failure := s.admitAppend(request, size); failure != nil {
			s.sendResult(firstClientSeq, &wire.Response{}, failure)
			return
		}
		submitted = true
		c.busy.awaitedCount.Add(1)
		edits := &wire.Append{
			ClientId: s.clientID, FirstClientSeq: firstClientSeq, Edits: request.Edits, ExpectedSeq: request.ExpectedSeq,
			KnownSeq: request.KnownSeq, IsFirstUnacknowledged: request.IsFirstUnacknowledged, RefusesAlias: request.GetRefusesAlias(),
		}
		edits.ElapsedMs, edits.TokenIssuedAt = uint32(c.socket.GetInputWait().Milliseconds()), s.grant.GetIssueTime()
		lastClientSeq := firstClientSeq + uint64(len(request.Edits)) - 1
		s.echo.submittedClientSeq.Store(lastClientSeq)
		notices := c.watchLargeAppend(sessionID, size)
		s.handle.Append(edits, func(response *wire.Response) {
			notices.stop()
			c.socket.Release(size)
			c.config.Gate.ReleaseEdit(size)
			c.busy.awaitedCount.Add(-1)
			s.sendResult(firstClientSeq, response, problem.FromWire(response.Error))
			s.releaseEcho(lastClientSeq)
		})
	})
	if !submitted {
		c.socket.Release(size)
	}
	return nil
}

// admitAppend also refuses the edits that continue refused ones, because they could only find a gap.
func (s *session) admitAppend(request *protocol.Append, size int) *protocol.Error {
	if failure := s.validateAppend(request); failure != nil {
		return failure
	}
	if s.refusal == nil || request.FirstClientSeq != s.refusedEnd {
		if s.refusal = s.connection.checkTenant(s.tenant, admission.Edit); s.refusal == nil {
			s.refusal = s.connection.config.Gate.AdmitEdit(size)
		}
	}
	s.refusedEnd = request.FirstClientSeq + uint64(len(request.Edits))
	return s.refusal
}

func (s *session) validateAppend(request *protocol.Append) *protocol.Error {
	switch editCount := len(request.Edits); {
	case s.permission != auth.Write:
		return protocol.NewError(protocol.CodePermissionDenied, "the session was not opened as an editor")
	case editCount == 0 || editCount > protocol.MaxUnacknowledgedEdits:
		return protocol.NewError(protocol.CodeInvalidRequest,
			"the Append has %d edits; it must have 1 to %d", editCount, protocol.MaxUnacknowledgedEdits)
	case request.FirstClientSeq == 0 || request.FirstClientSeq > service.MaxClientSeq:
		return protocol.NewError(protocol.CodeInvalidRequest,
			"first_client_seq is %d; it must be from 1 to %d", request.FirstClientSeq, service.MaxClientSeq)
	case request.ExpectedSeq != nil && editCount > 1:
		return protocol.NewError(protocol.CodeInvalidRequest, "the Append has expected_seq and %d edits; it must have 1", editCount)
	}
	for _, data := range request.Edits {
		if failure := protocol.ValidateEdit(data); failure != nil {
			return failure
		}
	}
	return checkFields(request)
}

// sendResult runs on the event loop if response has acks.
func (s *session) sendResult(firstClientSeq uint64, response *wire.Response, failure *protocol.Error) {
	m := resultPool.Get().(*resultMessage)
	m.message.Id = s.id
	m.message.Body = &m.body
	m.body.AppendResult = &m.result
	m.result.FirstClientSeq = firstClientSeq
	m.result.Error = failure
	m.result.Acks = m.acks[:0]
	m.result.Route = convert.Route(response.ForwardCount, response.LookupHops, response.RedirectCount)
	for index, ack := range response.Acks {
		converted := &m.firstAck
		if index > 0 {
			converted = &protocol.Ack{}
		}
		converted.FirstSeq, converted.Count = ack.FirstSeq, ack.Count
		if last := s.lastPlacement; last == nil || last.Epoch != ack.Epoch || last.Owner != ack.Owner ||
			last.HistoryId != ack.HistoryId || !slices.Equal(last.StoredAt, ack.StoredAt) {
			converted.Placement = &protocol.Placement{
				Epoch: ack.Epoch, Owner: ack.Owner, StoredAt: slices.Clone(ack.StoredAt), HistoryId: ack.HistoryId,
			}
			s.lastPlacement = converted.Placement
		}
		m.result.Acks = append(m.result.Acks, converted)
	}
	s.connection.sendAnswer(&m.message, failure)
	*m = resultMessage{}
	resultPool.Put(m)
}
