package room

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/nonblocking"
	"github.com/bivane/fabric/internal/serving/service"
)

// A large room collects its events, because each batch costs a write for each member, and a read of its echo.
const (
	minBatchedMembers = 32
	intervalPerMember = 30 * time.Microsecond
	maxBatchInterval  = 6 * time.Millisecond
)

// largeBatchBytes exceeds an ordinary page, so opening a document does not wait for large inputs.
const largeBatchBytes = 2 << 20

// firstInputTimeout is the least age of a writer's connection that is closed because its room does not fit into memory.
// A close discards unread messages, and the load may fail before the first ones have arrived.
const firstInputTimeout = 2 * time.Second

// room is the state that a gateway's connections to one document share.
type room struct {
	handler    *Handler
	documentID string
	// tenant is that of the first member, whose share pays for loading the room.
	tenant admission.Tenant
	inbox  inbox
	// Handler.mutex guards referenceCount. released is closed when it returns to 0.
	referenceCount int
	released       chan struct{}
	// appendingCount counts the members with unacknowledged edits.
	appendingCount atomic.Int64
	// failure is set when the room has closed its members. It accepts no new ones.
	failure atomic.Pointer[protocol.Error]
	// loadEnded is closed when isLoaded or failure is set, or the document is not found.
	loadEnded chan struct{}
	isLoaded  atomic.Bool
	// label is nil until dropForeignContent has seen a head.
	label atomic.Pointer[string]

	// processInbox owns these fields. subscription is nil while the document does not exist.
	subscription        service.Session
	isCreated, hasEnded bool
	// keepaliveTimer is nil until the first event.
	keepaliveTimer *time.Timer
	held           heldPresence
	memory         *capacity.Reservation
	// unadmittedBytes is the part of memory for which the budget was not asked.
	unadmittedBytes int

	mutex  sync.Mutex
	merged compaction.MergedDocument
	// head is the document's state when the subscription opened, or nil until then.
	head      *wire.Page
	awareness yprotocol.AwarenessTable
	delivery  awarenessDelivery
	members   map[*connection]struct{}
	// joining holds the members that have their head and are not current yet.
	joining          map[*connection]struct{}
	isRenewalDue     bool
	hadCurrentMember bool
	// hadWriter permits compaction: a read-only token must cause no write.
	hadWriter bool
	// bytesUntilCheck must be appended or deleted before the saving of a compaction is computed again.
	bytesUntilCheck int
	isCompactionDue bool
}

func newRoom(h *Handler, documentID string) *room {
	// Deliveries wait for a compaction of the room, so it takes half of a processor however busy that is.
	slice := nonblocking.StartTimeSlice(maxBatchInterval)
	r := &room{
		handler: h, documentID: documentID,
		released: make(chan struct{}), loadEnded: make(chan struct{}),
		awareness: yprotocol.NewAwarenessTable(h.config.Limits.AwarenessTimeout), members: map[*connection]struct{}{},
		bytesUntilCheck: minSavingBytes,
		merged:          compaction.MergedDocument{Content: yjs.Document{Yield: slice.YieldIfExpired}},
		joining:         map[*connection]struct{}{}, memory: h.config.Gate.NewReservation(admission.Read),
	}
	r.inbox.tasks, r.inbox.process = &h.config.Gate.Tasks, r.processInbox
	return r
}

func (r *room) isReleased() bool {
	select {
	case <-r.released:
		return true
	default:
		return false
	}
}

// processInbox runs on one goroutine at a time, and only while the room has events.
func (r *room) processInbox() {
	for batch, found := r.inbox.takeEvents(); found; batch, found = r.inbox.takeEvents() {
		if r.keepaliveTimer == nil {
			r.keepaliveTimer = time.AfterFunc(r.handler.config.Limits.KeepaliveInterval, func() {
				r.inbox.updateEvents(func(pending *events) { pending.isKeepaliveDue = true })
			})
			r.openSubscription()
		}
		if r.hasEnded {
			continue
		}
		startedAt := time.Now()
		interval := r.processEvents(batch)
		if r.hasEnded = r.failure.Load() != nil || r.isReleased(); r.hasEnded {
			r.keepaliveTimer.Stop()
			r.closeSubscription()
			r.resizeMemory(0)
		}
		time.Sleep(interval - time.Since(startedAt))
	}
}

// openSubscription opens a viewer session, which neither creates the document nor affects its placement.
func (r *room) openSubscription() {
	options := service.OpenOptions{DocumentID: r.documentID, Tenant: r.tenant, ClientID: generateClientID(), After: r.merged.Seq}
	r.subscription = r.handler.config.Service.Open(options, &r.inbox)
}

func (r *room) closeSubscription() {
	if r.subscription != nil {
		r.subscription.Close()
		r.subscription = nil
	}
}

