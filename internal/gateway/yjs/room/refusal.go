package room

import (
	"context"
	"hash/maphash"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/socket"
)

const (
	// terminalCloseBase plus a 4xx HTTP status is a close code after which y-websocket 3.1 stops.
	terminalCloseBase = 4000
	// identityTimeout is how long a refusal or a transfer waits for the awareness message that names its client.
	identityTimeout = 500 * time.Millisecond
	// reconnectWindow exceeds the longest default delay before y-websocket reconnects, which is 2.5 s.
	reconnectWindow     = 5 * time.Second
	maxRecordedRefusals = 1 << 16
	// delayedShare is the inverse of the share of a node's connections that may wait for their refusal.
	delayedShare = 8
)

// refusals slows the clients that ignore terminal close codes.
//
// Before version 3.1, y-websocket reconnects 100 ms after any close, and nothing in its handshake
// reveals its version. So a client's first refusal is immediate, and if it returns at once for the same
// one, its connection stays open and unserved for Limits.RefusalDelay.
type refusals struct {
	seed maphash.Seed
	// closedAt is indexed by the hash of a refusalKey.
	closedAt     *lru.Cache[uint64, time.Time]
	delayedCount atomic.Int64
}

// refusalKey has the Yjs client instead of an address, which the users behind a proxy share.
type refusalKey struct {
	requestHash, yjsClient uint64
	reason                 string
}

func newRefusals() *refusals {
	closedAt, _ := lru.New[uint64, time.Time](maxRecordedRefusals) // Only a size of 0 fails.
	return &refusals{seed: maphash.MakeSeed(), closedAt: closedAt}
}

// clientIdentity recognises a client that reconnects.
type clientIdentity struct {
	requestHash uint64
	// yjsClient is the first that the connection has announced, which is its own, once isKnown is closed.
	yjsClient uint64
	isKnown   chan struct{}
	once      sync.Once
}

func (i *clientIdentity) setYjsClient(client uint64) (isFirst bool) {
	i.once.Do(func() {
		i.yjsClient, isFirst = client, true
		close(i.isKnown)
	})
	return isFirst
}

// waitForYjsClient returns 0 if the connection has announced no client after timeout.
func (i *clientIdentity) waitForYjsClient(timeout time.Duration) uint64 {
	select {
	case <-i.isKnown:
	case <-time.After(timeout):
	}
	select {
	case <-i.isKnown:
		return i.yjsClient
	default:
		return 0
	}
}

// closeWithError closes the socket so that the client reconnects only if that can help. It does not block.
func (c *connection) closeWithError(failure *protocol.Error) {
	switch {
	case failure == nil:
		c.socket.Close(socket.CloseNormal, "")
	case failure.Retryable, problem.GetStatus(failure) == http.StatusConflict, failure.Code == protocol.CodeDocumentTooLarge:
		// A conflict means that a restore has replaced what the gateway knows. In each of these cases the
		// client still has its changes, and offers them again on its next connection.
		c.closeWithCode(socket.CloseTryAgainLater, failure)
	case c.isRefused.CompareAndSwap(false, true):
		go c.refuseClient(failure)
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
	key := refusalKey{requestHash: c.identity.requestHash, reason: failure.Code}
	key.yjsClient = c.identity.waitForYjsClient(identityTimeout)
	c.handler.delayRepeatedRefusal(c.socket.Context(), key, c.openedAt)
	c.closeWithCode(terminalCloseBase+problem.GetStatus(failure), failure)
}

// DelayHandshakeRefusal precedes the HTTP refusal of a handshake, after which every version of y-websocket
// reconnects. No message identifies such a client, so its address, origin and URL do.
func (h *Handler) DelayHandshakeRefusal(r *http.Request) {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	requestHash := maphash.Comparable(h.refusals.seed, [...]string{host, r.Header.Get("Origin"), r.Host, r.RequestURI})
	h.delayRepeatedRefusal(r.Context(), refusalKey{requestHash: requestHash}, time.Now())
}

// delayRepeatedRefusal waits if the connection that opened at openedAt directly follows a refusal with key.
func (h *Handler) delayRepeatedRefusal(ctx context.Context, key refusalKey, openedAt time.Time) {
	r := h.refusals
	hash := maphash.Comparable(r.seed, key)
	defer func() { r.closedAt.Add(hash, time.Now()) }()
	if closedAt, _ := r.closedAt.Get(hash); !openedAt.After(closedAt) || openedAt.Sub(closedAt) >= reconnectWindow {
		return
	}
	defer r.delayedCount.Add(-1)
	if r.delayedCount.Add(1) <= int64(h.config.MaxConnections/delayedShare) {
		select {
		case <-time.After(h.config.Limits.RefusalDelay):
		case <-ctx.Done():
		case <-h.ctx.Done():
		}
	}
}

func (c *connection) closeWithCode(code int, failure *protocol.Error) {
	if c.socket.Context().Err() == nil {
		c.handler.config.CountError(failure)
	}
	c.socket.Close(code, failure.Error())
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
