// Package hocuspocus serves unmodified clients of the npm package @hocuspocus/provider.
//
// One WebSocket carries many documents. Each is a channel, which is a member of the document's room as a y-websocket
// connection is. A provider opens its document again only after its WebSocket has reconnected, so a terminal
// failure ends one channel, and a retryable one closes the WebSocket.
package hocuspocus

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/socket"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/gateway/yjs/proxy"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/security/auth"
)

// Path is that of the handshake.
const Path = "/hocuspocus"

// Config holds the dependencies of a Handler. All are goroutine-safe.
type Config struct {
	Rooms       *room.Handler
	Proxy       *proxy.Dialer
	Hub         *socket.Hub
	Gate        *capacity.Gate
	CheckHealth func() *protocol.Error
	CountError  func(*protocol.Error)
}

// Handler serves Path.
type Handler struct{ config Config }

// New returns a Handler.
func New(config Config) *Handler { return &Handler{config} }

// ServeHTTP serves the WebSocket handshake.
func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodGet {
		problem.Write(w, problem.RefuseMethod(w, r, http.MethodGet))
		return
	}
	if failure := h.config.CheckHealth(); failure != nil {
		h.config.CountError(failure)
		problem.Write(w, failure)
		return
	}
	m := &multiplexer{config: &h.config, channels: map[string]*channel{}, rawQuery: strings.Clone(r.URL.RawQuery), isProxied: proxy.IsProxied(r)}
	if m.isProxied {
		m.replay.finish() // The client's own node has the window.
	}
	// A browser cannot read the status of a handshake, so each document reports a bad parameter.
	m.parameters, m.parameterFailure = yprotocol.ParseParameters(r.URL.RawQuery)
	m.parameters.Token = strings.Clone(cmp.Or(auth.GetBearerToken(r), m.parameters.Token))
	var err error
	if m.conn, err = h.config.Hub.Upgrade(w, r, socket.Options{OnDrain: m.handleDrain, AcceptsAnySubprotocol: true, DrainsInput: true}); err == nil {
		m.conn.Serve(m)
	}
}
