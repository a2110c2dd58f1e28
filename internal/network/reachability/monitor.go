package reachability

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// State is what a node believes of a peer.
//
//	Responsive <-> Busy         each frame of the peer says which
//	Responsive, Busy -> Overdue a probe is unanswered for one step
//	any -> Suspected            it is unanswered for all steps, or a dial fails
//	any -> Responsive, Busy     a round trip completes
type State uint8

// The states of a peer.
const (
	// Responsive is also the state of a peer that was never contacted.
	Responsive State = iota
	// Busy is a peer that works, but answers late. Nothing is resent to it, and nothing replaces it (I10).
	Busy
	// Overdue is a peer whose failover may be prepared.
	Overdue
	// Suspected is a peer that counts as failed.
	Suspected
)

// Link is the link to the peer of a Monitor.
type Link interface {
	Node() *wire.Node
	IsConnected() bool
	// MayLosePackets reports whether this link, or the node's links as a whole, often lose packets.
	MayLosePackets() bool
	// EstimateResponseTime returns how long a healthy peer may take to answer a probe.
	EstimateResponseTime() time.Duration
	// EstimateProbeTime returns how long it typically takes, with any dial.
	EstimateProbeTime() time.Duration
	// FindAwaitedFrame returns when the oldest frame was sent that the peer must acknowledge without a probe.
	FindAwaitedFrame() (sentAt time.Duration, isFound bool)
	// SendProbe needs a connection, whereas Probe dials if necessary and starts the Detector.
	SendProbe()
	Probe()
	ConfirmSilence(silence time.Duration)
	SendAwaited(message *wire.Message)
	// CallForOutcome passes the error of the call or of its outcome to done.
	CallForOutcome(request *wire.Message, timeout time.Duration, done func(error))
	// HandleSilence tries another connection, or calls MarkSuspected.
	HandleSilence()
	// HandleChange reports that IsOverdue, IsAvailable or a verdict of CheckQuorum may have changed.
	HandleChange()
}

// Monitor holds the state of one peer.
type Monitor struct {
	Detector *Detector
	RTT      RTTEstimator

	tracker       *Tracker
	link          Link
	state         State
	isDiskStalled bool
	// busyDelay is from the peer's frame at reportedAt, and is 0 unless the peer was busy then.
	busyDelay, reportedAt time.Duration
	// busyAt is the time of the last such frame with a delay, or 0.
	busyAt                     time.Duration
	unavailableAt, suspectedAt time.Duration
	// partition is nil unless the peer is overdue and witnesses were asked about it.
	partition *partitionCheck
}

// NewMonitor returns the monitor of a new link.
func (t *Tracker) NewMonitor(link Link) *Monitor {
	m := &Monitor{tracker: t, link: link}
	m.Detector = newDetector(m)
	t.monitors = append(t.monitors, m)
	return m
}

// GetState returns the state of the peer.
func (m *Monitor) GetState() State { return m.state }

// IsOverdue is also true for a suspected peer.
func (m *Monitor) IsOverdue() bool { return m.state >= Overdue }

// IsSuspected reports that the peer counts as failed.
func (m *Monitor) IsSuspected() bool { return m.state == Suspected }

// IsDiskStalled returns what the peer has last said of its disk.
func (m *Monitor) IsDiskStalled() bool { return m.isDiskStalled }

// IsAvailable reports that the peer can store entries.
func (m *Monitor) IsAvailable() bool { return !m.IsSuspected() && !m.isDiskStalled }

// IsUnderLoad reports that either end of the link was busy when last known, which can explain a silence.
func (m *Monitor) IsUnderLoad() bool { return m.busyDelay > 0 || m.tracker.IsBusy() }

func (m *Monitor) getTimeSinceLoad() time.Duration {
	switch loadedAt := max(m.busyAt, m.tracker.busyUntil); {
	case m.IsUnderLoad():
		return 0
	case loadedAt == 0:
		return timeouts.LoadMemory
	default:
		return m.getTime() - loadedAt
	}
}

// GetDelay returns what the load of both nodes and of the network adds to a round trip.
func (m *Monitor) GetDelay() time.Duration { return m.busyDelay + m.tracker.GetDelay() }

// GetBusyDelay returns the part of GetDelay that the peer has reported.
func (m *Monitor) GetBusyDelay() time.Duration { return m.busyDelay }

