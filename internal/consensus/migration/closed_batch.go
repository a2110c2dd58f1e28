package migration

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

// Small closed documents move in batches, and no member loads them. A batch takes the steps of an ordinary move, each as one
// call to each member's node. A document that fails a step leaves its batch, and any owner finishes its move from the log.

const (
	// closedBatchSize configurations make a message of less than chunkBytes.
	closedBatchSize     = 128
	maxClosedBatchBytes = 256 << 10
	// A larger state takes longer at the default byte rate than an ordinary move's CPU time.
	maxClosedStateBytes = 16 << 10
	// closedSliceSize steps take about a quarter of a millisecond, and run in one event.
	closedSliceSize = 16
	// closedStepTimeout bounds each call of a batch. A member keeps its claims for as long after each step.
	closedStepTimeout = 10 * time.Second
	// closedPublicationTimeout without a commit of any home shard ends the wait of a batch for the others.
	closedPublicationTimeout = 2 * time.Second
)

// ErrUnfinished ends a move of MoveClosed that has changed the group, which now needs an owner.
var ErrUnfinished = errors.New("the document has left its batch during its move")

var errLeftBatch = errors.New("a member has refused a step of the batch, or the replica is in use")

// closedRoute is what the documents of a batch have in common.
type closedRoute struct {
	isRepair  bool
	residency string
	// followers are the other voters that stay. leavers has only the available ones of those that do not.
	followers, learners, leavers []*link.Peer
	// owner is the next owner, which may be this node.
	owner *link.Peer
}

func (r *closedRoute) equals(other *closedRoute) bool {
	return r.isRepair == other.isRepair && r.residency == other.residency && r.owner == other.owner &&
		slices.Equal(r.followers, other.followers) && slices.Equal(r.learners, other.learners) && slices.Equal(r.leavers, other.leavers)
}

// closedMove is the move of one document of a batch.
type closedMove struct {
	replica *replication.ClosedReplica
	plan    Plan
	done    func(error)
	// chunk is the state for the learners, of which the node's memory budget holds sizeBytes.
	chunk       *wire.Chunk
	sizeBytes   int
	isCandidate bool
	// err is set once the document must leave the batch.
	err     error
	outcome replication.MoveOutcome
}

// closedBatch is the leader of its documents.
type closedBatch struct {
	closedRoute
	migrator  *Migrator
	id        uint64
	moves     []*closedMove
	sizeBytes int
	// bootIDs holds the reserved boot of each learner by its node's name.
	bootIDs map[string]uint64
	// startTimer is pending while the batch takes further documents.
	startTimer *host.Timer
}

// MoveClosed starts the move of a closed document, and takes over the claim of replica. It calls done once.
// It returns false, and does nothing, for a move that needs Move.
func (m *Migrator) MoveClosed(replica *replication.ClosedReplica, plan Plan, done func(error)) bool {
	route, isSupported := m.planClosedRoute(replica, plan)
	// A document whose home shard fails leaves its batch and stays loaded. Move has a limit for those.
	if !isSupported || m.handler.IsRegistrationStalled(replica.Key()) || m.handler.CountUnpublished() >= maxMoveCount/2 {
		return false
	}
	added := &closedMove{replica: replica, plan: plan, done: done}
	if len(route.learners) > 0 {
		added.chunk, added.sizeBytes = replica.ReadState(maxClosedStateBytes)
		if added.chunk == nil || !m.env.Admission.TryReserveMoveStep(getClass(plan.Priority), added.sizeBytes) {
			return false
		}
	}
	index := slices.IndexFunc(m.formingBatches, func(batch *closedBatch) bool { return batch.equals(&route) })
	if index < 0 {
		batch := &closedBatch{closedRoute: route, migrator: m, id: m.env.NewID(), bootIDs: map[string]uint64{}}
		batch.startTimer = m.env.Clock.AfterFunc(batchTimeout, batch.start)
		index, m.formingBatches = len(m.formingBatches), append(m.formingBatches, batch)
	}
	batch := m.formingBatches[index]
	batch.moves, batch.sizeBytes = append(batch.moves, added), batch.sizeBytes+added.sizeBytes
	m.closedMoveCount++
	if len(batch.moves) == closedBatchSize || batch.sizeBytes >= maxClosedBatchBytes {
		batch.start()
	}
	return true
}

