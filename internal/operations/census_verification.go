package operations

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/placement/repair"
)

// coVoterProbeTimeout exceeds the time until a silent peer is suspected. Together with two waits for a
// census, it stays below repeatedQueryTimeout.
const coVoterProbeTimeout = 3 * time.Second

// verifiedCensus is a census whose co-voters have been probed.
type verifiedCensus struct {
	repair.Census
	isSafeToStop bool
}

// verifyCensus probes the co-voters of the result of getCensus, and calls getCensus once more if one has failed.
// A census reads link state, which would otherwise show a silent failure only after a missed keepalive.
func (m *Manager) verifyCensus(getCensus func(func(repair.Census)), done func(verifiedCensus)) {
	getCensus(func(first repair.Census) {
		m.probeCoVoters(first, func(isUnanswered map[string]bool) {
			finish := func(census repair.Census) { done(verifiedCensus{census, m.isSafeToStop(census, isUnanswered)}) }
			if !m.Repairer.IsCensusOutdated(first) {
				finish(first)
				return
			}
			if m.Repairer.IsCensusOutdated(*m.census.last) {
				m.census.expireResult()
			}
			getCensus(finish)
		})
	})
}

// probeCoVoters passes the names of the co-voters that have not answered within coVoterProbeTimeout to done.
func (m *Manager) probeCoVoters(census repair.Census, done func(isUnanswered map[string]bool)) {
	names := slices.Sorted(maps.Keys(census.CoVoters))
	isUnanswered := makeSet(names)
	// The timer bounds all attempts of callPeer together.
	timer := m.Env.Clock.AfterFunc(coVoterProbeTimeout, func() { done(isUnanswered) })
	host.RunForEach(names, func(name string, finish func()) {
		callPeer(census.CoVoters[name].Peer, &wire.OperatorRequest{}, coVoterProbeTimeout, func(_ *wire.Message, err error) {
			isUnanswered[name] = err != nil
			finish()
		})
	}, func() {
		if timer.IsPending() {
			timer.Reset(0)
		}
	})
}

func (m *Manager) isSafeToStop(census repair.Census, isUnanswered map[string]bool) bool {
	for name, voter := range census.CoVoters {
		if voter.IsServing && (isUnanswered[name] || voter.Peer.IsStopping()) {
			return false
		}
	}
	return census.AtRiskGroups == 0 && !m.Repairer.IsCensusOutdated(census)
}
