package load

import (
	"context"
	"slices"
	"time"

	"github.com/coder/websocket"
)

// silenceTimeout is how long a subscriber waits for a handshake, a write or a pong before it changes node.
const silenceTimeout = 2 * time.Second

// socket is a WebSocket whose received messages arrive on a channel.
type socket struct {
	connection *websocket.Conn
	// messages is closed when the connection has ended, after err is set.
	messages chan []byte
	err      error
	// prefix precedes each sent message.
	prefix []byte
}

func dialSocket(address string, subprotocols ...string) (*socket, error) {
	ctx, cancel := context.WithTimeout(context.Background(), silenceTimeout)
	defer cancel()
	connection, _, err := websocket.Dial(ctx, address, &websocket.DialOptions{Subprotocols: subprotocols})
	if err != nil {
		return nil, err
	}
	connection.SetReadLimit(-1)
	s := &socket{connection: connection, messages: make(chan []byte)}
	go func() {
		defer close(s.messages)
		for {
			var message []byte
			if _, message, s.err = connection.Read(context.Background()); s.err != nil {
				return
			}
			s.messages <- message
		}
	}()
	return s, nil
}

// sendMessage closes the connection if the write fails, which the reader of messages then sees.
func (s *socket) sendMessage(message []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), silenceTimeout)
	defer cancel()
	if s.connection.Write(ctx, websocket.MessageBinary, slices.Concat(s.prefix, message)) != nil {
		_ = s.connection.CloseNow()
	}
}

// closeWhenSilent sends WebSocket pings until one gets no pong.
func (s *socket) closeWhenSilent() {
	for err := error(nil); err == nil; time.Sleep(silenceTimeout / 8) {
		ctx, cancel := context.WithTimeout(context.Background(), silenceTimeout)
		err = s.connection.Ping(ctx)
		cancel()
	}
	_ = s.connection.CloseNow()
}

func (s *socket) close() {
	_ = s.connection.CloseNow()
	for isOpen := true; isOpen; {
		_, isOpen = <-s.messages
	}
}