// planClosedRoute supports a plan whose staying voters include this node, are available, and are a quorum both before and after
// the move. They alone then commit every step. A plan that only removes voters has no state to copy, and is rare.
func (m *Migrator) planClosedRoute(replica replication.View, plan Plan) (route closedRoute, isSupported bool) {
	configuration := replica.Configuration()
	// A lost member takes no step, and its node may get the replacement.
	members := slices.DeleteFunc(slices.Clone(configuration.Members), func(member *wire.Member) bool { return replica.MemberStatus(member.ReplicaId).IsLost })
	route = closedRoute{isRepair: plan.Priority.GetRepair(), residency: configuration.Residency, owner: m.links.GetPeer(plan.Voters[0])}
	stayingCount := 0
	for _, node := range plan.Voters {
		peer := m.links.GetPeer(node)
		switch isStaying := slices.ContainsFunc(members, func(member *wire.Member) bool { return member.Node.Name == node.Name }); {
		case !peer.IsSelf() && !peer.IsAvailable():
			return route, false
		case !isStaying:
			route.learners = append(route.learners, peer)
		case peer.IsSelf():
			stayingCount++
		default:
			route.followers, stayingCount = append(route.followers, peer), stayingCount+1
		}
	}
	for _, member := range members {
		isStaying := slices.ContainsFunc(plan.Voters, func(node *wire.Node) bool { return member.Node.Name == node.Name })
		if peer := m.links.GetPeer(member.Node); !isStaying && peer.IsAvailable() {
			route.leavers = append(route.leavers, peer)
		}
	}
	return route, stayingCount > len(route.followers) && 2*stayingCount > max(len(configuration.Members), len(plan.Voters)) &&
		(len(route.learners) > 0 || stayingCount == len(configuration.Members)) && !route.owner.IsAvoided()
}

func (b *closedBatch) start() {
	m := b.migrator
	b.startTimer.Stop()
	m.formingBatches = slices.DeleteFunc(m.formingBatches, func(batch *closedBatch) bool { return batch == b })
	var steps []func(next func())
	switch {
	case len(b.learners) > 0:
		steps = append(steps, b.reserveLearners, b.claimMembers, b.electLeader, b.proposeEach(b.addLearners), b.copyAndRegister,
			b.proposeEach(editConfiguration(enterJoint)), b.proposeEach(editConfiguration(leaveJoint)),
			b.proposeEach(editConfiguration(removeNonVoters)), b.commitAndPublish)
	case b.owner.IsSelf():
		steps = append(steps, b.claimMembers, b.electLeader, b.proposeEach(b.rankMembers), b.commitAndPublish)
	}
	if !b.owner.IsSelf() {
		steps = append(steps, b.handOver)
	}
	b.runSteps(steps)
}

// runSteps ends the batch after the last of steps, or when it has no document left.
func (b *closedBatch) runSteps(steps []func(next func())) {
	b.moves = slices.DeleteFunc(b.moves, func(move *closedMove) bool {
		if move.err != nil || len(steps) == 0 {
			b.endMove(move)
		}
		return move.err != nil
	})
	switch {
	case len(steps) == 0:
	case len(b.moves) > 0:
		steps[0](func() { b.runSteps(steps[1:]) })
	default:
		for _, peer := range slices.Concat(b.followers, b.learners, b.leavers) {
			peer.Send(b.newStep(wire.ClosedStepKind_CLOSED_STEP_KIND_RELEASE, nil))
		}
	}
}

func (b *closedBatch) endMove(move *closedMove) {
	m := b.migrator
	move.replica.Release()
	m.env.Admission.Release(admission.Repair, move.sizeBytes)
	if m.closedMoveCount--; move.err == nil {
		m.statistics.CompletedMoves++
	} else if move.replica.IsWritten() {
		move.err = ErrUnfinished
	}
	move.done(move.err)
}

