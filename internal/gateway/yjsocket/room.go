package yjsocket

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/serving/service"
)

// smallRoomShare is the inverse of the share of the memory budget up to which a room is small. The
// last quarter of the budget is for small rooms, so that a few huge documents cannot exclude them.
const smallRoomShare = 256

// largeBatchBytes exceeds an ordinary page, so opening a document does not wait for large inputs.
const largeBatchBytes = 2 << 20

// room is the state that a gateway's connections to one document share.
type room struct {
	handler    *Handler
	documentID string
	inbox      inbox
	// Handler.mutex guards referenceCount. released is closed when it returns to 0.
	referenceCount int
	released       chan struct{}
	// failure is set when the room has closed its members. It accepts no new ones.
	failure          atomic.Pointer[protocol.Error]
	compactionSignal chan struct{}

	// The goroutine of runSubscription owns these fields. subscription is nil while the document does not exist.
	subscription service.Session
	isCreated    bool
	chargedBytes int64

	mutex   sync.Mutex
	history history
	// head is the document's state when the subscription opened, or nil until then.
	head      *wire.Page
	awareness awarenessTable
	members   map[*connection]struct{}
	// transfers is indexed by the address of the update.
	transfers    map[*byte]*transfer
	isRenewalDue bool
	// hadWriter permits compaction: a read-only token must cause no write.
	hadWriter bool
	// bytesUntilCheck must be appended or deleted before the saving of a compaction is computed again.
	bytesUntilCheck int
}

func newRoom(h *Handler, documentID string) *room {
	return &room{
		handler: h, documentID: documentID, inbox: inbox{signal: make(chan struct{}, 1)},
		released: make(chan struct{}), compactionSignal: make(chan struct{}, 1),
		awareness: newAwarenessTable(h.config.Limits.AwarenessTimeout), members: map[*connection]struct{}{},
		transfers: map[*byte]*transfer{}, bytesUntilCheck: minSavingBytes,
	}
}

func (r *room) runSubscription() {
	var compactor sync.WaitGroup
	compactor.Go(r.runCompactor)
	r.openSubscription()
	r.processUntilReleased()
	r.closeSubscription()
	compactor.Wait()
	r.handler.memoryBytes.Add(-r.chargedBytes)
}

func (r *room) processUntilReleased() {
	keepalives := time.NewTicker(r.handler.config.Limits.KeepaliveInterval)
	defer keepalives.Stop()
	for r.failure.Load() == nil {
		select {
		case <-r.inbox.signal:
			r.processEvents(r.inbox.takeEvents())
		case now := <-keepalives.C:
			r.sendKeepalives(now)
		case <-r.released:
			return
		}
	}
}

// openSubscription opens a viewer session, which neither creates the document nor affects its placement.
func (r *room) openSubscription() {
	options := service.OpenOptions{DocumentID: r.documentID, ClientID: generateClientID(), After: r.history.seq}
	r.subscription = r.handler.config.Service.Open(options, &r.inbox)
}

func (r *room) closeSubscription() {
	if r.subscription != nil {
		r.subscription.Close()
		r.subscription = nil
	}
}

func (r *room) processEvents(batch events) {
	if batch.isPaused() {
		r.subscription.Resume()
	}
	// The subscription races with the first writer's session, which creates the document.
	if batch.failure.GetCode() == wire.ErrorCode_ERROR_CODE_NOT_FOUND {
		r.closeSubscription()
		batch.failure = nil
	}
	r.isCreated = r.isCreated || len(batch.memberHeads) > 0
	if r.isCreated && r.subscription == nil {
		r.openSubscription()
	}
	if batch.pageBytes > largeBatchBytes {
		defer r.handler.admitInput(batch.pageBytes)()
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, page := range batch.pages {
		r.applyPage(page)
	}
	r.head = cmp.Or(batch.head, r.head)
	for opened, head := range batch.memberHeads {
		opened.member.head = head
	}
	r.applyPresence(batch.presence)
	if failure := problem.FromWire(batch.failure); failure != nil {
		r.closeMembers(failure)
	} else if failure := r.chargeMemory(); failure != nil {
		r.closeMembers(failure)
	}
	for c := range r.members {
		r.synchronizeMember(c)
	}
}

func (r *room) applyPage(page *wire.Page) {
	previousCount := r.history.invalidCount
	r.history.applyPage(page, func(entry *wire.Edit, _, added *yjs.Update) {
		if added == nil || added.IsEmpty() {
			return
		}
		r.broadcastUpdate(entry.ClientId, added)
		// Each deleted element is at least one byte that a compaction saves.
		r.bytesUntilCheck -= added.CountDeletions(r.bytesUntilCheck)
	})
	r.bytesUntilCheck = max(r.bytesUntilCheck-page.SizeVT(), 0)
	if addedCount := r.history.invalidCount - previousCount; addedCount > 0 {
		r.handler.metrics.invalidEdits.Add(float64(addedCount))
		if previousCount == 0 {
			r.handler.config.Logger.Warn("an edit is not a Yjs update, so y-websocket clients do not receive it",
				"document_id", r.documentID, "seq", r.history.firstInvalidSeq)
		}
	}
	r.scheduleCompaction()
}

// isOutdated reports whether head, which a member has read, has content that the room's subscription
// will not deliver: that of another history, or of an application's snapshot that was not appended.
func (r *room) isOutdated(head *wire.Page) bool {
	return head.HistoryId != r.head.HistoryId || head.SnapshotIndex > r.head.SnapshotIndex && r.history.invalidCount > 0
}

// chargeMemory updates the room's share of the budget, and fails if it has grown beyond the budget.
func (r *room) chargeMemory() *protocol.Error {
	growth := int64(r.history.document.MemoryBytes()) - r.chargedBytes
	r.chargedBytes += growth
	total, limit := r.handler.memoryBytes.Add(growth), r.handler.config.Limits.MemoryBytes
	if r.chargedBytes > limit/smallRoomShare {
		limit -= limit / 4
	}
	if growth > 0 && total > limit {
		return newMemoryError(limit)
	}
	return nil
}

func newMemoryError(limit int64) *protocol.Error {
	return protocol.NewError(protocol.CodeOverloaded, "the node's open Yjs documents exceed %d bytes of memory", limit)
}

func (r *room) closeMembers(failure *protocol.Error) {
	r.failure.Store(failure)
	for c := range r.members {
		c.closeWithError(failure)
	}
	clear(r.members)
}

// sendKeepalives sends empty awareness updates, because the client does not see WebSocket pings.
func (r *room) sendKeepalives(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.awareness.expireTombstones(now)
	for c := range r.members {
		c.sendMessage(yjs.MessageAwareness, yjs.EncodeAwareness(nil))
	}
}

func (r *room) subtractStored(update *yjs.Update) *yjs.Update {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history.document.Subtract(update)
}
