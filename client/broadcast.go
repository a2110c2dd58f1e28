package client

import (
	"bytes"
	"errors"
	"unicode/utf8"

	"github.com/bivane/fabric/client/protocol"
)

// ErrNotConnected reports a broadcast that was dropped, because its session has no connection at present.
var ErrNotConnected = errors.New("the session is not connected")

// Broadcast sends data to the document's other connected clients, which each receive it at most once. It is
// neither stored nor retried.
func (s *Session) Broadcast(data []byte) error {
	return s.sendBroadcast(&Broadcast{Data: bytes.Clone(data)})
}

// BroadcastText is Broadcast for a message that TypeScript clients receive as a string.
func (s *Session) BroadcastText(text string) error {
	if !utf8.ValidString(text) {
		return protocol.NewError(protocol.CodeInvalidRequest, "text is not valid UTF-8")
	}
	return s.sendBroadcast(&Broadcast{Data: []byte(text), IsText: true})
}

func (s *Session) sendBroadcast(message *Broadcast) error {
	if failure := protocol.ValidateBroadcast(message.Data); failure != nil {
		return failure
	}
	s.client.mutex.Lock()
	defer s.client.unlock()
	switch {
	case s.err != nil:
		return s.err
	case s.connection == nil:
		s.client.expediteReconnect()
		return ErrNotConnected
	case !s.connection.hello.GetHasBroadcast():
		return protocol.NewError(protocol.CodeUpgradePending, "broadcasts need a cluster whose upgrade to 0.4.0 is finalized")
	}
	s.client.editedAt = readClock()
	s.connection.sendMessage(&protocol.ClientMessage{Id: s.id, Body: &protocol.ClientMessage_Broadcast{Broadcast: message}})
	return nil
}

func (s *Session) handleBroadcast(message *Broadcast) {
	s.client.editedAt = readClock()
	if s.options.OnBroadcast != nil {
		s.client.queueCallback(func() { s.options.OnBroadcast(message) })
	}
}