// reserveLearners also waits for this node's byte rate, so that no document waits for it in the middle of its move.
func (b *closedBatch) reserveLearners(next func()) {
	m, priority := b.migrator, b.moves[0].plan.Priority
	request := &wire.Reserve{SizeBytes: uint64(b.sizeBytes), Priority: priority, Source: m.env.Self, BatchSize: uint32(len(b.moves)), Residency: b.residency}
	host.RunForEach(b.learners, func(peer *link.Peer, finish func()) {
		m.egress.enqueueRequest(&throttleRequest{sizeBytes: b.sizeBytes, priority: priority, done: func(err error) {
			if err != nil {
				b.failMoves(err)
				finish()
				return
			}
			reservationItem{request: request, done: func(reply *wire.Message, err error) {
				if members := reply.GetReservation().GetMembers(); len(members) > 0 {
					b.bootIDs[peer.Node().Name] = members[0].BootId
				} else {
					b.failMoves(cmp.Or(err, errLeftBatch))
				}
				finish()
			}}.callPeer(peer)
		}})
	}, next)
}

// claimMembers takes the place of a pre-vote. It writes nothing, so it does not disturb a group that is open elsewhere.
func (b *closedBatch) claimMembers(next func()) {
	b.callMembers(slices.Concat(b.followers, b.leavers), wire.ClosedStepKind_CLOSED_STEP_KIND_CLAIM, func(move *closedMove, _ *link.Peer) *wire.ClosedItem {
		return &wire.ClosedItem{FingerprintHash: move.replica.GetFingerprintHash()}
	}, b.rejectMove, next)
}

func (b *closedBatch) electLeader(next func()) {
	b.visitMoves(func(move *closedMove) {
		if move.plan.IsObsolete != nil && move.plan.IsObsolete() {
			move.err = ErrAbandoned
		} else {
			move.isCandidate = move.replica.ResumeOrCampaign()
		}
	}, func() {
		b.callFollowers(wire.ClosedStepKind_CLOSED_STEP_KIND_VOTE, func(move *closedMove, _ *link.Peer) *wire.ClosedItem {
			if !move.isCandidate {
				return nil
			}
			return &wire.ClosedItem{Term: move.replica.Term(), CandidateId: move.replica.ID()}
		}, func(move *closedMove) {
			if move.isCandidate {
				move.replica.ReportElection()
			}
		}, next)
	})
}

// closedEdit changes the configuration of move.
type closedEdit func(move *closedMove, next *wire.Configuration)

func editConfiguration(edit func(*wire.Configuration)) closedEdit {
	return func(_ *closedMove, next *wire.Configuration) { edit(next) }
}

func (b *closedBatch) addLearners(move *closedMove, next *wire.Configuration) {
	voters := make([]*wire.Member, len(move.plan.Voters))
	for index, node := range move.plan.Voters {
		voters[index] = &wire.Member{Node: node, BootId: b.bootIDs[node.Name]}
	}
	addLearners(move.replica, next, voters, move.plan, b.migrator.env.Clock.WallTime())
}

// rankMembers is the whole move of a document whose voters stay.
func (b *closedBatch) rankMembers(move *closedMove, next *wire.Configuration) {
	b.addLearners(move, next)
	removeNonVoters(next)
}

// proposeEach returns the step that commits one configuration of each document.
func (b *closedBatch) proposeEach(edit closedEdit) func(next func()) {
	return func(next func()) {
		b.visitMoves(func(move *closedMove) {
			move.replica.ProposeConfiguration(func(configuration *wire.Configuration) { edit(move, configuration) })
		}, func() {
			b.callFollowers(wire.ClosedStepKind_CLOSED_STEP_KIND_APPEND, func(move *closedMove, _ *link.Peer) *wire.ClosedItem {
				return &wire.ClosedItem{Record: move.replica.GetTailData()}
			}, func(move *closedMove) { move.replica.ReportCommit() }, next)
		})
	}
}

