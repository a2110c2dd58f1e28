package reachability

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// partitionCheckInterval separates the checks of one peer. Without a connection to the peer, two in a
	// row must succeed, which lets this node's own redial finish if the peer has only just returned.
	partitionCheckInterval = 600 * time.Millisecond
	// partitionLifetime is how long a successful check counts.
	partitionLifetime = 2 * time.Second
	// witnessTimeout covers the witness's own call, and the way to the witness and back.
	witnessTimeout = timeouts.ConnectionSilence + time.Second
)

// QuorumState is whether this node reaches a quorum of a group.
type QuorumState uint8

// The states of a quorum. In the last two, clients do better at another site.
const (
	// QuorumReachable means that a quorum is not overdue.
	QuorumReachable QuorumState = iota
	// QuorumOverdue means that clients can only wait, as far as this node knows.
	QuorumOverdue
	// QuorumIsolated means that this site reaches no other site.
	QuorumIsolated
	// QuorumPartitioned means that other sites reach a quorum that this node does not.
	QuorumPartitioned
)

// partitionCheck finds out whether other sites reach a peer that this node does not.
type partitionCheck struct {
	// timer is pending until the next check may start.
	timer *host.Timer
	// firstSucceededAt and succeededAt are when the first and the last successful check started, or 0.
	firstSucceededAt, succeededAt time.Duration
	confirmedUntil                time.Duration
}

// CheckQuorum returns the state of the quorum of record, which may be nil, and asks witnesses about its
// overdue voters. hasFailed means that an attempt to reach the group has failed.
func (t *Tracker) CheckQuorum(record *wire.Record, hasFailed bool) QuorumState {
	overdue, neededCount := t.listOverdueVoters(record)
	switch {
	case (hasFailed || neededCount > 0) && t.IsIsolated():
		return QuorumIsolated
	case neededCount <= 0:
		return QuorumReachable
	case t.GetNetworkDelay() > 0:
		return QuorumOverdue
	}
	for _, voter := range overdue {
		if voter.checkPartition().confirmedUntil > t.env.Clock.Now() {
			neededCount--
		}
	}
	if neededCount <= 0 && slices.ContainsFunc(overdue, (*Monitor).IsSuspected) {
		return QuorumPartitioned
	}
	return QuorumOverdue
}

// ListOverdueVoters returns their node names, and how many of them a quorum needs.
func (t *Tracker) ListOverdueVoters(record *wire.Record) (names []string, neededCount int) {
	overdue, neededCount := t.listOverdueVoters(record)
	for _, voter := range overdue {
		names = append(names, voter.link.Node().Name)
	}
	return names, neededCount
}

func (t *Tracker) listOverdueVoters(record *wire.Record) (overdue []*Monitor, neededCount int) {
	voterCount := 0
	for _, member := range record.GetConfiguration().GetMembers() {
		if location.IsVoter(member) {
			voterCount++
			if voter := t.getMonitor(member.Node); voter.IsOverdue() {
				overdue = append(overdue, voter)
			}
		}
	}
	return overdue, len(overdue) - (voterCount-1)/2
}

// checkPartition asks witnesses to call the peer, unless it has just done so.
func (m *Monitor) checkPartition() *partitionCheck {
	if m.partition == nil {
		m.partition = &partitionCheck{timer: m.tracker.env.Clock.NewTimer(m.link.HandleChange)}
	}
	check, startedAt := m.partition, m.getTime()
	if check.timer.IsPending() {
		return check
	}
	check.timer.Reset(partitionCheckInterval)
	message := &wire.Message{Body: &wire.Message_ReachabilityCheck{
		ReachabilityCheck: &wire.ReachabilityCheck{Suspicion: newSuspicion(m.link.Node(), m.GetSilenceDuration())},
	}}
	for _, witness := range m.listWitnesses() {
		witness.link.CallForOutcome(message, witnessTimeout, func(err error) {
			if err != nil || check.succeededAt >= startedAt {
				return
			}
			check.firstSucceededAt = cmp.Or(check.firstSucceededAt, startedAt)
			if m.wouldHaveAnswered(startedAt - check.firstSucceededAt) {
				check.confirmedUntil = m.getTime() + partitionLifetime
			}
			check.succeededAt = startedAt
			m.link.HandleChange()
		})
	}
	return check
}

// wouldHaveAnswered reports whether a peer that witnesses have reached for duration would by now have
// answered this node too, if the path between the two worked.
func (m *Monitor) wouldHaveAnswered(duration time.Duration) bool {
	if m.tracker.IsLoopBusy() {
		// After a heal, the witnesses reconnect sooner than a busy node. Sending its clients away for that
		// would turn its slowness into thousands of reconnects (I10).
		return duration >= timeouts.MaxConnectionSilence
	}
	return m.link.IsConnected() || duration > 0
}

// listWitnesses returns the 1st, 2nd, 4th, 8th... nearest of the connected peers at third sites. The
// partition may cover the whole region, and asking one after the other would cost a timeout for each.
func (m *Monitor) listWitnesses() (witnesses []*Monitor) {
	candidates := slices.DeleteFunc(slices.Clone(m.tracker.monitors), func(other *Monitor) bool {
		site := other.link.Node().Site
		return site == m.tracker.env.Self.Site || site == m.link.Node().Site || !other.link.IsConnected() || other.IsOverdue()
	})
	slices.SortStableFunc(candidates, func(a, b *Monitor) int { return cmp.Compare(a.link.EstimateProbeTime(), b.link.EstimateProbeTime()) })
	for rank := 1; rank <= len(candidates); rank *= 2 {
		witnesses = append(witnesses, candidates[rank-1])
	}
	return witnesses
}

// HandleReachabilityCheck calls a node for requester. The call has that node probe requester in turn, so
// it is ready to vote when the clients of requester arrive.
func (t *Tracker) HandleReachabilityCheck(requester *wire.Node, check *wire.ReachabilityCheck, done func(error)) {
	reverse := newSuspicionMessage(&wire.Suspicion{Node: requester, SilenceMs: check.Suspicion.SilenceMs})
	t.getMonitor(check.Suspicion.Node).link.CallForOutcome(reverse, timeouts.ConnectionSilence, done)
}
