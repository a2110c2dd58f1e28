// Package room serves the y-websocket clients of a gateway, and the sessions of other Yjs clients.
//
// A gateway holds one room per open document: the merge of its committed edits, and nothing else. State vectors
// and deliveries come from that state, so neither is ever ahead of what is stored.
//
// The protocol has no acks. An update is therefore stored or its connection is closed, and the
// client then sends it again in answer to the next state vector. A client may not return, so a connection
// that ends hands its unstored updates to the node's pending.Queue.
package room

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/gateway/yjs/proxy"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

const maxIdleAuthors = 1 << 16

var errShuttingDown = protocol.NewError(protocol.CodeShuttingDown, "the node is shutting down")

// Config holds the dependencies of a Handler. All are goroutine-safe.
type Config struct {
	Service     service.Service
	Verifier    *auth.Verifier
	Gate        *capacity.Gate
	Hub         *socket.Hub
	Compaction  *compaction.Handler
	Proxy       *proxy.Dialer
	CheckHealth func() *protocol.Error
	CountError  func(*protocol.Error)
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
	Limits      Limits
	// MaxConnections is the limit of Hub.
	MaxConnections int
	// Queue must have no other pending.Releaser than that of the Handler.
	Queue          *pending.Queue
	ClusterVersion *version.Gate
}

// Limits holds the timeouts of Yjs clients. A zero field takes its default.
type Limits struct {
	// KeepaliveInterval is the silence after which a client gets a message. It must be below the client's
	// timeout of 30 s. The default is 20 s.
	KeepaliveInterval time.Duration
	// AwarenessTimeout is how long a state lasts without a renewal. The default is that of Yjs, 30 s.
	AwarenessTimeout time.Duration
	// RefusalDelay is the least time between the connections of a client that keeps being refused. The default is 10 s.
	RefusalDelay time.Duration
	// DownloadTimeout is the age of a client's unfinished download from which its next connection gets the
	// document in parts. It must be below the client's timeout of 30 s. The default is 25 s.
	DownloadTimeout time.Duration
	// RetryTimeout is how long a connection retries its updates without progress before it leaves them to the queue.
	// The default is 1 min.
	RetryTimeout time.Duration
	// TokenTimeout is how long a Hocuspocus document waits for a token that its provider may still be fetching. The default is 30 s.
	TokenTimeout time.Duration
}

// Handler serves the paths under /yjs/.
type Handler struct {
	config  Config
	metrics metrics
	// ctx ends with Shutdown.
	ctx      context.Context
	cancel   context.CancelFunc
	releaser sync.WaitGroup
	// roomBytes is the memory of all rooms, and unadmittedBytes the sum of room.unadmittedBytes.
	roomBytes, unadmittedBytes atomic.Int64
	refusals                   *yprotocol.RefusalLimiter
	// unfinishedDownloads holds the start of each client's first transfer since its last complete one.
	unfinishedDownloads *lru.Cache[downloadKey, time.Time]
	// residencies has the labels of some documents by ID. A label never changes, and an ID is never reused.
	residencies *lru.Cache[string, string]
	// sentCopies and waitingCopies have maxSentCopyCount and maxWaitingCopyCount.
	sentCopies, waitingCopies *semaphore.Weighted
	// awarenessClocks has the last clock of the clients that have left a room, which may have ended since.
	awarenessClocks *lru.Cache[awarenessKey, uint64]

	mutex       sync.Mutex
	rooms       map[string]*room
	idleAuthors *simplelru.LRU[authorKey, author]
	// unreleasedRooms also has the failed rooms that others have replaced in rooms.
	unreleasedRooms map[*room]struct{}
	// writers has the connections that may still add an entry to the queue.
	writers map[*connection]struct{}
}

// authorKey has the subject because a client ID belongs to one.
type authorKey struct{ documentID, subject string }

// author is the identity under which a connection appends. A split keeps a window for each client
// ID permanently, so a connection continues the identity of an earlier one where it can.
type author struct {
	clientID      string
	nextClientSeq uint64
	// historyID is the history that has the client's edits, or 0 if it has none.
	historyID uint64
}

