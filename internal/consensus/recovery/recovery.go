// Package recovery compares a node's replicas with the other replicas of their groups.
//
// After a start, when the disk may be an old copy, the comparison is what lets a replica take part
// again (I8), and only in a configuration that has not been superseded (I9). After a peer restarts or
// returns, it finds replicas that were lost, left behind or removed, closed ones included.
//
// Comments cite the rules by their numbers in docs/internals/consensus.md. model/recovery checks those rules.
package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
)

const (
	sweepConcurrency = 1024
	electionCost     = time.Millisecond
	minRetryDelay    = time.Second
	maxRetryDelay    = 30 * time.Second
	// demandRetryDelay separates the surveys of one replica that a request waits for.
	demandRetryDelay = 100 * time.Millisecond
	// removalCheckDelay lets the replicas that are unloaded together share a pass.
	removalCheckDelay = 5 * time.Second
)

// Handler connects recovery to the rest of the node.
type Handler interface {
	// ReadHomeShard reads the record of key from its home shard, linearizably.
	ReadHomeShard(key string, done func(*wire.Record, *wire.Error))
	// ReadHomeShardBatch is ReadHomeShard for documents of one home shard, as wire.ShardBatchRead describes.
	ReadHomeShardBatch(items []*wire.KnownConfiguration, done func([]*wire.KeyedRecord, *wire.Error))
	// RegisterStop passes done whether this boot may use stop for the documents of the home shard with shardKey.
	RegisterStop(shardKey string, stop *wire.CleanStop, done func(isRegistered bool, failure *wire.Error))
	// DescribeDelay returns why this node's requests for key get no answer, or nil if that is unknown.
	DescribeDelay(key string) *wire.Error
	// DescribeUpgradeDelay returns what a survey of key has to wait for (rule 11), or "" if it may start.
	DescribeUpgradeDelay(key string) string
	// IsVoid reports whether the disk lacks a revival of the home shard of key for which its node has reported.
	IsVoid(key string) bool
	// HandleMissingVoter follows each new result of FindMissingVoter. isFirst is set for the first ones of a peer's boot.
	HandleMissingVoter(isFirst bool)
}

// Recovery runs the comparisons of one node.
type Recovery struct {
	env          *host.Environment
	links        *link.Manager
	membership   *membership.Membership
	engine       *replication.Engine
	handler      Handler
	batcher      batcher
	homeReader   *homeReader
	homeChecks   *homeChecks
	shardIndexes shardIndexes
	fences       fences
	lastStop     lastStop
	heldTokens   heldTokens
	blockReasons blockReasons
	cutLinks     *cutLinks
	findings     findings
	missing      []*missingVoters
	sweep        *catalog.Sweep
	passTimer    *host.Timer
	// running is the pass of the sweep, or nil between passes.
	running *pass

	// registrations is keyed by the index of a home shard.
	registrations map[int]*stopRegistration
	// surveys holds the running surveys that may complete a recovery.
	surveys map[string]*survey
	// detachedCount is the number of surveys that wait for a home shard without a slot of the sweep.
	detachedCount int
	// senders holds, for a replica that is not intact, the last one outside its stored configuration that contacted it.
	senders map[string]*wire.Member
	// confirming holds the keys whose owner here is checking that it still has a quorum.
	confirming map[string]bool
	// demanded holds the keys whose survey a request started, until demandRetryDelay after its end.
	demanded map[string]bool
	absences map[*link.Peer]*absence
	// postponed holds the peers whose comparison waits for their own recovery.
	postponed map[*link.Peer]bool
	// awaitedPressures holds the pressure of each low disk whose replica the last pass found unsettled, and spaceTimer watches them.
	awaitedPressures map[*link.Peer]host.DiskPressure
	spaceTimer       *host.Timer
	// The running pass makes the current comparisons, and the next pass the next ones.
	current, next comparisons
	retryDelay    time.Duration
	isRetryDue    bool
	// retryCount is the number of events that may have unblocked a recovery.
	retryCount int
}

