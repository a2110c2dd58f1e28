package room

import (
	"sync"
	"sync/atomic"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/host/nonblocking"
	"github.com/bivane/fabric/internal/serving/service"
)

// maxInboxBytes is the size of unprocessed pages at which a room's subscription pauses.
const maxInboxBytes = 4 << 20

// events is what has happened since a room last emptied its inbox.
type events struct {
	pages     []*wire.Page
	pageBytes int
	// presence holds the last change of each session.
	presence map[string]*wire.Presence
	// head is the result of the subscription's linearizable read, and memberHeads of each connection's.
	head                       *wire.Page
	memberHeads                map[*connection]*wire.Page
	failure                    *wire.Error
	isKeepaliveDue, isHoldOver bool
}

func (e *events) isPaused() bool {
	return e.pageBytes >= maxInboxBytes
}

// inbox is the service.Listener of a room's subscription. It passes events from the event loop,
// which must not wait for room.mutex, to a task of the room.
type inbox struct {
	// knownSeq is the document's last seq in the latest event, or 0 before the first.
	knownSeq atomic.Uint64
	// historyID is 0 until the subscription opens, which precedes all content of the room.
	historyID atomic.Uint64
	// headSeq is the document's last seq when the subscription opened.
	headSeq atomic.Uint64

	tasks   *nonblocking.TaskQueue
	process func()

	mutex   sync.Mutex
	pending events
	// isScheduled is set until process has found no more events, which hasEvents tells.
	isScheduled, hasEvents bool
}

func (i *inbox) updateEvents(update func(*events)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	update(&i.pending)
	if i.hasEvents = true; !i.isScheduled {
		i.isScheduled = true
		i.tasks.Add(i.process)
	}
}

// takeEvents returns false if there are none, and process must then return.
func (i *inbox) takeEvents() (taken events, found bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	taken, i.pending = i.pending, events{}
	i.isScheduled, i.hasEvents = i.hasEvents, false
	return taken, i.isScheduled
}

func (i *inbox) HandlePage(page *wire.Page) (acceptsMore bool) {
	i.knownSeq.Store(page.Seq)
	i.updateEvents(func(pending *events) {
		pending.pages = append(pending.pages, page)
		pending.pageBytes += page.SizeVT()
		acceptsMore = !pending.isPaused()
	})
	return acceptsMore
}

func (i *inbox) IsReadyForPresence() bool { return true }

func (i *inbox) HandlePresence(changes []*wire.Presence) {
	i.updateEvents(func(pending *events) {
		if pending.presence == nil {
			pending.presence = map[string]*wire.Presence{}
		}
		for _, change := range changes {
			pending.presence[change.ClientId] = change
		}
	})
}

func (i *inbox) HandleError(failure *wire.Error) {
	// The session retries by itself. Only a client that leaves an isolated site can do better.
	if !failure.IsRetryable() || failure.Code == wire.ErrorCode_ERROR_CODE_SITE_ISOLATED {
		i.updateEvents(func(pending *events) { pending.failure = failure })
	}
}

func (i *inbox) HandleOpened(head *wire.Page, _ service.RouteStatistics) {
	i.knownSeq.Store(head.Seq)
	i.headSeq.Store(head.Seq)
	i.historyID.Store(head.HistoryId)
	header := &wire.Page{HistoryId: head.HistoryId, SnapshotIndex: head.SnapshotIndex, Residency: head.Residency}
	i.updateEvents(func(pending *events) { pending.head = header })
}

func (i *inbox) HandleRouteToken([]byte) {}

// connectionListener is the service.Listener of a connection's session. Edits and presence reach the
// connection through its room instead.
type connectionListener struct {
	*connection
	isOpened bool
}

func (l *connectionListener) HandleOpened(head *wire.Page, _ service.RouteStatistics) {
	l.isOpened = true
	if l.appender != nil {
		l.handler.config.Compaction.MarkYjsDocument(l.room.documentID, head)
	}
	l.room.inbox.updateEvents(func(pending *events) {
		if pending.memberHeads == nil {
			pending.memberHeads = map[*connection]*wire.Page{}
		}
		pending.memberHeads[l.connection] = head
	})
}

func (l *connectionListener) HandleError(failure *wire.Error) {
	// The client would reconnect after 100 ms, so under overload it waits for the session's next attempt.
	// It also waits if other documents share its socket, because they may work.
	if !failure.IsRetryable() || !l.isOpened && failure.Code != wire.ErrorCode_ERROR_CODE_OVERLOADED && !l.socket.IsShared() {
		l.closeAfterInput(problem.FromWire(failure), 0)
	}
}

func (l *connectionListener) HandlePresenceRefusal(failure *protocol.Error) { l.sendWarning(failure) }

func (l *connectionListener) HandleBroadcast(message *wire.Broadcast) {
	l.socket.SendBroadcast(message)
}

func (l *connectionListener) HandlePage(*wire.Page) bool { return false }
func (l *connectionListener) IsReadyForPresence() bool   { return true }

func (l *connectionListener) HandlePresence([]*wire.Presence) {}
func (l *connectionListener) HandleRouteToken([]byte)         {}
