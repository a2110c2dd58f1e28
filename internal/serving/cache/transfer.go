package cache

import (
	"math"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// readAheadBytes is the memory at which a transfer ends, once its snapshot or edit is complete. It is
	// above that of a LargePage. A longer history costs one round trip for each such amount.
	readAheadBytes = 16 << 20
	// maxTransfers bounds the copies of a document that readers at different positions can request at once.
	maxTransfers = 4
	// maxShortTransfers replaces it for a reader that lacks at most shortEditCount edits. It would otherwise
	// wait for the whole read-ahead of unrelated content.
	maxShortTransfers = 4 * maxTransfers
	shortEditCount    = 512
)

// transfer brings consecutive content into the cache, from the node's replica or from the tier above.
// What it has stored stays when it fails, so the next transfer continues from there.
type transfer struct {
	document *document
	// id is 0 for a transfer that takes only the content in a response, and that nobody waits for.
	id uint64
	// tier is the highest whose requests may wait for the transfer. Otherwise two nodes that each take the
	// other for the site's router would wait for each other.
	tier        wire.Tier
	remaining   span
	storedBytes int
	// emptyResult is what the waiters get if the transfer ends now. It is errMissing from a request for
	// content alone until the first content.
	emptyResult *wire.Error
	// pins holds the incomplete segment.
	pins     pins
	waiters  []waiter
	task     task
	receiver receiver
	// isRequested is set once another node has been asked, which fixes the end of remaining.
	isRequested bool
	isFinished  bool
}

// awaitContent resumes w once, when more of needed may be cached or with the reason why it cannot be.
func (d *document) awaitContent(needed span, tier wire.Tier, w waiter) {
	missing, _ := d.skipCached(needed, math.MaxInt)
	t := d.findTransfer(missing, tier)
	if t == nil {
		t = &transfer{document: d, tier: tier, remaining: missing, emptyResult: errMissing}
		t.register()
		t.task.schedule()
	} else if !t.isRequested && t.remaining.Position == missing.Position {
		// Otherwise each round trip would serve only the readers of one confirmation.
		t.remaining.endSeq = max(t.remaining.endSeq, missing.endSeq)
	}
	t.waiters = append(t.waiters, w)
}

// findTransfer returns the transfer that a request of tier for missing waits for, or nil if it needs its own.
func (d *document) findTransfer(missing span, tier wire.Tier) *transfer {
	start, limit := missing.Position, maxTransfers
	if start.SnapshotIndex == 0 && missing.endSeq-start.Seq <= shortEditCount {
		limit = maxShortTransfers
	}
	var usable []*transfer
	for _, t := range d.transfers {
		if t.tier >= tier {
			// The first confirmation knows no history yet, and brings everything after its seq.
			if t.remaining.Position == start || t.remaining.HistoryID == 0 && t.remaining.Seq <= start.Seq {
				return t
			}
			usable = append(usable, t)
		}
	}
	if len(usable) < limit {
		return nil
	}
	return usable[0]
}

func (t *transfer) register() {
	d := t.document.acquire()
	t.id, t.task = d.cache.allocateID(), task{group: &d.cache.tasks, step: t.readReplica}
	d.transfers, d.cache.transfers[t.id] = append(d.transfers, t), t
	t.pins.addSegment(d.findSegment(t.remaining.Position))
}

// readReplica reads one piece in each event, or asks the tier above if the node's replica lacks the first.
func (t *transfer) readReplica() {
	d := t.document
	if t.isFinished || d.isCached(t.remaining.Position) {
		t.finish(nil)
		return
	}
	if t.awaitBuffer() {
		return
	}
	switch page, fragment := d.cache.sources.ReadReplica(d.key, t.remaining.Position, t.remaining.endSeq); {
	case page != nil:
		t.tier = wire.Tier_TIER_OWNER
		if t.storeContent(page, fragment); t.storedBytes >= readAheadBytes && t.remaining.Offset == 0 {
			t.finish(nil)
		} else if !t.isFinished {
			t.task.schedule()
		}
	case t.tier == wire.Tier_TIER_OWNER:
		t.finish(t.emptyResult)
	default:
		t.sendRequest()
	}
}

// awaitBuffer reports whether the next content has no buffer yet. The task then continues when it has one.
func (t *transfer) awaitBuffer() bool {
	s := t.document.findSegment(t.remaining.Position)
	if s == nil || !s.isAllocating {
		return false
	}
	s.allocationWaiters = append(s.allocationWaiters, t.task.schedule)
	return true
}

func (t *transfer) sendRequest() {
	d, start := t.document, t.remaining.Position
	named := version{historyID: start.HistoryID}
	if start.SnapshotIndex != 0 {
		named.snapshotIndex, named.snapshotSeq = start.SnapshotIndex, start.Seq
	}
	read := &wire.Read{KnownSeq: t.remaining.endSeq, TransferId: t.id, Cached: named.describeGap(start, d.findGapEnd(start))}
	upstream := d.cache.sources.ChooseUpstream(d.key, t.tier)
	t.tier, t.isRequested = upstream.GetTier(), true
	upstream.SubmitRead(d.key, &wire.Request{HistoryId: start.HistoryID, Operation: &wire.Request_Read{Read: read}}, t.handleResponse)
}

func (t *transfer) handleResponse(response *wire.Response, responder *link.Peer) {
	switch {
	case response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_DELETED:
		t.document.cache.RemoveDocument(t.document.key)
	case response.Error.IsRetryable():
		t.finish(response.Error)
	case response.Error != nil:
		// A terminal error holds only for the readers that had arrived before the request.
		t.finish(errMissing)
	default:
		t.receiveContent(responder, response.Page, response.Fragment)
		if response.StreamId == 0 {
			t.finish(t.emptyResult)
		} else {
			t.acceptStream(responder, response.StreamId)
		}
	}
}

func (t *transfer) receiveContent(from *link.Peer, page *wire.Page, fragment *wire.Fragment) {
	if !hasContent(page) || t.isFinished {
		return
	}
	t.document.receivedAt = t.document.cache.env.Clock.Now()
	if !from.IsSelf() {
		t.document.cache.statistics.ReceivedBytes += uint64(page.SizeVT())
	}
	t.storeContent(page, fragment)
}

// storeContent ends the transfer when it reaches content that is already cached.
func (t *transfer) storeContent(page *wire.Page, fragment *wire.Fragment) {
	d := t.document
	failure := d.storeContent(page, fragment)
	t.remaining.Position, t.emptyResult = t.remaining.skipContent(page, fragment), nil
	t.storedBytes += getMemoryBytes(page)
	if failure != nil || t.remaining.isEmpty() || d.isCached(t.remaining.Position) {
		t.finish(failure)
		return
	}
	t.pins.replaceAll(d.findSegment(t.remaining.Position))
	t.resumeWaiters(nil)
}

func (t *transfer) resumeWaiters(failure *wire.Error) {
	waiters := t.waiters
	t.waiters = nil
	for _, w := range waiters {
		w.resume(failure)
	}
}

// finish does nothing the second time.
func (t *transfer) finish(failure *wire.Error) {
	d, wasActive := t.document, t.id != 0 && !t.isFinished
	t.isFinished = true
	t.pins.replaceAll(nil)
	if !wasActive {
		return
	}
	delete(d.cache.transfers, t.id)
	d.transfers = slices.DeleteFunc(d.transfers, func(other *transfer) bool { return other == t })
	t.receiver.close()
	t.resumeWaiters(failure)
	d.release()
}
