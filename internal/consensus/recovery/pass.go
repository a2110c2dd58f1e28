package recovery

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// pass finds the replicas that one pass of the sweep has to survey. It settles the closed ones that equal those of their
// peers by their fingerprints (rule 12), with one exchange for each peer, and gives the sweep only the rest.
type pass struct {
	*Recovery
	cursor    catalog.Cursor
	isScanned bool
	// singleKeys holds the keys of current.replicas.
	singleKeys      map[string]bool
	hasFingerprints bool
	removalCount    uint64
	plans           map[planKey]*plan
	exchanges       []*exchange
	// undecidedCount is the number of candidates that await an answer.
	undecidedCount int
	// queued holds the keys that the sweep has yet to take.
	queued []string
}

type planKey struct {
	placement    *catalog.Placement
	isRecovering bool
}

// plan is what a pass does with the recovering replicas of one placement, or with the others.
type plan struct {
	planKey
	// exchanges has one for each peer whose answer is needed. It is empty if the pass has nothing to ask.
	exchanges []*exchange
	// needsSurvey says that equal fingerprints would not settle these replicas.
	needsSurvey bool
	// isReported is set once a survey has been queued to record what blocks them.
	isReported bool
}

// candidate is a closed replica whose fingerprint has been sent.
type candidate struct {
	key string
	catalog.Fingerprint
	plan         *plan
	awaitedCount uint8
	// outcome is the worst of the answers so far.
	outcome outcome
}

// outcome is the result of comparing a fingerprint, from best to worst.
type outcome uint8

const (
	outcomeIntact outcome = iota
	outcomeEqual
	outcomeUnanswered
	outcomeDifferent
)

func getOutcome(match wire.FingerprintMatch) outcome {
	switch match {
	case wire.FingerprintMatch_FINGERPRINT_MATCH_INTACT:
		return outcomeIntact
	case wire.FingerprintMatch_FINGERPRINT_MATCH_RECOVERING:
		return outcomeEqual
	default:
		return outcomeDifferent
	}
}

func (r *Recovery) startPass() *pass {
	p := &pass{Recovery: r, singleKeys: map[string]bool{}, plans: map[planKey]*plan{}, removalCount: r.fences.removalCount}
	p.hasFingerprints = r.env.ClusterVersion.IsFinalized() && r.mayStartSurvey(location.DocumentKey(""))
	for shared := range r.current.replicas {
		p.singleKeys[shared.key] = true
	}
	p.scanCatalog()
	return p
}

// scanCatalog does not wait for the sweep, whose surveys may all be blocked.
func (p *pass) scanCatalog() {
	p.isScanned = p.engine.Catalog().ScanSummaries(&p.cursor, p.selectReplica)
	for _, running := range p.exchanges {
		running.sendFingerprints()
	}
	if !p.isScanned {
		p.env.Clock.AfterFunc(host.NextTurnDelay, func() {
			p.scanCatalog()
			p.resumeSweep()
		})
	}
}

func (p *pass) selectReplica(replica catalog.Summary) {
	selected := p.getPlan(planKey{replica.Placement, replica.IsRecovering})
	switch {
	case replica.IsRecovering && p.homeChecks.isAwaited[replica.Position]:
	case !replica.IsRecovering && (replica.MayHaveMissedRemoval || p.singleKeys[replica.Key]):
		p.queued = append(p.queued, replica.Key)
	case !replica.IsRecovering && len(selected.exchanges) == 0:
	case replica.Hash == 0 || selected.needsSurvey:
		p.queued = append(p.queued, replica.Key)
	default:
		added := &candidate{key: replica.Key, Fingerprint: replica.Fingerprint, plan: selected, awaitedCount: uint8(len(selected.exchanges))}
		for _, running := range selected.exchanges {
			running.unsent = append(running.unsent, added)
		}
		p.undecidedCount++
	}
}

func (p *pass) getPlan(key planKey) *plan {
	if known := p.plans[key]; known != nil {
		return known
	}
	added := &plan{planKey: key, needsSurvey: !p.hasFingerprints}
	for index, peer := range key.placement.Peers {
		switch {
		case peer.IsSelf():
		case p.membership.IsLost(key.placement.Nodes[index]):
			added.needsSurvey = true
		case key.isRecovering || p.current.peers[peer]:
			added.exchanges = append(added.exchanges, p.getExchange(peer))
		}
	}
	p.plans[key] = added
	return added
}

