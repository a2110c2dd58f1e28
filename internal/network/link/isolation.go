package link

import (
	"slices"
	"time"
)

// isolationSampleSize is the number of failure domains that must be silent for isolation.
const isolationSampleSize = 5

// isolationCheck distinguishes a failed peer from a failure of this site's own network.
type isolationCheck struct {
	// sample holds the probed peers, one for each failure domain. It is empty without a check.
	sample []*Peer
	// startedEarly means that the first peer of sample was only overdue when the check started.
	startedEarly bool
}

// IsIsolated reports that peers in several other failure domains were probed, all are silent,
// and no node outside this failure domain has answered since.
func (m *Manager) IsIsolated() bool {
	sample := m.isolation.sample
	if len(sample) < 2 || slices.ContainsFunc(sample, func(p *Peer) bool { return !p.IsOverdue() }) {
		return false
	}
	if !m.isolation.startedEarly {
		sample = sample[1:]
	}
	// While one peer went from overdue to suspected, the others have had time to answer.
	return slices.ContainsFunc(sample, (*Peer).IsSuspected)
}

func (m *Manager) isInOtherDomain(p *Peer) bool {
	return p.node.FailureDomain != m.env.Self.FailureDomain
}

// startIsolationCheck probes the peers that can answer soonest, after silent has failed to answer.
func (m *Manager) startIsolationCheck(silent *Peer) {
	if len(m.isolation.sample) > 1 || !m.isInOtherDomain(silent) {
		return
	}
	sample := []*Peer{silent}
	for len(sample) < isolationSampleSize {
		next := m.findNearestPeer(sample)
		if next == nil {
			break
		}
		sample = append(sample, next)
	}
	m.isolation = isolationCheck{sample, !silent.IsSuspected()}
	for _, p := range sample[1:] {
		p.Probe()
	}
}

// findNearestPeer returns the peer that can answer soonest in a failure domain that sample lacks, or nil.
func (m *Manager) findNearestPeer(sample []*Peer) (nearest *Peer) {
	var nearestTime time.Duration
	for _, p := range m.peers {
		isSameDomain := func(other *Peer) bool { return other.node.FailureDomain == p.node.FailureDomain }
		probeTime := p.monitor.estimateProbeTime()
		if (nearest == nil || probeTime < nearestTime) && m.isInOtherDomain(p) && !slices.ContainsFunc(sample, isSameDomain) {
			nearest, nearestTime = p, probeTime
		}
	}
	return nearest
}

func (m *Manager) endIsolationCheck(responsive *Peer) {
	if m.isolation.sample != nil && m.isInOtherDomain(responsive) {
		m.isolation.sample = nil
	}
}

// widenIsolationCheck probes random peers, because a regional outage can cover the whole sample.
func (m *Manager) widenIsolationCheck() {
	if m.IsIsolated() {
		for range isolationSampleSize {
			m.peers[m.env.Random.IntN(len(m.peers))].Probe()
		}
	}
}
