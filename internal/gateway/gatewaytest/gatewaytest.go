// Package gatewaytest serves gateways on loopback for tests.
package gatewaytest

import (
	"cmp"
	"context"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/yjs/pending/pendingtest"
)

// Server is a running gateway.
type Server struct {
	*gateway.Gateway
	// URL is its client URL.
	URL string
}

// Start serves a gateway with config until the test ends.
func Start(t testing.TB, config gateway.Config) *Server {
	config.Gate = cmp.Or(config.Gate, capacitytest.NewLoop().Gate)
	if config.YjsQueue == nil {
		config.YjsQueue = pendingtest.NewStore().OpenQueue(t, config.Gate)
	}
	handler, err := gateway.New(config)
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(handler)
	server.Listener = socket.NewListener(server.Listener, socket.ListenerConfig{
		MaxConnections: socket.DefaultMaxConnections, Gate: config.Gate, OnRefusal: func() {},
	})
	server.Config.ConnContext = socket.AttachConn
	server.Start()
	t.Cleanup(func() {
		require.ErrorIs(t, handler.Shutdown(t.Context()), context.Canceled)
		server.Close()
	})
	return &Server{Gateway: handler, URL: server.URL}
}
