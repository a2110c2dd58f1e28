package routing

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

const backlogPollInterval = 10 * time.Millisecond

// readBatch lets the concurrent reads of a route share one transfer of a large snapshot. The owner
// still confirms each of them, so each is linearizable (I3).
type readBatch struct {
	id         uint64
	snapshot   *wire.Snapshot
	snapshotID snapshotID
}

type snapshotID struct{ epoch, index uint64 }

type sentSnapshot struct {
	readBatchID uint64
	snapshotID
}

func getSnapshotID(response *wire.Response) snapshotID {
	return snapshotID{response.Page.GetEpoch(), response.SnapshotIndex}
}

// holdRequest reports whether pending waits for capacity on the link. Appends stay in order.
func (t *route) holdRequest(pending *pendingRequest) bool {
	isAppend := pending.request.GetAppend() != nil
	isHeld := isAppend && t.isAppendHeld || t.target.IsBacklogged(pending.sizeBytes) && !t.target.IsSuspected()
	if isHeld {
		t.isAppendHeld = t.isAppendHeld || isAppend
		t.retryTimer.RunWithin(backlogPollInterval)
	}
	return isHeld
}

// LimitBacklog replaces a response with a retryable error if the link to peer has no capacity for its page.
func LimitBacklog(peer *link.Peer, response *wire.Response) *wire.Response {
	if peer.IsSaturated(response.Page.SizeVT()) {
		return wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "%d bytes are queued for node %q", peer.BulkBacklogBytes(), peer.Node().Name)
	}
	return response
}

// reducePage omits a large snapshot that the sender already gets, and applies LimitBacklog.
func (a *arrival) reducePage(response *wire.Response) *wire.Response {
	page := response.Page
	sent := sentSnapshot{a.request.ReadBatchId, getSnapshotID(response)}
	isShared := sent.readBatchID != 0 && len(page.GetSnapshot().GetData()) > largeSnapshotBytes
	if isShared && a.router.sentSnapshots[a.from] == sent {
		page.Snapshot, response.RepeatsSnapshot = &wire.Snapshot{Seq: page.Snapshot.Seq}, true
	}
	response = LimitBacklog(a.from, response)
	if isShared && response.Error == nil {
		a.router.sentSnapshots[a.from] = sent
	}
	return response
}

func (t *route) getReadBatchID() uint64 {
	if t.reads.id == 0 {
		t.reads.id = t.router.env.Random.Uint64()
	}
	return t.reads.id
}

// completePage restores an omitted snapshot. It returns false if the answer that had it was missed.
func (t *route) completePage(response *wire.Response) bool {
	snapshot := response.Page.GetSnapshot()
	switch {
	case snapshot == nil:
	case !response.RepeatsSnapshot:
		t.reads.snapshot, t.reads.snapshotID = snapshot, getSnapshotID(response)
	case t.reads.snapshotID == getSnapshotID(response):
		response.Page.Snapshot, response.RepeatsSnapshot = t.reads.snapshot, false
	default:
		return false
	}
	return true
}

// endReadBatch frees the snapshot after the last read, because appends may keep the route open.
func (t *route) endReadBatch() {
	if t.reads != (readBatch{}) && !slices.ContainsFunc(t.requests, func(p *pendingRequest) bool { return p.request.GetRead() != nil }) {
		t.reads = readBatch{}
	}
}

// announceLargeResponse tells the sender if page takes long to arrive, with the bytes that are queued before it.
func (a *arrival) announceLargeResponse(page *wire.Page) {
	if page != nil && page.SizeVT()+a.from.BulkBacklogBytes() > minBytesPerSecond {
		a.from.Send(&wire.Message{Body: &wire.Message_LargeResponse{
			LargeResponse: &wire.LargeResponse{Key: a.message.Key, CallId: a.message.CallId},
		}})
	}
}

// HandleLargeResponse suspends the timeout of a request whose response is in transfer. The link fails
// the call if that stops making progress.
func (r *Router) HandleLargeResponse(from *link.Peer, notice *wire.LargeResponse) {
	if active := r.routes[notice.Key]; active != nil {
		for _, pending := range active.requests {
			if pending.call.HasID(from, notice.CallId) {
				pending.answeredCall = pending.call
			}
		}
	}
}