// EstimateReadDelay bounds what busy nodes add to an RTT sample by reading their sockets late.
func (m *Monitor) EstimateReadDelay() time.Duration { return 2 * (m.busyDelay + m.tracker.loopDelay) }

// GetDownDuration returns how long the peer has been unavailable, or 0 if it is available.
func (m *Monitor) GetDownDuration() time.Duration {
	if m.IsAvailable() {
		return 0
	}
	return m.getTime() - m.unavailableAt
}

// ResetDownDuration counts any unavailability from now.
func (m *Monitor) ResetDownDuration() { m.unavailableAt = m.getTime() }

// GetSuspicionTime returns when the peer last became suspected.
func (m *Monitor) GetSuspicionTime() time.Duration { return m.suspectedAt }

// RecordLoad takes the delay that a frame of the peer reports, which is 0 unless the peer is busy. It ends
// no silence, because frames also arrive through a one-way partition.
func (m *Monitor) RecordLoad(busyDelay time.Duration) {
	m.busyDelay, m.reportedAt = busyDelay, m.getTime()
	if busyDelay > 0 {
		m.busyAt = m.reportedAt
	}
	if !m.IsOverdue() {
		m.markAnswering()
	}
}

// ExpireLoad forgets that a peer was busy when no frame has repeated it.
func (m *Monitor) ExpireLoad() {
	if m.busyDelay > 0 && m.getTime()-m.reportedAt > timeouts.BusyLifetime {
		m.RecordLoad(0)
	}
}

// RecordRoundTrip takes the one evidence that the peer is reachable, and stops the detector.
func (m *Monitor) RecordRoundTrip() {
	if m.IsSuspected() {
		m.tracker.env.Logger.Info("peer is reachable again", "peer", m.link.Node().Name)
	}
	wasIsolated := m.tracker.IsIsolated()
	m.markAnswering()
	m.Detector.recordAnswer()
	m.tracker.endIsolationCheck(m, wasIsolated)
}

// RecordSample takes the duration of a round trip, and reports whether RTT has used it.
func (m *Monitor) RecordSample(sample time.Duration) bool {
	isUsed := m.RTT.AddSample(m.getTime(), sample)
	if node := m.link.Node(); node.Site != m.tracker.env.Self.Site {
		m.tracker.network.recordSample(m.getTime(), node.FailureDomain, sample-m.RTT.Minimum()-m.EstimateReadDelay(), m.tracker.countConnectedDomains)
	}
	return isUsed
}

// MarkSuspected treats the peer as failed until the next round trip.
func (m *Monitor) MarkSuspected(cause error) {
	m.tracker.env.Logger.Info("peer is suspected", "peer", m.link.Node().Name, "cause", cause,
		"peer_delay", m.busyDelay, "own_delay", m.tracker.GetDelay())
	m.suspectedAt = m.getTime()
	m.Detector.Stop()
	m.setState(Suspected, m.isDiskStalled)
}

// ForgetFailure treats the peer as one that was never contacted. It is for a new boot that nothing waits for.
func (m *Monitor) ForgetFailure() { m.setState(Responsive, false) }

// SetDiskStalled takes what the peer says of its disk.
func (m *Monitor) SetDiskStalled(isStalled bool) { m.setState(m.state, isStalled) }

func (m *Monitor) getTime() time.Duration { return m.tracker.env.Clock.Now() }

func (m *Monitor) markAnswering() {
	if m.busyDelay > 0 {
		m.setState(Busy, m.isDiskStalled)
	} else {
		m.setState(Responsive, m.isDiskStalled)
	}
}

// setState does not report a change between Responsive and Busy, because that must cause no work.
func (m *Monitor) setState(next State, isDiskStalled bool) {
	if max(next, Busy) == max(m.state, Busy) && isDiskStalled == m.isDiskStalled {
		m.state = next
		return
	}
	if m.IsAvailable() {
		m.ResetDownDuration()
	}
	if m.state == Overdue {
		m.tracker.overdueCount--
	}
	if next == Overdue {
		m.tracker.overdueCount++
	}
	m.state, m.isDiskStalled = next, isDiskStalled
	if !m.IsOverdue() {
		m.partition = nil
	}
	m.link.HandleChange()
}