// copyAndRegister precedes the joint configuration. The old voters may all forget the move, so the home shard must know of it first (I9).
func (b *closedBatch) copyAndRegister(next func()) {
	runConcurrently(next,
		func(finish func()) {
			b.callMembers(b.learners, wire.ClosedStepKind_CLOSED_STEP_KIND_INSTALL, func(move *closedMove, peer *link.Peer) *wire.ClosedItem {
				b.migrator.statistics.SentBytes += uint64(move.sizeBytes)
				return &wire.ClosedItem{Chunk: move.replica.AddHeader(move.chunk, peer.Node())}
			}, b.rejectMove, finish)
		},
		func(finish func()) { b.publishRecords(b.rejectMove, finish) },
	)
}

func (b *closedBatch) commitAndPublish(next func()) {
	for _, move := range b.moves {
		move.outcome = replication.MoveOutcome{IsPublished: true, IsAppliedByAll: true}
	}
	finishMoves := func() {
		b.visitMoves(func(move *closedMove) {
			if move.replica.FinishMove(move.outcome); !move.outcome.IsPublished || !move.outcome.IsAppliedByAll {
				move.err = ErrUnfinished
			}
		}, next)
	}
	runConcurrently(finishMoves,
		func(finish func()) {
			members := slices.Concat(b.followers, b.learners, b.leavers)
			b.callMembers(members, wire.ClosedStepKind_CLOSED_STEP_KIND_COMMIT, func(move *closedMove, peer *link.Peer) *wire.ClosedItem {
				if slices.Contains(b.followers, peer) {
					return &wire.ClosedItem{}
				}
				return &wire.ClosedItem{Record: move.replica.GetTailData()}
			}, func(move *closedMove) { move.outcome.IsAppliedByAll = false }, finish)
		},
		func(finish func()) {
			b.publishRecords(func(move *closedMove) { move.outcome.IsPublished = false }, finish)
		},
	)
}

// handOver has the next owner run a batch of its own.
func (b *closedBatch) handOver(next func()) {
	b.callMembers([]*link.Peer{b.owner}, wire.ClosedStepKind_CLOSED_STEP_KIND_TAKE_OWNERSHIP, func(move *closedMove, _ *link.Peer) *wire.ClosedItem {
		move.replica.Release()
		return &wire.ClosedItem{}
	}, b.rejectMove, next)
}

func (b *closedBatch) rejectMove(move *closedMove) { move.err = cmp.Or(move.err, errLeftBatch) }

func (b *closedBatch) failMoves(err error) {
	for _, move := range b.moves {
		move.err = cmp.Or(move.err, err)
	}
}

// publishRecords sends the last proposals, which have committed, to their home shards. A sweep finds documents in the order of those.
func (b *closedBatch) publishRecords(handleFailure func(*closedMove), done func()) {
	var shards [][]*closedMove
	lastShardIndex := -1
	for _, move := range b.moves {
		if shardIndex := location.HomeShardIndex(move.replica.Key()); shardIndex != lastShardIndex {
			shards, lastShardIndex = append(shards, nil), shardIndex
		}
		shards[len(shards)-1] = append(shards[len(shards)-1], move)
	}
	remainingCount, isEnded := len(shards), false
	timer := b.migrator.env.Clock.AfterFunc(closedPublicationTimeout, func() {
		isEnded = true
		for _, move := range slices.Concat(shards...) {
			handleFailure(move)
		}
		done()
	})
	for index, moves := range shards {
		updates := make([]*wire.KeyedRecord, len(moves))
		for moveIndex, move := range moves {
			updates[moveIndex] = &wire.KeyedRecord{Key: move.replica.Key(), Record: move.replica.GetTailRecord()}
		}
		b.migrator.handler.PublishRecords(updates, func(isCommitted bool) {
			if isEnded {
				return
			}
			if isCommitted {
				shards[index] = nil
				timer.Reset(closedPublicationTimeout)
			}
			if remainingCount--; remainingCount == 0 {
				timer.Reset(0)
			}
		})
	}
}