// WithDefaults returns the limits with the default in each zero field.
func (l Limits) WithDefaults() Limits {
	return Limits{
		KeepaliveInterval: cmp.Or(l.KeepaliveInterval, 20*time.Second), AwarenessTimeout: cmp.Or(l.AwarenessTimeout, 30*time.Second),
		RefusalDelay: cmp.Or(l.RefusalDelay, 10*time.Second), DownloadTimeout: cmp.Or(l.DownloadTimeout, 25*time.Second),
		RetryTimeout: cmp.Or(l.RetryTimeout, time.Minute), TokenTimeout: cmp.Or(l.TokenTimeout, 30*time.Second),
	}
}

// New returns a Handler, which stores no queued update until StartReleaser.
func New(config Config) *Handler {
	config.Limits = config.Limits.WithDefaults()
	h := &Handler{config: config, rooms: map[string]*room{}, unreleasedRooms: map[*room]struct{}{}, writers: map[*connection]struct{}{}}
	h.idleAuthors, _ = simplelru.NewLRU[authorKey, author](maxIdleAuthors, nil) // Only a size of 0 fails.
	h.unfinishedDownloads, _ = lru.New[downloadKey, time.Time](maxUnfinishedDownloads)
	h.residencies, _ = lru.New[string, string](maxCachedResidencies)
	h.awarenessClocks, _ = lru.New[awarenessKey, uint64](maxAwarenessClocks)
	h.sentCopies, h.waitingCopies = semaphore.NewWeighted(maxSentCopyCount), semaphore.NewWeighted(maxWaitingCopyCount)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.refusals = yprotocol.NewRefusalLimiter(config.Limits.RefusalDelay, config.MaxConnections, h.ctx.Done())
	h.metrics = registerMetrics(h)
	return h
}

// Shutdown waits until the updates of the closed connections are stored or lack a dependency, or until ctx
// ends. The remaining updates are in the queue after WaitForHandovers.
func (h *Handler) Shutdown(ctx context.Context) {
	defer h.releaser.Wait()
	defer h.cancel()
	defer context.AfterFunc(ctx, h.cancel)()
	h.mutex.Lock()
	rooms := slices.Collect(maps.Keys(h.unreleasedRooms))
	h.mutex.Unlock()
	for _, open := range rooms {
		select {
		case <-open.released:
		case <-ctx.Done():
			return
		}
	}
	// A tunnel that the end of the process resets may lose the updates that it has not delivered.
	waitUntil(ctx, func() bool { return h.config.Proxy.CountUpstreams() == 0 })
	// This process may be the last that the node's disk has.
	h.config.Queue.RetryNow()
	waitUntil(ctx, h.config.Queue.IsBlocked)
}

func (h *Handler) acquireRoom(documentID string, tenant admission.Tenant) *room {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	acquired := h.rooms[documentID]
	if acquired == nil || acquired.failure.Load() != nil {
		acquired = newRoom(h, documentID)
		acquired.tenant, h.rooms[documentID] = tenant, acquired
		h.unreleasedRooms[acquired] = struct{}{}
		acquired.inbox.updateEvents(func(*events) {})
	}
	acquired.referenceCount++
	return acquired
}

func (h *Handler) releaseRoom(released *room) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	released.referenceCount--
	if released.referenceCount > 0 {
		return
	}
	if h.rooms[released.documentID] == released {
		delete(h.rooms, released.documentID)
	}
	delete(h.unreleasedRooms, released)
	close(released.released)
	released.inbox.updateEvents(func(*events) {})
}

func (h *Handler) acquireAuthor(key authorKey) author {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if idle, found := h.idleAuthors.Peek(key); found {
		h.idleAuthors.Remove(key)
		return idle
	}
	return author{clientID: generateClientID(), nextClientSeq: 1}
}

// releaseAuthor requires that every edit of released is acknowledged.
func (h *Handler) releaseAuthor(key authorKey, released author) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if released.nextClientSeq > 1 {
		h.idleAuthors.Add(key, released)
	}
}

// generateClientID returns 80 random bits. The ID is stored with every edit, so it is short.
func generateClientID() string {
	return "y-" + rand.Text()[:16]
}

// notifyReceiver wakes the receiver of signal, which has a capacity of 1. It does not block.
func notifyReceiver(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