// New starts the recovery of every stored replica.
func New(env *host.Environment, links *link.Manager, cluster *membership.Membership, engine *replication.Engine, handler Handler) *Recovery {
	r := &Recovery{
		env: env, links: links, membership: cluster, engine: engine, handler: handler, retryDelay: minRetryDelay,
		homeReader: newHomeReader(env.Clock, handler), shardIndexes: shardIndexes{cluster}, heldTokens: heldTokens{},
		surveys: map[string]*survey{}, demanded: map[string]bool{}, confirming: map[string]bool{}, senders: map[string]*wire.Member{},
		absences: map[*link.Peer]*absence{}, postponed: map[*link.Peer]bool{}, next: newComparisons(), registrations: map[int]*stopRegistration{},
	}
	r.blockReasons, r.cutLinks, r.homeChecks = newBlockReasons(), newCutLinks(env.Clock, links, engine), newHomeChecks(r)
	r.awaitedPressures, r.spaceTimer = map[*link.Peer]host.DiskPressure{}, env.Clock.NewTimer(r.checkAwaitedSpace)
	r.passTimer = env.Clock.NewTimer(func() {
		if r.hasUnsurveyedReplica() {
			r.sweep.RequestPass(0)
		}
	})
	r.sweep = engine.Catalog().NewSweep(sweepConcurrency, r)
	r.lastStop.takeFromDisk(env.Disk, func() { r.sweep.RequestPass(0) })
	r.resumeDeletionChecks()
	return r
}

// RequestPass makes sure that every recovering replica is surveyed soon, in the background.
func (r *Recovery) RequestPass() { r.passTimer.RunWithin(minRetryDelay) }

// hasUnsurveyedReplica reports whether a pass would find a recovery to start. A running survey or read of a
// home shard requests its own retry.
func (r *Recovery) hasUnsurveyedReplica() bool {
	unsurveyedCount := r.engine.Statistics().RecoveringReplicas - len(r.homeChecks.isAwaited)
	for _, running := range r.surveys {
		if r.engine.Catalog().IsRecovering(running.state) && !r.homeChecks.isAwaited[location.Position(running.key)] {
			unsurveyedCount--
		}
	}
	return unsurveyedCount > 0
}

// Flush stores the recovery marks and sends the queries of this turn, and reports whether there were any queries.
func (r *Recovery) Flush() bool {
	r.engine.Catalog().Flush()
	return r.batcher.sendBatches(r.lastStop.record.GetToken())
}

// HandleSender makes a replica that is not intact fetch the committed configuration of a sender that it
// does not know (rule 2). The members that it does know may all have left the group and forgotten it.
func (r *Recovery) HandleSender(key string, sender *link.Peer, senderID uint64) {
	state := r.engine.Catalog().FindState(key)
	if senderID < state.Record.Configuration.NextReplicaId || r.senders[key].GetReplicaId() == senderID || r.engine.IsIntact(key, state) {
		return
	}
	r.senders[key] = &wire.Member{ReplicaId: senderID, Node: sender.Node()}
	r.RequestPass()
	if running := r.surveys[key]; running != nil {
		r.env.Clock.AfterFunc(0, running.advanceSurvey)
	}
}

// forgetRecovery drops what only an unfinished recovery of key needs.
func (r *Recovery) forgetRecovery(key string) {
	delete(r.senders, key)
	r.blockReasons.own.Remove(key)
}

// HandleMembershipChange follows the removal of a node, which now counts as answering "lost".
func (r *Recovery) HandleMembershipChange() {
	r.fences.removalCount++
	// A survey that waits for its home shard repeats its queries now, and not after a read that no longer counts.
	for _, key := range slices.Sorted(maps.Keys(r.surveys)) {
		if running := r.surveys[key]; running != nil {
			running.advanceSurvey()
		}
	}
	r.ResumeSurveys()
}

// ResumeSurveys follows an event that may have unblocked any recovery.
func (r *Recovery) ResumeSurveys() {
	r.retryRecoveries()
	r.surveyHomeShards()
}

