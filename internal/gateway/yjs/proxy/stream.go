package proxy

import (
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/bivane/fabric/internal/gateway/socket"
)

const (
	writeChunkBytes = 16 << 10
	// chunkTimeout is longer than the timeout of a client that does not read, which the other node enforces.
	chunkTimeout = time.Minute
)

// tunnelStream is a socket.Stream on a connection whose calls all block. After the handshake a goroutine reads ahead.
type tunnelStream struct {
	net.Conn

	mutex sync.Mutex
	// consumed is signalled when unread has become empty, or err is set.
	consumed sync.Cond
	unread   []byte
	// err follows unread.
	err error
}

func newTunnelStream(tunnel net.Conn) *tunnelStream {
	s := &tunnelStream{Conn: tunnel}
	s.consumed.L = &s.mutex
	return s
}

// TryWrite leaves all of data to the writer goroutine of the socket.Conn.
func (*tunnelStream) TryWrite([]byte) (int, error) { return 0, nil }

// Write replaces the caller's deadline, because TLS cannot continue a write after one has passed.
func (s *tunnelStream) Write(data []byte) (written int, err error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		_ = s.SetWriteDeadline(time.Now().Add(chunkTimeout)) // After a failure the write fails too.
		count, err := s.Conn.Write(chunk)
		if written += count; err != nil {
			return written, net.ErrClosed
		}
	}
	return written, nil
}

// CloseWrite does nothing, because the other node stops reading at the close frame.
func (*tunnelStream) CloseWrite() error { return nil }

func (s *tunnelStream) TryRead(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case len(s.unread) == 0 && s.err != nil:
		return 0, s.err
	case len(s.unread) == 0:
		return 0, syscall.EAGAIN
	}
	count := copy(buffer, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		s.consumed.Signal()
	}
	return count, nil
}

func (s *tunnelStream) WatchInput(onInput func(mayHaveEnded bool)) (stop func(), err error) {
	go func() {
		buffer := make([]byte, socket.MaxBorrowedBytes)
		for isOpen := true; isOpen; isOpen = s.waitUntilConsumed() {
			count, err := s.Read(buffer)
			s.setInput(buffer[:count], err)
			onInput(err != nil)
		}
	}()
	return func() { s.setInput(nil, net.ErrClosed) }, nil
}

func (s *tunnelStream) setInput(data []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.unread, s.err = data, err
		s.consumed.Signal()
	}
}

func (s *tunnelStream) waitUntilConsumed() (isOpen bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.unread) > 0 && s.err == nil {
		s.consumed.Wait()
	}
	return s.err == nil
}
