package room

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"sync"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/yjs/proxy"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

// proxiedWebsocket is the socket.Receiver of a y-websocket client whose room is on another node. That node also watches the token.
type proxiedWebsocket struct {
	*websocket
	upstream     *proxy.Upstream
	isWriter     bool
	receiptMutex sync.Mutex
}

// proxySocket serves an authorized handshake for a document whose residency this node lacks.
func (c *connection) proxySocket(w http.ResponseWriter, r *http.Request, documentID string, grant *auth.Grant) {
	h := c.handler
	upstream, failure := c.dialUpstream(r, documentID)
	if failure != nil {
		h.config.CountError(failure)
		problem.Write(w, failure)
		return
	}
	conn, err := h.config.Hub.Upgrade(w, r, socket.Options{AcceptsAnySubprotocol: true, DrainsInput: true})
	if err != nil {
		upstream.Abort()
		return
	}
	conn.SetTenant(grant.Tenant())
	receiver := &proxiedWebsocket{websocket: &websocket{conn, c}, upstream: upstream, isWriter: grant.Allows(documentID, auth.Write)}
	c.socket = receiver.websocket
	upstream.Start(proxy.Client{Conn: conn, Deliver: func(message []byte) { conn.Send(message) }, ReceiptMutex: &receiver.receiptMutex})
	conn.Serve(receiver)
}

func (c *connection) dialUpstream(r *http.Request, documentID string) (*proxy.Upstream, *protocol.Error) {
	if proxy.IsProxied(r) {
		return nil, problem.FromWire(NewForeignError(c.residency))
	}
	ctx, cancel := context.WithDeadline(r.Context(), c.openedAt.Add(service.RequestTimeout))
	defer cancel()
	return c.handler.config.Proxy.Dial(ctx, proxy.Request{
		Label: c.residency, DocumentID: documentID, BearerToken: auth.GetBearerToken(r),
		URL: url.URL{Opaque: "/yjs/" + url.PathEscape(documentID), RawQuery: r.URL.RawQuery},
	})
}

// ReceiveMessage implements socket.Receiver.
func (w *proxiedWebsocket) ReceiveMessage() error {
	limit := MaxViewerMessageBytes
	if w.isWriter {
		limit = httpapi.MaxYjsUpdateBytes
	}
	data, err := w.ReadMessage(limit)
	if errors.Is(err, socket.ErrMessageTooLarge) {
		if w.isWriter {
			w.connection.closeWithError(httpapi.ErrYjsUpdateTooLarge)
		}
		return w.DiscardMessage()
	}
	if err == nil && !w.connection.isRefused() {
		w.upstream.Send(data)
	}
	return err
}

// HandleEnd implements socket.Receiver. It answers a client's close frame only after the other node has answered its own.
func (w *proxiedWebsocket) HandleEnd(err error) {
	loss := w.upstream.Finish()
	w.closeAfterEnd(err, cmp.Or(w.connection.refusal.Load(), loss))
}
