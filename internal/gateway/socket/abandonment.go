package socket

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"time"
)

const (
	// minAbandonedAge tells a client that has timed out from one that closes its sending side with its request.
	minAbandonedAge = 100 * time.Millisecond
	// minStalledBytes of unread input may have closed the receive window.
	minStalledBytes = 32 << 10
)

type connKey struct{}

// AttachConn is the http.Server.ConnContext for the connections of NewListener.
func AttachConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, getBacklogConn(conn))
}

// CloseConnection closes the connection of r, which ends a read or write that its handler is blocked in.
func CloseConnection(r *http.Request) {
	if conn, found := r.Context().Value(connKey{}).(*backlogConn); found {
		conn.Close()
	}
}

// peerState is what the kernel knows of a connection's other end.
type peerState struct {
	hasClosed bool
	// idleTime has passed since data last arrived, and outputIdleTime since the node last sent any or accepted the connection.
	idleTime, outputIdleTime time.Duration
}

func (s peerState) isAbandoned() bool { return s.hasClosed && s.idleTime >= minAbandonedAge }

// WatchAbandonment returns a function that reports whether r has waited, as in a paused node, and its client
// has closed the connection. The request's context ends too, but only after a race with the handler.
//
// Call it before reading the body. The rest of a large one arrives only then, which hides the wait. Call it before TakeArrival too.
func WatchAbandonment(r *http.Request) (isAbandoned func() bool) {
	conn, found := r.Context().Value(connKey{}).(*backlogConn)
	if !found {
		return func() bool { return false }
	}
	initial := getPeerState(conn.Stream)
	// Only the kernel has seen a request arrive while the process was not running.
	conn.kernelWait = initial.idleTime
	// A client with a closed window may send a little data with each probe, which hides its wait too.
	if (r.ContentLength < 0 || r.ContentLength >= minStalledBytes) && readSocket(conn.Stream, readUnreadBytes) >= minStalledBytes {
		initial.idleTime = max(initial.idleTime, initial.outputIdleTime)
	}
	return func() bool {
		current := getPeerState(conn.Stream)
		current.idleTime = max(initial.idleTime, current.idleTime)
		return current.isAbandoned()
	}
}

func getPeerState(stream Stream) peerState { return readSocket(stream, readPeerState) }

// readSocket returns the zero value if stream is no socket.
func readSocket[Value any](stream Stream, read func(descriptor uintptr) Value) (value Value) {
	if socket, isSocket := stream.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { value = read(descriptor) }) // It fails only at shutdown.
		}
	}
	return value
}