// retryRecoveries retries the unfinished recoveries now.
func (r *Recovery) retryRecoveries() {
	if r.engine.Statistics().RecoveringReplicas > 0 {
		r.retryCount++
		r.retryDelay = minRetryDelay
		r.resumeUnblocked()
		r.sweep.RequestPass(demandRetryDelay)
	}
}

// StartPass implements catalog.SweepHandler.
func (r *Recovery) StartPass() {
	r.findings.passNumber++
	clear(r.awaitedPressures)
	r.current, r.next, r.isRetryDue = r.next, newComparisons(), false
	if r.engine.Statistics().RecoveringReplicas > 0 {
		r.surveyHomeShards()
	}
	r.running = r.startPass()
	r.sweep.SetSource(r.running)
}

// surveyHomeShards does not leave them to the sweep, because documents wait for them.
func (r *Recovery) surveyHomeShards() {
	for _, key := range r.engine.Catalog().ListShardKeys() {
		r.surveyIfRecovering(key)
	}
}

// surveyIfRecovering starts a survey that has no slot of the sweep.
func (r *Recovery) surveyIfRecovering(key string) {
	if state := r.engine.Catalog().FindState(key); state != nil && r.engine.Catalog().IsRecovering(state) {
		r.startSurvey(key, nil, r.retryUnlessSettled)
	}
}

// retryUnlessSettled ends a survey that has no slot of the sweep.
func (r *Recovery) retryUnlessSettled(isSettled bool) {
	if !isSettled {
		r.sweep.RequestPass(r.retryDelay)
	}
}

// VisitReplica implements catalog.SweepHandler.
func (r *Recovery) VisitReplica(key string, state *wire.ReplicaState, done func()) {
	var peers []*link.Peer
	var missingPeer *link.Peer
	isRecovering, mayBeRemoved := r.engine.Catalog().IsRecovering(state), catalog.MayHaveMissedRemoval(state)
	for _, member := range state.Record.Configuration.Members {
		// Repair finds the members on a removed node by itself, and wakes their groups only as fast as it replaces them.
		peer := r.links.GetPeer(member.Node)
		if !mayBeRemoved && r.isMissingVoter(key, member.ReplicaId) {
			missingPeer = peer
		} else if !peer.IsSelf() && (mayBeRemoved || r.current.includesReplica(key, peer) && !r.membership.IsLost(member.Node)) {
			peers = append(peers, peer)
		}
	}
	replica := r.engine.Find(key)
	// An owner tracks its members. Unless it has subscribers, it may close before its turn to replace a missing one.
	isTracked := replica != nil && replica.IsOwner() && (replica.IsPinned() || !r.mayHaveMissingVoter(replica))
	if !isRecovering && (len(peers) == 0 || isTracked) || isRecovering && r.surveys[key] != nil {
		done()
		return
	}
	if isRecovering {
		peers = nil // A recovery needs a full survey.
	} else if missingPeer != nil {
		peers = append(peers, missingPeer) // A further loss may have ended the quorum.
	}
	r.startSurvey(key, peers, func(isSettled bool) {
		r.isRetryDue = r.isRetryDue || !isSettled
		done()
	})
}

// EndPass implements catalog.SweepHandler.
func (r *Recovery) EndPass() {
	r.findings.expireEntries()
	r.current, r.running = comparisons{}, nil
	isRecovered := r.engine.Statistics().RecoveringReplicas == 0
	if isRecovered {
		r.sweep.DelayNextPass()
	}
	if isRecovered && !r.isRetryDue {
		r.retryDelay = minRetryDelay
		return
	}
	if r.isRetryDue || r.hasUnsurveyedReplica() {
		r.sweep.RequestPass(r.retryDelay)
	}
	r.retryDelay = min(2*r.retryDelay, maxRetryDelay)
}

// HandleUnload checks later whether a closed replica has missed its removal.
func (r *Recovery) HandleUnload(key string, state *wire.ReplicaState) {
	r.deleteReplacedVoter(key, state.Record.Configuration)
	if catalog.MayHaveMissedRemoval(state) {
		r.sweep.RequestPass(removalCheckDelay)
	}
}
