package generator

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/bivane/fabric/internal/format/yjs"
)

// yjsSilenceTimeout is that of y-websocket.
const yjsSilenceTimeout = 30 * time.Second

// yjsSocket is one connection of the y-websocket protocol.
type yjsSocket struct {
	stream net.Conn
	input  io.Reader

	mutex     sync.Mutex
	frames    [][]byte
	isWriting bool
}

// dialYjsSocket returns a socket that is closed when ctx ends.
func (c *connection) dialYjsSocket(ctx context.Context, baseURL, documentID string) (*yjsSocket, error) {
	token, err := c.getToken(ctx, documentID)
	if err != nil {
		return nil, err
	}
	dialer := ws.Dialer{NetDial: c.dialNode, TLSConfig: c.pool.tlsConfig, Timeout: yjsSilenceTimeout}
	stream, buffered, _, err := dialer.Dial(ctx, strings.Replace(baseURL, "http", "ws", 1)+"/yjs/"+url.PathEscape(documentID)+"?token="+token)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { stream.Close() })
	if buffered == nil {
		buffered = bufio.NewReader(stream)
	}
	return &yjsSocket{stream: stream, input: buffered}, nil
}

// sendMessage does not block. The socket may be nil, and then drops the message as a disconnected client does.
func (s *yjsSocket) sendMessage(messageType yjs.MessageType, payload []byte) {
	if s == nil {
		return
	}
	frame := ws.MaskFrameInPlace(ws.NewBinaryFrame(append(yjs.EncodeMessageHeader(messageType, len(payload)), payload...)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.frames = append(s.frames, ws.MustCompileFrame(frame)); !s.isWriting {
		s.isWriting = true
		go s.writeFrames()
	}
}

func (s *yjsSocket) writeFrames() {
	for {
		s.mutex.Lock()
		frames := s.frames
		s.frames, s.isWriting = nil, len(frames) > 0
		s.mutex.Unlock()
		if len(frames) == 0 {
			return
		}
		for _, frame := range frames {
			_, _ = s.stream.Write(frame) // The reader reports a failure.
		}
	}
}

func (s *yjsSocket) receiveMessage() (yjs.MessageType, []byte, error) {
	if err := s.stream.SetReadDeadline(time.Now().Add(yjsSilenceTimeout)); err != nil {
		return 0, nil, err
	}
	for {
		messages, err := wsutil.ReadServerMessage(s.input, nil)
		if err != nil {
			return 0, nil, err
		}
		for _, message := range messages {
			if !message.OpCode.IsControl() {
				return yjs.ParseMessage(message.Payload)
			}
			err := wsutil.HandleServerControlMessage(s.stream, message)
			if message.OpCode == ws.OpClose {
				// The handler takes the code 1013 for a violation, and drops its reason.
				code, reason := ws.ParseCloseFrameData(message.Payload)
				err = wsutil.ClosedError{Code: code, Reason: reason}
			}
			if err != nil {
				return 0, nil, err
			}
		}
	}
}
