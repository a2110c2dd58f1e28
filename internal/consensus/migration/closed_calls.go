package migration

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

// visitInSlices visits the indexes below count in events of class that edits can overtake, and then calls done.
func visitInSlices(env *host.Environment, class admission.Class, count, sliceSize int, visit func(index int), done func()) {
	nextIndex := 0
	var visitSlice func()
	visitSlice = func() {
		for end := min(count, nextIndex+sliceSize); nextIndex < end; nextIndex++ {
			visit(nextIndex)
		}
		if nextIndex < count {
			env.Admission.Post(class, visitSlice)
		} else {
			done()
		}
	}
	env.Admission.Post(class, visitSlice)
}

// runConcurrently starts tasks, and calls done when each has called its finish.
func runConcurrently(done func(), tasks ...func(finish func())) {
	host.RunForEach(tasks, func(start func(func()), finish func()) { start(finish) }, done)
}

func (b *closedBatch) getClass() admission.Class { return getClass(&wire.Priority{Repair: b.isRepair}) }

// visitMoves visits the documents that are still in the batch. One whose claim has been revoked leaves it.
func (b *closedBatch) visitMoves(visit func(*closedMove), done func()) {
	visitInSlices(b.migrator.env, b.getClass(), len(b.moves), closedSliceSize, func(index int) {
		if move := b.moves[index]; !move.replica.IsClaimed() {
			b.rejectMove(move)
		} else if move.err == nil {
			visit(move)
		}
	}, done)
}

// itemFactory returns the item of move for peer without its key, or nil if the step omits move.
type itemFactory func(move *closedMove, peer *link.Peer) *wire.ClosedItem

// callFollowers runs a step that needs a quorum. handleQuorum follows for each document that this node and all followers have synced.
func (b *closedBatch) callFollowers(kind wire.ClosedStepKind, newItem itemFactory, handleQuorum func(*closedMove), done func()) {
	countQuorums := func() {
		for _, move := range b.moves {
			// A survey revokes the claim, so no acknowledgement counts after this node has answered its sender's next boot (I8).
			if !move.replica.IsClaimed() {
				b.rejectMove(move)
			} else if move.err == nil {
				handleQuorum(move)
			}
		}
		done()
	}
	runConcurrently(countQuorums, b.migrator.env.Disk.AfterSync, func(finish func()) { b.callMembers(b.followers, kind, newItem, b.rejectMove, finish) })
}

// callMembers sends one step to each of peers, in messages of about chunkBytes. handleRefusal follows for each item that is not accepted.
func (b *closedBatch) callMembers(peers []*link.Peer, kind wire.ClosedStepKind, newItem itemFactory, handleRefusal func(*closedMove), done func()) {
	type part struct {
		peer      *link.Peer
		moves     []*closedMove
		items     []*wire.ClosedItem
		sizeBytes int
	}
	var parts []*part
	for _, peer := range peers {
		var last *part
		for _, move := range b.moves {
			if move.err != nil {
				continue
			}
			item := newItem(move, peer)
			if item == nil {
				continue
			}
			if last == nil || last.sizeBytes >= chunkBytes {
				last = &part{peer: peer}
				parts = append(parts, last)
			}
			item.Key = move.replica.Key()
			last.moves, last.items, last.sizeBytes = append(last.moves, move), append(last.items, item), last.sizeBytes+item.SizeVT()
		}
	}
	timeout := closedStepTimeout
	if kind == wire.ClosedStepKind_CLOSED_STEP_KIND_TAKE_OWNERSHIP {
		timeout = reserveTimeout
	}
	host.RunForEach(parts, func(sent *part, finish func()) {
		sent.peer.GetQueue(b.getClass()).Call(b.newStep(kind, sent.items), timeout, func(reply *wire.Message, _ error) {
			isAccepted := reply.GetClosedStepResult().GetIsAccepted()
			for index, move := range sent.moves {
				if index >= len(isAccepted) || !isAccepted[index] {
					handleRefusal(move)
				}
			}
			finish()
		})
	}, done)
}

func (b *closedBatch) newStep(kind wire.ClosedStepKind, items []*wire.ClosedItem) *wire.Message {
	return &wire.Message{Body: &wire.Message_ClosedStep{ClosedStep: &wire.ClosedStep{BatchId: b.id, Kind: kind, IsRepair: b.isRepair, Items: items}}}
}
