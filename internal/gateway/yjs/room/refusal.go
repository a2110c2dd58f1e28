package room

import (
	"net/http"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/socket"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
)

// closeWithError closes the socket so that the client reconnects only if that can help. It does not block.
func (c *connection) closeWithError(failure *protocol.Error) {
	switch {
	case failure.Retryable && failure.Code != protocol.CodeOverloaded && c.appender != nil:
		// The client may leave before it learns of the close, so the updates that are on their way are still read.
		c.countClose(failure)
		c.socket.CloseOutput(socket.CloseTryAgainLater, failure.Error())
	case !yprotocol.IsTerminal(failure):
		c.closeWithCode(socket.CloseTryAgainLater, failure)
	case c.refusal.CompareAndSwap(nil, failure):
		c.socket.Refuse(failure)
	}
}

// closeAfterInput is closeWithError for a failure of the room or the session. After a retryable one, a writer's
// messages are still read for delay.
func (c *connection) closeAfterInput(failure *protocol.Error, delay time.Duration) {
	if delay <= 0 || c.appender == nil || !failure.Retryable {
		c.closeWithError(failure)
		return
	}
	time.AfterFunc(delay, func() { c.closeWithError(failure) })
}

func (c *connection) refuseClient(failure *protocol.Error) {
	c.handler.refusals.DelayClose(c.socket.Context(), c.identity, failure, c.openedAt)
	c.closeWithCode(yprotocol.GetTerminalCloseCode(failure), failure)
}

// DelayHandshakeRefusal precedes the HTTP refusal of a y-websocket handshake.
func (h *Handler) DelayHandshakeRefusal(r *http.Request) { h.refusals.DelayHandshake(r) }

func (c *connection) closeWithCode(code int, failure *protocol.Error) {
	c.countClose(failure)
	c.socket.Close(code, failure.Error())
}

func (c *connection) countClose(failure *protocol.Error) {
	if c.socket.Context().Err() == nil && c.hasCountedClose.CompareAndSwap(false, true) {
		c.handler.config.CountError(failure)
	}
}

// sendWarning reports a refusal that does not end the connection, once for each code.
func (c *connection) sendWarning(failure *protocol.Error) {
	if _, isRepeated := c.warnedCodes.LoadOrStore(failure.Code, nil); isRepeated {
		return
	}
	c.handler.config.CountError(failure)
	// y-websocket logs a warning together with its URL.
	if !c.hasTokenInURL {
		c.sendMessage(yjs.MessageDenied, []byte(failure.Error()))
	}
}