// processEvents returns the least time until the next batch.
func (r *room) processEvents(batch events) (interval time.Duration) {
	r.dropForeignContent(&batch)
	if batch.isPaused() {
		r.subscription.Resume()
	}
	// The subscription races with the first writer's session, which creates the document.
	isMissing := batch.failure.GetCode() == wire.ErrorCode_ERROR_CODE_NOT_FOUND
	if isMissing {
		r.closeSubscription()
		batch.failure = nil
	}
	r.isCreated = r.isCreated || len(batch.memberHeads) > 0
	if r.isCreated && r.subscription == nil {
		r.openSubscription()
	}
	// The first page needs the budget, whether or not it is in the batch of the head. An admitted load may finish like a loaded room.
	wasLoaded := r.isLoaded.Load() || r.head != nil && r.merged.Seq > 0
	var refusal *protocol.Error
	if batch.pageBytes > largeBatchBytes {
		if refusal = r.reservePages(&batch); refusal != nil {
			batch.pages = nil
		}
		defer r.handler.config.Compaction.AdmitInput(batch.pageBytes)()
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	var worker *capacity.Worker
	if batch.pageBytes > compaction.LargeInputBytes || len(r.joining)+len(batch.memberHeads) > 1 {
		worker = r.handler.config.Gate.NewWorker(admission.Read)
	}
	for _, head := range batch.memberHeads {
		if r.head == nil || head.HistoryId == r.head.HistoryId {
			r.merged.ApplyFlags(head.Flags & wire.FlagKeepDeleted)
		}
	}
	for _, page := range batch.pages {
		r.applyPage(page, worker)
	}
	r.head = cmp.Or(batch.head, r.head)
	for opened, head := range batch.memberHeads {
		if _, isMember := r.members[opened]; isMember {
			opened.member.head, r.joining[opened] = head, struct{}{}
		}
	}
	r.applyPresence(r.alignPresence(&batch))
	if failure := problem.FromWire(batch.failure); failure != nil {
		r.closeMembers(failure)
	} else if failure := cmp.Or(refusal, r.chargeMemory(wasLoaded)); failure != nil {
		r.abandonLoad()
		r.closeMembers(failure)
	} else if r.hasReachedHead() {
		r.isLoaded.Store(true)
	}
	if (isMissing || r.isLoaded.Load() || r.failure.Load() != nil) && r.isLoading() {
		close(r.loadEnded)
	}
	for c := range r.joining {
		worker.Yield()
		r.synchronizeMember(c)
	}
	r.deliverAwareness()
	if batch.isKeepaliveDue {
		r.sendKeepalives()
	}
	if len(r.members) < minBatchedMembers {
		return 0
	}
	return min(time.Duration(len(r.members))*intervalPerMember, maxBatchInterval)
}

// hasReachedHead reports whether the room has every edit that preceded its subscription. It requires room.mutex.
func (r *room) hasReachedHead() bool {
	return r.head != nil && r.merged.Seq >= r.inbox.headSeq.Load()
}

func (r *room) applyPage(page *wire.Page, worker *capacity.Worker) {
	previousCount := r.merged.InvalidCount
	r.merged.ApplyPage(page, worker, func(entry *wire.Edit, _, added *yjs.Update) {
		if added == nil || added.IsEmpty() {
			return
		}
		r.broadcastUpdate(entry.ClientId, len(entry.Data), added)
		// Each deleted element is at least one byte that a compaction saves.
		r.bytesUntilCheck -= added.CountDeletions(r.bytesUntilCheck)
	})
	r.bytesUntilCheck = max(r.bytesUntilCheck-page.SizeVT(), 0)
	if addedCount := r.merged.InvalidCount - previousCount; addedCount > 0 {
		r.handler.metrics.invalidEdits.Add(float64(addedCount))
		if previousCount == 0 {
			r.handler.config.Logger.Warn("an edit is not a Yjs update, so y-websocket clients do not receive it",
				"document_id", r.documentID, "seq", r.merged.FirstInvalidSeq)
		}
	}
	r.scheduleCompaction()
}

// isOutdated reports whether head, which a member has read, has content that the room's subscription
// will not deliver: that of another history, or of an application's snapshot that was not appended.
func (r *room) isOutdated(head *wire.Page) bool {
	return head.HistoryId != r.head.HistoryId || head.SnapshotIndex > r.head.SnapshotIndex && r.merged.InvalidCount > 0
}

func (r *room) closeMembers(failure *protocol.Error) {
	r.failure.Store(failure)
	for c := range r.members {
		r.closeMember(c, failure)
		r.delivery.log.RemoveReader(c.member.awareness)
	}
	clear(r.members)
	clear(r.joining)
}

// closeMember requires room.mutex.
func (r *room) closeMember(c *connection, failure *protocol.Error) {
	var delay time.Duration
	if !r.hadCurrentMember && failure.Code == protocol.CodeOverloaded {
		delay = firstInputTimeout - time.Since(c.openedAt)
	}
	c.closeAfterInput(failure, delay)
}

// sendKeepalives sends empty awareness updates, because the client does not see WebSocket pings.
func (r *room) sendKeepalives() {
	now, interval := time.Now(), r.handler.config.Limits.KeepaliveInterval
	r.awareness.ExpireTombstones(now)
	delay := interval
	for c := range r.members {
		if remaining := interval + time.Duration(c.sentAt.Load()) - now.Sub(c.openedAt); remaining > 0 {
			delay = min(delay, remaining)
		} else {
			c.sendMessage(yjs.MessageAwareness, yjs.EncodeAwareness(nil))
		}
	}
	r.keepaliveTimer.Reset(nonblocking.AlignDelay(delay, interval/20))
}

func (r *room) isLoading() bool {
	select {
	case <-r.loadEnded:
		return false
	default:
		return true
	}
}
