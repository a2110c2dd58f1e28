package reachability

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// distantRTT is the RTT from which a request does not wait for the suspicion of an overdue owner.
const distantRTT = 100 * time.Millisecond

// silenceReports holds the reports of the current timeouts.ProbeStep, which thousands of routes would
// otherwise repeat.
type silenceReports struct {
	sent      map[silenceReport]bool
	expiresAt time.Duration
}

type silenceReport struct{ silent, recipient *Monitor }

// ReportSilence asks the other voters of record to probe the peer, which has not answered for silence.
// A client, its router and two voters must each find an owner silent before it is replaced. Reports let
// them do so at the same time, and not one after the other.
func (m *Monitor) ReportSilence(silence time.Duration, record *wire.Record) {
	if m.state == Busy && m.getTime()-m.Detector.answeredAt < timeouts.BusyProbeDelay {
		return
	}
	reports := &m.tracker.reports
	if now := m.getTime(); now >= reports.expiresAt {
		*reports = silenceReports{map[silenceReport]bool{}, now + timeouts.ProbeStep}
	}
	for _, member := range record.GetConfiguration().GetMembers() {
		report := silenceReport{m, m.tracker.getMonitor(member.Node)}
		if location.IsVoter(member) && report.recipient != m && !reports.sent[report] && !report.recipient.IsSuspected() {
			reports.sent[report] = true
			report.recipient.link.SendAwaited(newSuspicionMessage(newSuspicion(m.link.Node(), silence)))
		}
	}
}

// GetSilenceDuration returns how long an overdue peer has not answered, or 0 for any other.
func (m *Monitor) GetSilenceDuration() time.Duration {
	if !m.IsOverdue() {
		return 0
	}
	return m.Detector.GetSilenceDuration()
}

// ShouldBypass reports whether requests should leave an owner before it is suspected. The other voters will
// have checked a distant one when the requests reach them, and relay these if it is alive.
func (m *Monitor) ShouldBypass() bool {
	rtt, _ := m.RTT.Estimate()
	return m.IsOverdue() && rtt >= distantRTT && !m.IsUnderLoad()
}

// HandleSuspicion probes the node that another one has reported.
func (t *Tracker) HandleSuspicion(suspicion *wire.Suspicion) {
	t.getMonitor(suspicion.Node).link.ConfirmSilence(time.Duration(suspicion.SilenceMs) * time.Millisecond)
}

func newSuspicion(node *wire.Node, silence time.Duration) *wire.Suspicion {
	return &wire.Suspicion{Node: node, SilenceMs: uint32(min(silence, timeouts.Failover).Milliseconds())}
}

func newSuspicionMessage(suspicion *wire.Suspicion) *wire.Message {
	return &wire.Message{Body: &wire.Message_Suspicion{Suspicion: suspicion}}
}
