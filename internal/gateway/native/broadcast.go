package native

import (
	"cmp"
	"unicode/utf8"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

var _ service.BroadcastListener = (*session)(nil)

func (s *session) sendBroadcast(message *protocol.Broadcast) {
	failure := cmp.Or(protocol.ValidateBroadcast(message.Data), checkFields(message))
	if failure == nil && message.IsText && !utf8.Valid(message.Data) {
		failure = protocol.NewError(protocol.CodeInvalidRequest, "the broadcast has is_text, and its data is not valid UTF-8")
	}
	if failure != nil {
		s.HandlePresenceRefusal(failure)
		return
	}
	s.handle.Broadcast(&wire.Broadcast{Data: message.Data, IsText: message.IsText})
}

// HandleBroadcast drops message if the client is not reading fast enough.
func (s *session) HandleBroadcast(message *wire.Broadcast) {
	if socket := s.connection.socket; !socket.IsCongested() {
		socket.SendDelivery(protocol.AppendToFrame(nil, &protocol.ServerMessage{Id: s.id, Body: &protocol.ServerMessage_Broadcast{
			Broadcast: &protocol.Broadcast{ClientId: message.ClientId, Subject: message.Subject, Data: message.Data, IsText: message.IsText},
		}}))
	}
}
