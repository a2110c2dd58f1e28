package room

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/upload"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/security/auth"
)

// websocket is the Transport of a y-websocket client. That protocol has no acks, broadcasts or token refresh.
type websocket struct {
	*socket.Conn
	connection *connection
}

func (w *websocket) SendMessage(_ yjs.MessageType, header, payload []byte) (isWritable bool) {
	return w.SendDelivery(header, payload)
}

func (w *websocket) Refuse(failure *protocol.Error) { go w.connection.refuseClient(failure) }

func (*websocket) SendBroadcast(*wire.Broadcast) {}
func (*websocket) RequestToken()                 {}
func (*websocket) IsShared() bool                { return false }
func (*websocket) HandleAccepted(uint64)         {}
func (*websocket) HandleStored(uint64)           {}

// ServeSocket serves the WebSocket handshake for a percent-encoded document ID.
func (h *Handler) ServeSocket(w http.ResponseWriter, r *http.Request, escapedID string) {
	c := &connection{handler: h, openedAt: time.Now(), identity: h.refusals.NewIdentity(escapedID)}
	documentID, idFailure := httpapi.ParseDocumentID(escapedID)
	if socket.HasStrayPercent(escapedID) {
		idFailure = protocol.NewError(protocol.CodeInvalidDocumentID, "the room name is not percent-encoded; pass it through encodeURIComponent")
	}
	query, queryFailure := yprotocol.ParseParameters(r.URL.RawQuery)
	c.hasTokenInURL, c.isSingleProvider = query.Token != "", query.IsSingleProvider
	c.token = strings.Clone(cmp.Or(auth.GetBearerToken(r), query.Token))
	var grant *auth.Grant
	failure := cmp.Or(idFailure, queryFailure)
	if failure == nil {
		grant, failure = h.authorizeClient(r.Context(), c.token, documentID)
	}
	if failure == nil {
		failure = h.config.Hub.CheckConnectionShare(grant.Tenant())
	}
	if failure == nil {
		c.residency, failure = h.ResolveResidency(r.Context(), documentID, grant, query.Residency)
	}
	if failure == nil && h.config.Proxy.IsForeign(c.residency) {
		c.proxySocket(w, r, documentID, grant)
		return
	}
	// A client sends updates as soon as the handshake succeeds, and a refused connection stores none. So a retryable refusal
	// precedes the upgrade. A terminal one is a close code, because a browser cannot read the status of a handshake.
	if failure.GetRetryable() {
		h.config.CountError(failure)
		problem.Write(w, failure)
		return
	}
	conn, err := h.config.Hub.Upgrade(w, r, socket.Options{OnDrain: c.handleDrain, AcceptsAnySubprotocol: true, DrainsInput: true})
	if err != nil {
		return
	}
	transport := &websocket{conn, c}
	if c.socket = transport; failure != nil {
		c.closeWithError(failure)
	} else {
		conn.SetTenant(grant.Tenant())
		c.openDocument(documentID, grant, query.KeepsDeleted)
	}
	conn.Serve(transport)
}

// HandleEnd implements socket.Receiver. It answers a client's close frame only after the handover, so after the
// code 1000 no crash of the node loses the client's updates.
func (w *websocket) HandleEnd(err error) {
	if c := w.connection; c.room == nil {
		w.closeAfterEnd(err, c.refusal.Load())
	} else {
		c.leaveRoom(func(loss *protocol.Error) { w.closeAfterEnd(err, loss) })
	}
}

func (w *websocket) closeAfterEnd(err error, loss *protocol.Error) {
	yprotocol.CloseAfterHandover(w.Conn, err, loss, w.connection.countClose)
}

// ReceiveMessage implements socket.Receiver.
func (w *websocket) ReceiveMessage() error {
	c := w.connection
	data, err := w.ReadMessage(c.getMessageLimit())
	switch {
	case errors.Is(err, socket.ErrMessageTooLarge):
		if c.appender != nil {
			c.closeWithError(httpapi.ErrYjsUpdateTooLarge)
		} else if !c.isRefused() {
			c.sendWarning(errReadOnly)
		}
		return w.DiscardMessage()
	case err != nil:
		return err
	}
	if messageType, payload, err := yjs.ParseMessage(data); err != nil {
		c.closeWithError(newViolation(err))
	} else if failure := c.dispatchMessage(messageType, payload); failure != nil {
		c.closeWithError(failure)
	}
	c.chargeMessage()
	return nil
}

func (c *connection) getMessageLimit() int {
	switch {
	case c.isRefused():
		return upload.ChunkBytes - 1 // A refused client cannot use the memory budget.
	case c.appender == nil:
		return MaxViewerMessageBytes
	default:
		return httpapi.MaxYjsUpdateBytes
	}
}
