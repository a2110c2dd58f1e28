package room

import (
	"context"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/socket"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/security/auth"
)

// tokenRequestInterval follows each answer that has not replaced an expiring token.
const tokenRequestInterval = time.Second

// Client is a member of a room that uses the Hocuspocus protocol. Its methods run one at a time,
// except for HandleDrain.
type Client struct{ connection *connection }

// ClientOptions describes what a Client opens.
type ClientOptions struct {
	DocumentID string
	// Parameters has the token for the document.
	yprotocol.Parameters
}

// AdmitClient precedes OpenClient. It waits only while the token's tenant is beyond its share.
func (h *Handler) AdmitClient(ctx context.Context, options ClientOptions) (*auth.Grant, *protocol.Error) {
	return h.authorizeClient(ctx, options.Token, options.DocumentID)
}

// IsValidToken reports whether AdmitClient may accept token for some document.
func (h *Handler) IsValidToken(token string) bool {
	_, failure := h.config.Verifier.Authorize(token, "", auth.Read)
	return failure == nil || failure.Code == protocol.CodePermissionDenied
}

// GetTokenTimeout returns Limits.TokenTimeout.
func (h *Handler) GetTokenTimeout() time.Duration { return h.config.Limits.TokenTimeout }

// RecheckToken fails if the token has ended since AdmitClient. As after the open, the client must then reconnect with a new one.
func (h *Handler) RecheckToken(options ClientOptions) *protocol.Error {
	_, failure := h.config.Verifier.Authorize(options.Token, options.DocumentID, auth.Read)
	if failure == nil {
		return nil
	}
	return &protocol.Error{Code: failure.Code, Message: failure.Message, Retryable: true}
}

// OpenClient adds a client with grant to the room of its document. residency is the result of ResolveResidency.
// Client.Leave must follow.
func (h *Handler) OpenClient(transport Transport, grant *auth.Grant, options ClientOptions, residency string) *Client {
	c := &connection{
		handler: h, socket: transport, openedAt: time.Now(), identity: h.refusals.NewIdentity(options.DocumentID),
		dialect: dialectHocuspocus, token: options.Token, isSingleProvider: options.IsSingleProvider, residency: residency,
		claimedLabel: getClaimedLabel(grant),
	}
	c.openDocument(options.DocumentID, grant, options.KeepsDeleted)
	return &Client{c}
}

// HandleMessage processes a message. A payload of up to socket.MaxBorrowedBytes is not retained.
// After a failure, which it also reports to the Transport, it returns false.
func (client *Client) HandleMessage(messageType yjs.MessageType, payload []byte) (isProcessed bool) {
	c := client.connection
	defer c.chargeMessage()
	if failure := c.dispatchMessage(messageType, payload); failure != nil {
		c.closeWithError(failure)
		return false
	}
	return !c.isRefused()
}

// ReportAccepted calls Transport.HandleAccepted, unless an update waits for its dependencies. The call then follows later.
func (client *Client) ReportAccepted() {
	s := client.connection.sequencer
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportAccepted()
}

// IsStored reports whether the room has all of update.
func (client *Client) IsStored(update []byte) bool {
	missing, err := client.connection.subtractStored(update)
	return err == nil && missing.IsEmpty()
}

// Broadcast sends a message to the document's other clients.
func (client *Client) Broadcast(message *wire.Broadcast) {
	c := client.connection
	if failure := protocol.ValidateBroadcast(message.Data); failure != nil {
		c.sendWarning(failure)
	} else if !c.isRefused() {
		c.session.Broadcast(message)
	}
	c.chargeMessage()
}

// RefreshToken replaces the client's token. One with another subject, permission or residency needs a new connection.
//
// A refused one leaves the present token in force. It is empty if that came from the URL, and may be from the provider's
// offline queue.
func (client *Client) RefreshToken(token string) {
	c := client.connection
	grant, failure := c.handler.config.Verifier.Authorize(token, c.room.documentID, auth.Read)
	switch {
	case failure != nil || token == c.token:
		// The application's cache may replace its token only shortly before the expiry.
		if token != "" && c.isTokenExpiring.CompareAndSwap(true, false) {
			c.repeatTokenRequest()
		}
	case grant.Subject() != c.subject || grant.Allows(c.room.documentID, auth.Write) != (c.appender != nil) || getClaimedLabel(grant) != c.claimedLabel:
		c.closeWithCode(socket.CloseTryAgainLater, protocol.NewError(protocol.CodeTokenExpired, "the new token has another subject, permission or residency"))
	default:
		c.stopWatchingToken()
		c.room.mutex.Lock()
		c.token = token
		c.room.mutex.Unlock()
		c.watchToken(grant)
	}
}

func getClaimedLabel(grant *auth.Grant) string {
	claimed, _ := grant.ResolveResidency(nil) // Only a parameter can conflict with the claim.
	return claimed.GetLabel()
}

func (c *connection) repeatTokenRequest() {
	token := c.token
	time.AfterFunc(tokenRequestInterval, func() {
		c.room.mutex.Lock()
		defer c.room.mutex.Unlock()
		if c.token == token {
			c.isTokenExpiring.Store(true)
			c.socket.RequestToken()
		}
	})
}

// HandleDrain follows socket.Options.OnDrain. It is safe on any goroutine.
func (client *Client) HandleDrain() { client.connection.handleDrain() }

// Leave follows the client's last message. It calls onHandover with nil when the client's updates are stored or durably
// queued, or with the reason why some may be neither.
func (client *Client) Leave(onHandover func(loss *protocol.Error)) {
	client.connection.leaveRoom(onHandover)
}
