package load

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/test/audit/history"
)

func dialNative(node Node) (*socket, error) {
	return dialSocket(node.ClientURL+"/v1/ws?sites=0", "bivane.v1")
}

func (s *socket) sendFrame(messages ...*protocol.ClientMessage) {
	frame, err := proto.Marshal(&protocol.ClientFrame{Messages: messages})
	if err != nil {
		panic(err)
	}
	s.sendMessage(frame)
}

// decodeFrame turns a malformed frame into a go_away whose code the checker reports.
func decodeFrame(data []byte) []*protocol.ServerMessage {
	var frame protocol.ServerFrame
	if err := proto.Unmarshal(data, &frame); err != nil {
		refusal := &protocol.Error{Code: "malformed_response", Message: err.Error()}
		return []*protocol.ServerMessage{{Body: &protocol.ServerMessage_GoAway{GoAway: refusal}}}
	}
	return frame.Messages
}

// sendNativeRequest makes one request, or one Append of consecutive edits, on a connection of its own. It returns
// the acks of the first edits, and the response to the next request if there is one.
func (w *workload) sendNativeRequest(attempt *attempt, node Node, requests ...operation) ([]history.Response, history.Response) {
	connection, err := dialNative(node)
	if err != nil {
		return nil, newFailure(err)
	}
	defer connection.close()
	connection.sendFrame(w.encodeRequest(requests)...)
	for {
		select {
		case <-attempt.ctx.Done():
			return nil, newFailure(attempt.ctx.Err())
		case frame, isOpen := <-connection.messages:
			if !isOpen {
				return nil, newFailure(connection.err)
			}
			for _, message := range decodeFrame(frame) {
				switch body := message.Body.(type) {
				case *protocol.ServerMessage_InProgress:
					attempt.handleFirstByte()
				case *protocol.ServerMessage_GoAway:
					return nil, convertError(body.GoAway)
				case *protocol.ServerMessage_Closed:
					if requests[0].openingToken != "" && body.Closed.Code == "permission_denied" {
						return nil, newFailure(errors.New("the refresh has ended the session"))
					}
					return nil, convertSessionEnd(body.Closed)
				case *protocol.ServerMessage_Response:
					return nil, convertResponse(body.Response)
				case *protocol.ServerMessage_AppendResult:
					acks := new(ackDecoder).decodeAcks(body.AppendResult)
					if last := len(requests) - 1; len(acks) == len(requests) {
						return acks[:last], acks[last]
					}
					return acks[:min(len(acks), len(requests)-1)], convertError(body.AppendResult.Error)
				}
			}
		}
	}
}

func (w *workload) encodeRequest(requests []operation) []*protocol.ClientMessage {
	request := requests[0]
	documentID := request.CopyPrefix + request.Document
	token := w.selectToken(request)
	body := &protocol.Request{DocumentId: documentID, Token: token}
	if request.Label != "" {
		body.Residency = &request.Label
	}
	switch request.kind {
	case history.Append:
		open := &protocol.Open{DocumentId: documentID, ClientId: request.ClientID, Editor: true, SkipHistory: true, Token: token, Residency: body.Residency}
		edit := &protocol.Append{FirstClientSeq: request.ClientSeq, ExpectedSeq: request.ExpectedSeq}
		for _, part := range requests {
			edit.Edits = append(edit.Edits, part.body)
		}
		if request.KnownSeq > 0 {
			edit.KnownSeq = &request.KnownSeq
		}
		messages := []*protocol.ClientMessage{{Id: 1, Body: &protocol.ClientMessage_Open{Open: open}}}
		if request.openingToken != "" {
			open.Token = request.openingToken
			refresh := &protocol.ClientMessage_RefreshToken{RefreshToken: &protocol.RefreshToken{Token: token}}
			messages = append(messages, &protocol.ClientMessage{Id: 1, Body: refresh})
		}
		return append(messages, &protocol.ClientMessage{Id: 1, Body: &protocol.ClientMessage_Append{Append: edit}})
	case history.Read:
		body.Operation = &protocol.Request_Read{Read: &protocol.Read{After: request.After, Limit: request.Limit, KnownSeq: request.KnownSeq}}
	case history.Create:
		body.Operation = &protocol.Request_Create{Create: &protocol.Create{}}
	case history.Locate:
		body.Operation = &protocol.Request_Locate{Locate: &protocol.Locate{}}
	case history.Move:
		body.Operation = &protocol.Request_Move{Move: &protocol.Move{Site: request.TargetSite}}
	case history.Delete:
		body.Operation = &protocol.Request_Delete{Delete: &protocol.Delete{}}
	}
	return []*protocol.ClientMessage{{Id: 1, Body: &protocol.ClientMessage_Request{Request: body}}}
}

func convertError(refusal *protocol.Error) history.Response {
	if refusal == nil {
		return newMalformedResponse("an edit has neither an ack nor an error")
	}
	return history.Response{Error: &history.Error{
		Code: refusal.Code, Detail: refusal.Message, Retryable: refusal.Retryable,
		RetryAfterMS: refusal.RetryAfterMs, Seq: refusal.Seq, NextClientSeq: refusal.NextClientSeq,
	}}
}

// convertSessionEnd gives the outcome of an Append that a closed session left without a result.
func convertSessionEnd(cause *protocol.Error) history.Response {
	response := convertError(cause)
	if cause.Code == "deleted" || history.IsTokenEnd(cause.Code) {
		response.Error.Code, response.Error.Retryable = history.NoResponse, true
	}
	return response
}

func convertPage(page *protocol.Page) history.Response {
	response := history.Response{Seq: page.GetSeq(), Epoch: page.GetEpoch(), Owner: page.GetOwner()}
	if snapshot := page.GetSnapshot(); snapshot != nil {
		response.Snapshot = &history.Edit{Seq: snapshot.Seq, Data: snapshot.Data}
	}
	for _, edit := range page.GetEdits() {
		response.Edits = append(response.Edits, history.Edit{
			Seq: edit.Seq, ClientID: edit.ClientId, ClientSeq: edit.ClientSeq, Subject: edit.Subject, Data: edit.Data,
		})
	}
	return response
}

func convertResponse(reply *protocol.Response) history.Response {
	if reply.Error != nil {
		return convertError(reply.Error)
	}
	response := convertPage(reply.Page)
	response.Created = reply.Created
	response.Hops, response.Redirects = reply.Route.GetForwardCount(), reply.Route.GetRedirectCount()
	if location := reply.Location; location != nil {
		response.Epoch, response.Owner, response.Path = location.Epoch, location.Owner, location.Path
		response.Reason, response.FenceCount, response.Residency = location.Reason, location.FenceCount, location.GetResidency()
		for _, replica := range location.Replicas {
			response.Replicas = append(response.Replicas, history.Replica{Site: replica.Site})
		}
	}
	return response
}

// ackDecoder remembers a session's last placement, which later acks may omit.
type ackDecoder struct{ placement *protocol.Placement }

// decodeAcks returns one response for each acknowledged edit.
func (d *ackDecoder) decodeAcks(result *protocol.AppendResult) (responses []history.Response) {
	for _, ack := range result.Acks {
		if ack.Placement != nil {
			d.placement = ack.Placement
		}
		for offset := range uint64(ack.Count) {
			responses = append(responses, history.Response{
				Seq: ack.FirstSeq + offset, Epoch: d.placement.GetEpoch(),
				Owner: d.placement.GetOwner(), StoredAt: d.placement.GetStoredAt(),
				Hops: result.Route.GetForwardCount(), Redirects: result.Route.GetRedirectCount(),
			})
		}
	}
	return responses
}
