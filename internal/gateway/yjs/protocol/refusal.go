package protocol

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
	"github.com/bivane/fabric/internal/gateway/problem"
)

const (
	// terminalCloseBase plus a 4xx HTTP status is a close code after which y-websocket 3.1 stops.
	terminalCloseBase = 4000
	// identityTimeout is how long a refusal waits for the awareness message that names its client.
	identityTimeout = 500 * time.Millisecond
	// reconnectWindow exceeds the longest default delay before y-websocket reconnects, which is 2.5 s.
	reconnectWindow     = 5 * time.Second
	maxRecordedRefusals = 1 << 16
	// delayedShare is the inverse of the share of a node's connections that may wait for their refusal.
	delayedShare = 8
)

// IsTerminal reports whether a client must stop after failure, because reconnecting cannot help.
func IsTerminal(failure *protocol.Error) bool {
	// A conflict means that a restore has replaced what the gateway knows. In each of these cases the
	// client still has its changes, and offers them again on its next connection.
	return !failure.Retryable && problem.GetStatus(failure) != http.StatusConflict && failure.Code != protocol.CodeDocumentTooLarge
}

// GetTerminalCloseCode returns the close code for a failure that IsTerminal.
func GetTerminalCloseCode(failure *protocol.Error) int {
	return terminalCloseBase + problem.GetStatus(failure)
}

// RefusalLimiter slows the clients that ignore terminal close codes. It is safe for concurrent use.
//
// Before version 3.1, y-websocket reconnects 100 ms after any close, and nothing in its handshake
// reveals its version. So a client's first refusal is immediate, and if it returns at once for the same
// one, its connection stays open and unserved for a delay.
type RefusalLimiter struct {
	delay           time.Duration
	maxDelayedCount int64
	stopped         <-chan struct{}
	seed            maphash.Seed
	// closedAt is indexed by the hash of a refusalKey.
	closedAt     *lru.Cache[uint64, time.Time]
	delayedCount atomic.Int64
}

// refusalKey has the Yjs client instead of an address, which the users behind a proxy share.
type refusalKey struct {
	requestHash, yjsClient uint64
	reason                 string
}

// NewRefusalLimiter returns the limiter of a node with up to maxConnections. Closing stopped ends every delay.
func NewRefusalLimiter(delay time.Duration, maxConnections int, stopped <-chan struct{}) *RefusalLimiter {
	closedAt, _ := lru.New[uint64, time.Time](maxRecordedRefusals) // Only a size of 0 fails.
	return &RefusalLimiter{delay: delay, maxDelayedCount: int64(maxConnections / delayedShare), stopped: stopped, seed: maphash.MakeSeed(), closedAt: closedAt}
}

// CountDelayed returns the number of connections that wait for their refusal.
func (r *RefusalLimiter) CountDelayed() int64 { return r.delayedCount.Load() }

// NewIdentity returns the identity of a new connection to roomName.
func (r *RefusalLimiter) NewIdentity(roomName string) *ClientIdentity {
	return &ClientIdentity{requestHash: maphash.String(r.seed, roomName), isKnown: make(chan struct{})}
}

// DelayClose precedes the terminal close of a connection that has opened at openedAt.
func (r *RefusalLimiter) DelayClose(ctx context.Context, identity *ClientIdentity, failure *protocol.Error, openedAt time.Time) {
	r.delayRepeated(ctx, refusalKey{identity.requestHash, identity.WaitForYjsClient(identityTimeout), failure.Code}, openedAt)
}

// DelayHandshake precedes the HTTP refusal of a handshake, after which every version of y-websocket
// reconnects. No message identifies such a client, so its address, origin and URL do.
func (r *RefusalLimiter) DelayHandshake(request *http.Request) {
	host, _, _ := net.SplitHostPort(request.RemoteAddr)
	requestHash := maphash.Comparable(r.seed, [...]string{host, request.Header.Get("Origin"), request.Host, request.RequestURI})
	r.delayRepeated(request.Context(), refusalKey{requestHash: requestHash}, time.Now())
}

// delayRepeated waits if the connection that opened at openedAt directly follows a refusal with key.
func (r *RefusalLimiter) delayRepeated(ctx context.Context, key refusalKey, openedAt time.Time) {
	hash := maphash.Comparable(r.seed, key)
	defer func() { r.closedAt.Add(hash, time.Now()) }()
	if closedAt, _ := r.closedAt.Get(hash); !openedAt.After(closedAt) || openedAt.Sub(closedAt) >= reconnectWindow {
		return
	}
	defer r.delayedCount.Add(-1)
	if r.delayedCount.Add(1) <= r.maxDelayedCount {
		select {
		case <-time.After(r.delay):
		case <-ctx.Done():
		case <-r.stopped:
		}
	}
}

// ClientIdentity recognises a client that reconnects.
type ClientIdentity struct {
	requestHash uint64
	// yjsClient is the first that the connection has announced, which is its own, once isKnown is closed.
	yjsClient uint64
	isKnown   chan struct{}
	once      sync.Once
}

// GetYjsClient returns 0 before the first SetYjsClient, with which the caller must synchronize.
func (i *ClientIdentity) GetYjsClient() uint64 { return i.yjsClient }

// SetYjsClient has an effect only the first time.
func (i *ClientIdentity) SetYjsClient(client uint64) (isFirst bool) {
	i.once.Do(func() {
		i.yjsClient, isFirst = client, true
		close(i.isKnown)
	})
	return isFirst
}

// WaitForYjsClient returns 0 if the connection has announced no client after timeout.
func (i *ClientIdentity) WaitForYjsClient(timeout time.Duration) uint64 {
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
