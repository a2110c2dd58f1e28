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
	return context.WithValue(ctx, connKey{}, getBacklogConn(conn).Stream)
}

// IsAbandoned reports whether r has waited, as in a paused node, and its client has closed the connection.
// The request's context ends too, but only after a race with the handler.
func IsAbandoned(r *http.Request) (isAbandoned bool) {
	stream, isSocket := r.Context().Value(connKey{}).(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := stream.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { isAbandoned = isClosedAndIdle(descriptor, minAbandonedAge) })
	}
	return isAbandoned || err != nil
}
