package proxy

import (
	"context"
	"net"
	"net/http"

	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/serving/service"
)

type tunnelKey struct{}

// ServeTunnel passes the handshake of another node's upstream to handler, and does not block.
func ServeTunnel(tunnel net.Conn, handler http.Handler) {
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: service.RequestTimeout, IdleTimeout: service.RequestTimeout,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(socket.AttachConn(ctx, conn), tunnelKey{}, true)
		},
	}
	// Serve returns at the second Accept, and its connection continues.
	_ = server.Serve(&singleListener{socket.WrapStream(newTunnelStream(tunnel)), tunnel.LocalAddr()})
}

// IsProxied reports whether r is the handshake of another node's upstream.
func IsProxied(r *http.Request) bool { return r.Context().Value(tunnelKey{}) != nil }

// singleListener accepts one connection.
type singleListener struct {
	conn    net.Conn
	address net.Addr
}

func (l *singleListener) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *singleListener) Addr() net.Addr { return l.address }
func (l *singleListener) Close() error   { return nil }
