package socket

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"time"
)

// minAbandonedAge tells a client that has timed out from one that closes its sending side with its request.
const minAbandonedAge = 100 * time.Millisecond

type connKey struct{}

// AttachConn is the http.Server.ConnContext for the connections of NewListener.
func AttachConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, getBacklogConn(conn))
}

// peerState is what the kernel knows of a connection's other end.
type peerState struct {
	hasClosed bool
	// idleTime has passed since data last arrived.
	idleTime time.Duration
}

func (s peerState) isAbandoned() bool { return s.hasClosed && s.idleTime >= minAbandonedAge }

// WatchAbandonment returns a function that reports whether r has waited, as in a paused node, and its client
// has closed the connection. The request's context ends too, but only after a race with the handler.
//
// Call it before reading the body. The rest of a large one arrives only then, which hides the wait.
func WatchAbandonment(r *http.Request) (isAbandoned func() bool) {
	conn, found := r.Context().Value(connKey{}).(*backlogConn)
	if !found {
		return func() bool { return false }
	}
	initial := getPeerState(conn.Stream)
	return func() bool {
		current := getPeerState(conn.Stream)
		current.idleTime = max(initial.idleTime, current.idleTime)
		return current.isAbandoned()
	}
}

func getPeerState(stream Stream) (state peerState) {
	if socket, isSocket := stream.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { state = readPeerState(descriptor) }) // It fails only at shutdown.
		}
	}
	return state
}
