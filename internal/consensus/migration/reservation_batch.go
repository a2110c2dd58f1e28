package migration

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// BatchSize is the number of closed groups that move together.
	BatchSize = 256
	// maxBatchBytes bounds the state that one reservation admits, which then arrives without further pacing at the receiver.
	maxBatchBytes = 1 << 20
	// batchTimeout is how long the reservation of a move in the background waits for others.
	batchTimeout = 100 * time.Millisecond
	// proposalSliceSize moves of a batch start in one event, which edits can overtake.
	proposalSliceSize = 16
)

// reservationBatcher sends the reservations of small states at one node as a single call, which makes their moves a batch.
//
// Each group still runs the ordinary steps of a move, so one that fails a step, or that a client opens, affects no other. But
// the groups of a batch take each step at the same time, and so share its frames, its syncs and the commits of their home shards.
type reservationBatcher struct {
	env     *host.Environment
	timer   *host.Timer
	batches []*reservationBatch
}

type reservationBatch struct {
	destination
	sizeBytes uint64
	items     []reservationItem
}

// destination is what the reservations of a batch have in common.
type destination struct {
	peer      *link.Peer
	class     admission.Class
	isHolder  bool
	residency string
}

type reservationItem struct {
	key     string
	request *wire.Reserve
	done    func(*wire.Message, error)
}

func newReservationBatcher(env *host.Environment) *reservationBatcher {
	b := &reservationBatcher{env: env}
	b.timer = env.Clock.NewTimer(b.sendBatches)
	return b
}

// sendRequest calls peer with the request of item within maxDelay.
func (b *reservationBatcher) sendRequest(peer *link.Peer, item reservationItem, maxDelay time.Duration) {
	request := item.request
	if request.Source == nil || request.FollowerCount > 0 || request.SizeBytes > chunkBytes || isOptional(request.Priority) ||
		!b.env.ClusterVersion.IsFinalized() {
		item.callPeer(peer)
		return
	}
	target := destination{peer, getClass(request.Priority), isHolder(request, peer.Node()), request.Residency}
	index := slices.IndexFunc(b.batches, func(batch *reservationBatch) bool {
		return batch.destination == target && !batch.isFull()
	})
	if index < 0 {
		index, b.batches = len(b.batches), append(b.batches, &reservationBatch{destination: target})
	}
	batch := b.batches[index]
	batch.items, batch.sizeBytes = append(batch.items, item), batch.sizeBytes+request.SizeBytes
	if batch.isFull() {
		maxDelay = 0
	}
	b.timer.RunWithin(maxDelay)
}

func (b *reservationBatch) isFull() bool {
	return len(b.items) == BatchSize || b.sizeBytes+chunkBytes > maxBatchBytes
}

func (i reservationItem) callPeer(peer *link.Peer) {
	peer.Call(&wire.Message{Key: i.key, Body: &wire.Message_Reserve{Reserve: i.request}}, reserveTimeout, i.done)
}

func (b *reservationBatcher) sendBatches() {
	batches := b.batches
	b.batches = nil
	for _, batch := range batches {
		if len(batch.items) == 1 {
			batch.items[0].callPeer(batch.peer)
			continue
		}
		request := withoutFollowers(batch.items[0].request)
		request.SizeBytes, request.BatchSize = batch.sizeBytes, uint32(len(batch.items))
		reservationItem{request: request, done: func(reply *wire.Message, err error) {
			for items := range slices.Chunk(batch.items, proposalSliceSize) {
				b.env.Admission.Post(batch.class, func() { deliverReply(batch.peer, items, reply, err) })
			}
		}}.callPeer(batch.peer)
	}
}

func deliverReply(peer *link.Peer, items []reservationItem, reply *wire.Message, err error) {
	for _, item := range items {
		if reply.GetReservation().GetIsSizeRefused() {
			// The node may have space for some of the states.
			item.callPeer(peer)
		} else {
			item.done(reply, err)
		}
	}
}
