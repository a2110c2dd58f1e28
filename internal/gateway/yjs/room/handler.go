// Package room serves the y-websocket protocol and compacts Yjs documents.
//
// Each edit and the snapshot of such a document is one Yjs v1 update. A gateway holds one room per
// open document: the merge of its committed edits, and nothing else. State vectors and deliveries
// come from that state, so neither is ever ahead of what is stored.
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
	"golang.org/x/sync/singleflight"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// largeInputBytes is the size above which decoding an input takes one of maxLargeInputs slots.
	// The decoded form can be 30 times as large as the input, and its size is known only afterwards.
	largeInputBytes = 64 << 10
	maxLargeInputs  = 2
	maxIdleAuthors  = 1 << 16
)

var (
	errCancelled    = protocol.NewError(protocol.CodeUnavailable, "the request was cancelled")
	errShuttingDown = protocol.NewError(protocol.CodeShuttingDown, "the node is shutting down")
)

// Config holds the dependencies of a Handler. All are goroutine-safe.
type Config struct {
	Service     service.Service
	Verifier    *auth.Verifier
	Gate        *capacity.Gate
	Hub         *socket.Hub
	CheckHealth func() *protocol.Error
	CountError  func(*protocol.Error)
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
	Limits      Limits
	// MaxConnections is the limit of Hub.
	MaxConnections int
	// Queue and ClusterVersion are required only for ServeSocket, StartReleaser and Shutdown.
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
}

// Handler serves the paths under /yjs/.
type Handler struct {
	config  Config
	metrics metrics
	// ctx ends with Shutdown.
	ctx         context.Context
	cancel      context.CancelFunc
	largeInputs chan struct{}
	histories   historyQueue
	releaser    sync.WaitGroup
	// roomBytes is the memory of all rooms.
	roomBytes atomic.Int64
	// writerCount counts the connections that may still add an entry to the queue.
	writerCount atomic.Int64
	compactor   *compactor
	merger      *merger
	eraser      *eraser
	refusals    *refusals
	// markings is indexed by document ID.
	markings singleflight.Group
	// unfinishedDownloads holds the start of each client's first transfer since its last complete one.
	unfinishedDownloads *lru.Cache[downloadKey, time.Time]

	mutex       sync.Mutex
	rooms       map[string]*room
	idleAuthors *simplelru.LRU[authorKey, author]
	// unreleasedRooms also has the failed rooms that others have replaced in rooms.
	unreleasedRooms map[*room]struct{}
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

// New returns a Handler.
func New(config Config) *Handler {
	config.Limits.KeepaliveInterval = cmp.Or(config.Limits.KeepaliveInterval, 20*time.Second)
	config.Limits.AwarenessTimeout = cmp.Or(config.Limits.AwarenessTimeout, 30*time.Second)
	config.Limits.RefusalDelay = cmp.Or(config.Limits.RefusalDelay, 10*time.Second)
	config.Limits.DownloadTimeout = cmp.Or(config.Limits.DownloadTimeout, 25*time.Second)
	config.Limits.RetryTimeout = cmp.Or(config.Limits.RetryTimeout, time.Minute)
	h := &Handler{
		config: config, rooms: map[string]*room{}, unreleasedRooms: map[*room]struct{}{}, refusals: newRefusals(),
		largeInputs: make(chan struct{}, maxLargeInputs), histories: historyQueue{gate: config.Gate},
	}
	h.idleAuthors, _ = simplelru.NewLRU[authorKey, author](maxIdleAuthors, nil) // Only a size of 0 fails.
	h.unfinishedDownloads, _ = lru.New[downloadKey, time.Time](maxUnfinishedDownloads)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.compactor, h.merger, h.eraser = newCompactor(h), newMerger(h), newEraser(h)
	h.metrics = registerMetrics(h)
	return h
}

// Shutdown waits until the updates of the closed connections are stored or lack a dependency and the pending
// compactions have ended, or until ctx ends. The remaining updates are in the queue after WaitForHandovers.
func (h *Handler) Shutdown(ctx context.Context) {
	defer h.releaser.Wait()
	defer h.cancel()
	defer context.AfterFunc(ctx, h.cancel)()
	defer h.compactor.waitForWorkers()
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
	// This process may be the last that the node's disk has.
	h.config.Queue.RetryNow()
	waitUntil(ctx, h.config.Queue.IsBlocked)
}

func (h *Handler) acquireRoom(documentID string) *room {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	acquired := h.rooms[documentID]
	if acquired == nil || acquired.failure.Load() != nil {
		acquired = newRoom(h, documentID)
		h.rooms[documentID] = acquired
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

// admitInput waits until an input of byteCount may be decoded.
func (h *Handler) admitInput(byteCount int) (release func()) {
	release, _ = h.admitRequestInput(context.Background(), byteCount) // It fails only with its context.
	return release
}

// admitRequestInput is admitInput within the shared deadline of ctx.
func (h *Handler) admitRequestInput(ctx context.Context, byteCount int) (release func(), failure *protocol.Error) {
	if byteCount <= largeInputBytes {
		return func() {}, nil
	}
	ctx, cancel := limitWait(ctx)
	defer cancel()
	select {
	case h.largeInputs <- struct{}{}:
		return func() { <-h.largeInputs }, nil
	case <-ctx.Done():
		return nil, errDeadlineExceeded
	}
}

func (h *Handler) submitRequest(ctx context.Context, documentID string, request *wire.Request) (*wire.Response, *protocol.Error) {
	if failure := applyDeadline(ctx, request); failure != nil {
		return nil, failure
	}
	if deadline := getDeadline(ctx); deadline != nil {
		defer func(submittedAt time.Time) { deadline.submittedDuration += time.Since(submittedAt) }(time.Now())
	}
	responses := make(chan *wire.Response, 1)
	h.config.Service.Submit(documentID, request, func(response *wire.Response) { responses <- response })
	select {
	case response := <-responses:
		return response, problem.FromWire(response.Error)
	case <-ctx.Done():
		return nil, errCancelled
	}
}

// notifyReceiver wakes the receiver of signal, which has a capacity of 1. It does not block.
func notifyReceiver(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
