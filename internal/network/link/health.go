package link

import (
	"math"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/reachability"
)

// Probe checks the peer, and dials if necessary. It is cheap to repeat.
func (p *Peer) Probe() {
	p.prober.markUrgent(timeouts.Failover)
	if p.IsSuspected() {
		p.dialler.demandRedial()
	} else if !p.IsSelf() && p.dialler.ensureControl() != nil && !p.control.isQueued() {
		p.monitor.Detector.Probe()
	}
}

// IsNeeded reports that the peer is watched, or that a request or a probe may have waited for its present connection attempt.
// Otherwise only upkeep has contacted it, and its failure is no reason to probe further nodes (I10).
func (p *Peer) IsNeeded() bool {
	urgentUntil := p.prober.urgentUntil
	return p.watchCount > 0 || urgentUntil != 0 && p.manager.env.Clock.Now() < urgentUntil+timeouts.MaxConnectionSilence
}

// GetTimeSinceRoundTrip returns how long ago the peer last acknowledged a frame. It is large without a connection.
func (p *Peer) GetTimeSinceRoundTrip() time.Duration {
	if p.control == nil {
		return math.MaxInt64
	}
	return p.manager.env.Clock.Now() - p.control.sent.progressAt
}

// ConfirmSilence is Probe for a peer that has not answered someone else for silence. The part of that
// time in which it has not answered this node either counts toward the suspicion.
func (p *Peer) ConfirmSilence(silence time.Duration) {
	p.Probe()
	if p.monitor.Detector.IsRunning() {
		p.monitor.Detector.ExtendSilence(max(p.manager.env.Clock.Now()-silence, p.control.sent.progressAt))
	}
}

// ReportSilence has the other voters of record call ConfirmSilence. It is cheap to repeat.
func (p *Peer) ReportSilence(silence time.Duration, record *wire.Record) {
	p.monitor.ReportSilence(silence, record)
}

// SilenceDuration returns how long an overdue peer has not answered, or 0 for any other.
func (p *Peer) SilenceDuration() time.Duration { return p.monitor.GetSilenceDuration() }

// IsBusy reports that the peer works, but has said that it answers late.
func (p *Peer) IsBusy() bool {
	return p.monitor.GetState() == reachability.Busy || p.IsSelf() && p.manager.IsBusy()
}

// IsUnderLoad reports that either end of the link was busy when last known.
func (p *Peer) IsUnderLoad() bool { return p.monitor.IsUnderLoad() }

// GetDelay returns what the load of both nodes and of the network adds to a round trip.
func (p *Peer) GetDelay() time.Duration { return p.monitor.GetDelay() }

// GetBusyDelay returns the delay that the peer has last reported, or 0 unless it is busy.
func (p *Peer) GetBusyDelay() time.Duration { return p.monitor.GetBusyDelay() }

// IsOverdue reports that the answer to a probe is late. A suspected peer is overdue.
func (p *Peer) IsOverdue() bool { return p.monitor.IsOverdue() }

// IsInexplicablyOverdue reports that the peer is overdue, and that neither load nor packet loss is a likely cause.
func (p *Peer) IsInexplicablyOverdue() bool {
	return p.IsOverdue() && !p.IsUnderLoad() && !monitoredLink{p}.MayLosePackets()
}

// IsSuspected reports that the peer stayed silent while awaited, or that a dial failed. A suspected
// peer is redialled until it returns.
func (p *Peer) IsSuspected() bool { return p.monitor.IsSuspected() }

// IsAvailable reports that the peer is not suspected and its disk is not stalled.
func (p *Peer) IsAvailable() bool { return p.monitor.IsAvailable() }

// IsAvoided reports that the peer has published a fault for which other nodes take its requests and its ownerships.
func (p *Peer) IsAvoided() bool { return p.isAvoided }

// SetAvoided takes what the overlay concludes from the health of the peer.
func (p *Peer) SetAvoided(isAvoided bool) {
	if isAvoided == p.isAvoided {
		return
	}
	p.isAvoided = isAvoided
	p.calls.failCalls(ErrAvoided, func(call *Call) bool { return isAvoided && call.needsService })
	monitoredLink{p}.HandleChange()
}

// DownDuration returns how long the peer has been unavailable, or 0 if it is available.
func (p *Peer) DownDuration() time.Duration { return p.monitor.GetDownDuration() }

// ShouldBypass reports whether requests should go to another voter before the peer is suspected.
func (p *Peer) ShouldBypass() bool { return p.monitor.ShouldBypass() && !p.manager.ShouldDeferDials() }

// IsDialSilent reports that the peer is not connected, and that load does not explain why.
func (p *Peer) IsDialSilent() bool {
	return !p.IsConnected() && !p.monitor.IsUnderLoad() && !p.manager.ShouldDeferDials()
}

// IsBusy reports that this node has recently been short of CPU or of network capacity.
func (m *Manager) IsBusy() bool { return m.tracker.IsBusy() }

// GetDelay returns what the load of this node and of its network adds to each of its round trips.
func (m *Manager) GetDelay() time.Duration { return m.tracker.GetDelay() }

// IsIsolated reports that this node's failure domain seems to be cut off from all others.
func (m *Manager) IsIsolated() bool { return m.tracker.IsIsolated() }

// MayBeIsolated precedes IsIsolated by the time that an overdue peer takes to become suspected.
func (m *Manager) MayBeIsolated() bool { return m.tracker.MayBeIsolated() }

// CheckQuorum returns the state of the quorum of record, and starts the checks that refine it. The handler
// gets HandleHealthChange for a voter when the state may have changed.
func (m *Manager) CheckQuorum(record *wire.Record, hasFailed bool) reachability.QuorumState {
	return m.tracker.CheckQuorum(record, hasFailed)
}

// ListOverdueVoters returns their node names, and how many of them a quorum needs.
func (m *Manager) ListOverdueVoters(record *wire.Record) (names []string, neededCount int) {
	return m.tracker.ListOverdueVoters(record)
}

// ProbeSuspected redials the suspected members of record promptly.
func (m *Manager) ProbeSuspected(record *wire.Record) {
	for _, member := range record.GetConfiguration().GetMembers() {
		if peer := m.GetPeer(member.Node); peer.IsSuspected() {
			peer.Probe()
		}
	}
}

// DialSuccessor connects to the voter that would replace the owner of record, so that a failover needs no dial.
func (m *Manager) DialSuccessor(record *wire.Record) {
	if record == nil || m.ShouldDeferDials() {
		return
	}
	if ranked := location.RankMembers(record); len(ranked) > 1 {
		if successor := m.GetPeer(ranked[1].Node); !successor.IsConnected() {
			successor.Probe()
		}
	}
}
