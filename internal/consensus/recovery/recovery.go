// Package recovery compares a node's replicas with the other replicas of their groups.
//
// After a start, when the disk may be an old copy, the comparison is what lets a replica take part
// again (I8). After a peer restarts or returns, it finds replicas that were lost, left behind or
// removed, closed ones included.
package recovery

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	sweepConcurrency        = 1024
	electionsPerMillisecond = 1
	minRetryDelay           = time.Second
	maxRetryDelay           = 30 * time.Second
	// demandRetryDelay separates the surveys of one replica that a request waits for.
	demandRetryDelay = 100 * time.Millisecond
	// learnerCheckDelay lets the learners that are unloaded together share a pass.
	learnerCheckDelay = 5 * time.Second
)

// Handler connects recovery to the rest of the node.
type Handler interface {
	// IsLost reports whether an operator has declared the node's store lost.
	IsLost(node *wire.Node) bool
	// ReadHomeShard reads the record of a document from its home shard, linearizably.
	ReadHomeShard(key string, done func(*wire.Record, *wire.Error))
}

// Recovery runs the comparisons of one node.
type Recovery struct {
	env       *host.Environment
	links     *link.Manager
	engine    *replication.Engine
	handler   Handler
	batcher   batcher
	findings  findings
	elections *host.Pacer
	sweep     *replication.Sweep

	// surveys holds the running surveys that may complete a recovery.
	surveys map[string]*survey
	// demanded holds the keys whose survey a request started, until demandRetryDelay after its end.
	demanded map[string]bool
	absences map[*link.Peer]*absence
	// postponed holds the peers whose comparison waits for their own recovery.
	postponed map[*link.Peer]bool
	// The running pass makes the current comparisons, and the next pass the next ones.
	current, next comparisons
	retryDelay    time.Duration
	isRetryDue    bool
}

// New starts the recovery of every stored replica.
func New(env *host.Environment, links *link.Manager, engine *replication.Engine, handler Handler) *Recovery {
	r := &Recovery{
		env: env, links: links, engine: engine, handler: handler, retryDelay: minRetryDelay,
		surveys: map[string]*survey{}, demanded: map[string]bool{},
		absences: map[*link.Peer]*absence{}, postponed: map[*link.Peer]bool{}, next: newComparisons(),
	}
	r.elections = env.Clock.NewPacer(electionsPerMillisecond)
	r.sweep = engine.NewSweep(sweepConcurrency, r)
	r.sweep.RequestPass(0)
	return r
}

// RequestPass makes sure that every recovering replica is surveyed soon, in the background.
func (r *Recovery) RequestPass() { r.sweep.RequestPass(minRetryDelay) }

// Prioritize surveys the replica of key now, because something waits for it.
func (r *Recovery) Prioritize(key string) {
	if running := r.surveys[key]; running != nil {
		running.markUrgent()
		return
	}
	if r.demanded[key] {
		return
	}
	r.demanded[key] = true
	r.startSurvey(key, nil, func(isSettled bool) {
		if !isSettled {
			r.sweep.RequestPass(r.retryDelay)
		}
		r.env.Clock.AfterFunc(demandRetryDelay, func() { delete(r.demanded, key) })
	})
}

// Flush sends the queries of this turn, and reports whether there were any.
func (r *Recovery) Flush() bool { return r.batcher.sendBatches() }

// Resume retries the unfinished recoveries now.
func (r *Recovery) Resume() {
	if r.engine.Statistics().RecoveringReplicas > 0 {
		r.retryDelay = minRetryDelay
		r.sweep.RequestPass(demandRetryDelay)
	}
}

// StartPass implements replication.SweepHandler.
func (r *Recovery) StartPass() {
	r.findings.passNumber++
	r.current, r.next, r.isRetryDue = r.next, newComparisons(), false
}

// VisitReplica implements replication.SweepHandler.
func (r *Recovery) VisitReplica(key string, state *wire.ReplicaState, done func()) {
	var peers []*link.Peer
	isRecovering, isVoter := r.engine.IsRecovering(state), isVoter(state)
	for _, member := range state.Record.Configuration.Members {
		if peer := r.links.GetPeer(member.Node); !peer.IsSelf() && (r.current.includesReplica(key, peer) || !isVoter) {
			peers = append(peers, peer)
		}
	}
	replica := r.engine.Find(key)
	if !isRecovering && (len(peers) == 0 || replica != nil && replica.IsOwner()) {
		done()
		return
	}
	if isRecovering {
		peers = nil // A recovery needs a full survey.
	}
	r.startSurvey(key, peers, func(isSettled bool) {
		r.isRetryDue = r.isRetryDue || !isSettled
		done()
	})
}

// EndPass implements replication.SweepHandler.
func (r *Recovery) EndPass() {
	r.findings.expireEntries()
	r.current = comparisons{}
	if r.engine.Statistics().RecoveringReplicas == 0 {
		r.sweep.DelayNextPass()
	}
	if r.isRetryDue || r.engine.Statistics().RecoveringReplicas > 0 {
		r.sweep.RequestPass(r.retryDelay)
		r.retryDelay = min(2*r.retryDelay, maxRetryDelay)
	} else {
		r.retryDelay = minRetryDelay
	}
}

// HandleUnload checks later whether a closed learner has missed its removal.
func (r *Recovery) HandleUnload(state *wire.ReplicaState) {
	if !isVoter(state) {
		r.sweep.RequestPass(learnerCheckDelay)
	}
}

func isVoter(state *wire.ReplicaState) bool {
	return location.HasVoter(state.Record.Configuration, state.ReplicaId)
}
