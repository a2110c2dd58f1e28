package replication

import (
	"slices"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// preVoters lists the replicas that have recently deferred a pre-vote. A peer is often overdue, so that event cannot visit all replicas.
type preVoters struct {
	replicas   []*Replica
	purgeTimer *host.Timer
}

// addReplica precedes the deferral of a pre-vote.
func (p *preVoters) addReplica(r *Replica) {
	if r.votes.deferredPreVote == nil {
		p.replicas = append(p.replicas, r)
		p.purgeTimer.RunWithin(timeouts.LeaderCheck)
	}
}

func (p *preVoters) purgeReplicas() {
	p.replicas = slices.DeleteFunc(p.replicas, func(r *Replica) bool { return r.isUnloaded || r.votes.deferredPreVote == nil })
	if len(p.replicas) > 0 {
		p.purgeTimer.Reset(timeouts.LeaderCheck)
	}
}

// ReviewPreVotes answers the deferred pre-votes whose leader has become overdue.
func (e *Engine) ReviewPreVotes() {
	for _, r := range e.preVoters.replicas {
		if !r.isUnloaded && r.votes.deferredPreVote != nil && r.votes.isLeaderOverdue() {
			r.votes.answerDeferredPreVote()
		}
	}
}
