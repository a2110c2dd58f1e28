package reachability

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// isolationSampleSize is the number of failure domains that must be silent for isolation.
	isolationSampleSize = 5
	// isolationCheckPause follows a check that has found no isolation, so that a failed region does not cause one for each
	// failed dial. An isolation that starts after the check makes no peer overdue sooner.
	isolationCheckPause = timeouts.ProbeDelay
	// witnessLifetime is how long checks include a witness, which may be distant and then delays a true verdict by its RTT.
	witnessLifetime = 2 * time.Minute
)

// isolationCheck distinguishes a failed peer from a failure of this site's own network.
type isolationCheck struct {
	// sample holds the probed peers, one for each failure domain. It is empty without a check.
	sample []*Monitor
	// startedEarly means that the first peer of sample was only overdue when the check started.
	startedEarly bool
	pausedUntil  time.Duration
}

// isolationWitness is the peer whose answer has ended the last verdict of isolation. At the edge of a failed region,
// each check would otherwise find further nearby peers silent, and the node would flap.
type isolationWitness struct {
	peer      *Monitor
	expiresAt time.Duration
}

// MayBeIsolated reports that peers in several other failure domains were probed, and all are overdue.
func (t *Tracker) MayBeIsolated() bool {
	sample := t.isolation.sample
	return len(sample) > 1 && !slices.ContainsFunc(sample, func(peer *Monitor) bool { return !peer.IsOverdue() })
}

// IsIsolated reports that peers in several other failure domains were probed, all are silent,
// and no node outside this failure domain has answered since.
func (t *Tracker) IsIsolated() bool {
	if !t.MayBeIsolated() {
		return false
	}
	sample := t.isolation.sample
	if !t.isolation.startedEarly {
		sample = sample[1:]
	}
	// While one peer went from overdue to suspected, the others have had time to answer.
	return slices.ContainsFunc(sample, (*Monitor).IsSuspected)
}

func (t *Tracker) isInOtherDomain(peer *Monitor) bool {
	return peer.link.Node().FailureDomain != t.env.Self.FailureDomain
}

// StartIsolationCheck probes the peers that can answer soonest, after silent has failed to answer.
func (t *Tracker) StartIsolationCheck(silent *Monitor) {
	if len(t.isolation.sample) > 1 || !t.isInOtherDomain(silent) || !silent.link.IsConnected() && t.env.Clock.Now() < t.isolation.pausedUntil {
		return
	}
	sample := []*Monitor{silent}
	if w := t.witness; t.env.Clock.Now() < w.expiresAt && !w.peer.IsSuspected() && w.peer.link.Node().FailureDomain != silent.link.Node().FailureDomain {
		sample = append(sample, w.peer)
	}
	for len(sample) < isolationSampleSize {
		next := t.findNearestPeer(sample)
		if next == nil {
			break
		}
		sample = append(sample, next)
	}
	t.isolation = isolationCheck{sample: sample, startedEarly: !silent.IsSuspected()}
	for _, peer := range sample[1:] {
		peer.link.Probe()
	}
}

// findNearestPeer returns the peer that can answer soonest in a failure domain that sample lacks, or nil.
func (t *Tracker) findNearestPeer(sample []*Monitor) (nearest *Monitor) {
	var nearestTime time.Duration
	for _, peer := range t.monitors {
		isSameDomain := func(other *Monitor) bool { return other.link.Node().FailureDomain == peer.link.Node().FailureDomain }
		probeTime := peer.link.EstimateProbeTime()
		if (nearest == nil || probeTime < nearestTime) && t.isInOtherDomain(peer) && !slices.ContainsFunc(sample, isSameDomain) {
			nearest, nearestTime = peer, probeTime
		}
	}
	return nearest
}

// endIsolationCheck follows an answer of responsive. wasIsolated is the verdict before it.
func (t *Tracker) endIsolationCheck(responsive *Monitor, wasIsolated bool) {
	if t.isolation.sample != nil && t.isInOtherDomain(responsive) {
		if wasIsolated {
			t.witness = isolationWitness{responsive, t.env.Clock.Now() + witnessLifetime}
		}
		t.isolation = isolationCheck{pausedUntil: t.env.Clock.Now() + isolationCheckPause}
	}
}

// WidenIsolationCheck probes random peers, because a regional outage can cover the whole sample.
func (t *Tracker) WidenIsolationCheck() {
	if t.IsIsolated() {
		for range isolationSampleSize {
			t.monitors[t.env.Random.IntN(len(t.monitors))].link.Probe()
		}
	}
}