func (p *pass) getExchange(peer *link.Peer) *exchange {
	index := slices.IndexFunc(p.exchanges, func(running *exchange) bool { return running.peer == peer })
	if index < 0 {
		index, p.exchanges = len(p.exchanges), append(p.exchanges, &exchange{pass: p, peer: peer, version: fenceVersion{removalCount: p.removalCount}})
	}
	return p.exchanges[index]
}

// addOutcome takes one answer for asked. A difference needs no further answer, because a peer may know of a removal.
func (p *pass) addOutcome(asked *candidate, result outcome) {
	wasDecided := asked.outcome == outcomeDifferent
	asked.outcome, asked.awaitedCount = max(asked.outcome, result), asked.awaitedCount-1
	if wasDecided || asked.awaitedCount > 0 && asked.outcome != outcomeDifferent {
		return
	}
	p.undecidedCount--
	switch {
	// After a clean stop, a survey may do without the silent peer (rules 7 and 13).
	case asked.outcome == outcomeDifferent, asked.outcome == outcomeUnanswered && asked.plan.isRecovering && p.lastStop.record != nil:
		p.queued = append(p.queued, asked.key)
	case asked.outcome == outcomeUnanswered || asked.plan.failFencedExchanges():
		p.postponeCandidate(asked)
	case !asked.plan.isRecovering:
	// Intact voters may belong to a history that has a void disk's replica ID but not its log.
	case asked.outcome == outcomeEqual || p.handler.IsVoid(asked.key):
		p.homeChecks.addCandidate(asked)
	case !p.recoverCandidate(asked):
		p.queued = append(p.queued, asked.key)
	}
}

// failFencedExchanges reports whether a fence has made an answer for the plan's replicas obsolete.
func (p *plan) failFencedExchanges() (hasFenced bool) {
	for _, running := range p.exchanges {
		if running.isFenced() {
			running.markFailed()
			hasFenced = true
		}
	}
	return hasFenced
}

// postponeCandidate leaves a recovery to the next pass. One survey for each placement finds the block reason that status shows.
func (p *pass) postponeCandidate(asked *candidate) {
	if asked.plan.isRecovering && !asked.plan.isReported {
		asked.plan.isReported, p.isRetryDue, p.queued = true, true, append(p.queued, asked.key)
	}
}

// recoverCandidate follows the last step of rule 12, and reports false if the replica needs a survey after all.
func (r *Recovery) recoverCandidate(asked *candidate) bool {
	if r.senders[asked.key] != nil {
		return false
	}
	if !r.engine.Catalog().MarkRecoveredByFingerprint(asked.Fingerprint) {
		// A request or a campaign has loaded the replica since. Its own survey would find the vote in the new term spent.
		state := r.engine.Catalog().FindState(asked.key)
		if state == nil || !asked.Describes(asked.key, state) {
			return false
		}
		if r.engine.Catalog().IsRecovering(state) {
			r.engine.CompleteRecovery(asked.key, state, state.Term, raft.Position{Term: state.CheckpointTerm, Index: state.CheckpointIndex})
		}
	}
	r.engine.ReleaseHeldAppend(asked.key)
	r.forgetRecovery(asked.key)
	return true
}

// resumeSweep does nothing once the sweep has gone on to another pass, although answers for decided candidates still arrive.
func (p *pass) resumeSweep() {
	if p.running == p && (len(p.queued) > 0 || p.isScanned && p.undecidedCount == 0) {
		p.sweep.Resume()
	}
}

// TakeKeys implements catalog.KeySource.
func (p *pass) TakeKeys(limit int) (keys []string, status catalog.SourceStatus) {
	count := min(limit, len(p.queued))
	keys, p.queued = p.queued[:count], p.queued[count:]
	switch {
	case len(p.queued) > 0:
		return keys, catalog.SourceReady
	case p.isScanned && p.undecidedCount == 0:
		return keys, catalog.SourceEnded
	default:
		return keys, catalog.SourceWaiting
	}
}
