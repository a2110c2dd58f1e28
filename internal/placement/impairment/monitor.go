// Package impairment finds out when a node's own uplink or disk is much slower than usual, and publishes
// that in the node's descriptor.
//
// Placement then charges the delay to that one node, and the RTTs between sites keep their usual values.
// An impairment is published until it has been absent for a hold period, so one that flaps looks constant.
package impairment

import (
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// A round syncs the disk and pings the nearest sites of witnessCount other failure domains. Rounds
	// run only while there is a sign of a delay.
	roundInterval = 500 * time.Millisecond
	witnessCount  = 3
	pingTimeout   = 2 * time.Second
	// A delay is published once confirmingRoundCount rounds in a row have shown it.
	confirmingRoundCount = 3
	// A fault that returns after its hold period, but within maxRelapsePause, is then held for twice that pause.
	minHoldPeriod   = 40 * time.Second
	maxRelapsePause = 5 * time.Minute

	// A sync is slow above minSyncDelay plus witnessSyncFactor times that of the slowest healthy witness.
	// If the neighbours are slow too, moves would only add to their load.
	minSyncDelay      = 20 * time.Millisecond
	witnessSyncFactor = 4
	// Above maxLoopDelay, a round would measure the node's event loop.
	maxLoopDelay = 5 * time.Millisecond

	// A node is unstable if an isolation starts within flapPeriod of the end of the previous one.
	flapPeriod = 2 * time.Minute
	// An uplink delay that has lasted for permanentPeriod is a new path. The RTTs then have
	// adaptationPeriod to follow it.
	permanentPeriod  = 10 * time.Minute
	adaptationPeriod = 15 * time.Second
)

// probeKey never has a value. Its deletion gives a sync something to write.
var probeKey = disk.TableNode.Key("sync-probe")

// hold is the time for which a node's impairments are published after a symptom.
type hold struct{ period, symptomAt time.Duration }

// recordSymptom returns when a hold that starts now ends.
func (h *hold) recordSymptom(now time.Duration) time.Duration {
	switch pause := now - h.symptomAt; {
	case pause < h.period:
	case h.period > 0 && pause <= maxRelapsePause:
		h.period = 2 * pause
	default:
		h.period = minHoldPeriod
	}
	h.symptomAt = now
	return now + h.period
}

// symptom is one kind of delay.
type symptom struct {
	// recent holds the delay of the last rounds, or 0 for those that showed none.
	recent [confirmingRoundCount]time.Duration
	// delay is published until heldUntil. presentSince is when the current run of delayed rounds began.
	delay, heldUntil, presentSince time.Duration
}

func (s *symptom) isPresent() bool { return s.recent[0] > 0 }

func (s *symptom) recordRound(delay, now time.Duration, held *hold) {
	if !s.isPresent() {
		s.presentSince = now
	}
	copy(s.recent[1:], s.recent[:])
	s.recent[0] = delay
	// Each change spreads through the cluster, so a similar delay only extends the published one.
	switch confirmed := slices.Min(s.recent[:]); {
	case confirmed == 0 && now >= s.heldUntil:
		s.delay = 0
	case confirmed > s.delay*3/2 || now >= s.heldUntil:
		s.delay, s.heldUntil = confirmed, held.recordSymptom(now)
	case confirmed > s.delay/2:
		s.heldUntil = held.recordSymptom(now)
	case confirmed > 0:
		// A smaller delay does not extend the published one, but it is no pause of the fault either.
		held.recordSymptom(now)
	}
}

// Monitor watches the uplink and the disk of one node.
type Monitor struct {
	env     *host.Environment
	links   *link.Manager
	overlay *overlay.Overlay
	timer   *host.Timer

	uplink, sync symptom
	hold         hold
	// roundStartedAt is that of the last round, whose pings are in flight while isPinging is set.
	roundStartedAt time.Duration
	isPinging      bool
	// hasStalled is set if the disk has stalled since the last round.
	hasStalled                             bool
	isIsolated                             bool
	flapDeadline, unstableUntil, adaptedAt time.Duration
}

// NewMonitor returns the monitor of a healthy node.
func NewMonitor(env *host.Environment, links *link.Manager, ring *overlay.Overlay) *Monitor {
	m := &Monitor{env: env, links: links, overlay: ring}
	m.timer = env.Clock.NewTimer(m.startRound)
	return m
}

// HandleRoundTrip notes that a link has measured a round trip, and whether that was unusually long.
func (m *Monitor) HandleRoundTrip(isLate bool) {
	if isLate || m.env.Disk.SyncDuration() > minSyncDelay {
		m.scheduleRound()
	}
}

// HandleHealthChange notes that the health of a peer, or of this node, has changed.
func (m *Monitor) HandleHealthChange() {
	now, isIsolated := m.env.Clock.Now(), m.links.IsIsolated()
	switch {
	case isIsolated == m.isIsolated:
	case isIsolated && now < m.flapDeadline, !isIsolated && m.overlay.LocalNode().Impairment.IsUnstable:
		m.unstableUntil = m.hold.recordSymptom(now)
		m.scheduleRound()
	}
	if m.isIsolated && !isIsolated {
		m.flapDeadline = now + flapPeriod
	}
	m.isIsolated = isIsolated
	if m.links.IsDiskStalled() && !m.hasStalled {
		// The peers must know before the stall ends, when they would return the node's documents.
		m.hasStalled = true
		m.timer.RunWithin(0)
	}
}

func (m *Monitor) scheduleRound() {
	m.timer.RunWithin(max(0, m.roundStartedAt+roundInterval-m.env.Clock.Now()))
}

func (m *Monitor) listWitnesses() (witnesses []*overlay.Site) {
	domains := []string{m.env.Self.FailureDomain}
	for _, site := range m.overlay.NearestSites() {
		if len(witnesses) < witnessCount && site.IsLive() && !slices.Contains(domains, site.FailureDomain()) {
			witnesses, domains = append(witnesses, site), append(domains, site.FailureDomain())
		}
	}
	return witnesses
}

func (m *Monitor) startRound() {
	if m.isPinging {
		return
	}
	clock, witnesses := m.env.Clock, m.listWitnesses()
	m.isPinging, m.roundStartedAt = true, clock.Now()
	if m.isLoopDelayed() {
		witnesses = nil
	} else if m.env.Disk.StallDuration() == 0 && (m.sync.delay > 0 || m.env.Disk.SyncDuration() > minSyncDelay || clock.Now() < m.unstableUntil) {
		// A node whose replicas have left has no other syncs.
		m.env.Disk.Delete(probeKey)
		m.env.Disk.AfterSync(func() {})
	}
	result := round{uplinkDelay: math.MaxInt64}
	host.RunForEach(witnesses, func(site *overlay.Site, finish func()) {
		usualRTT, ping := m.overlay.EstimateRTT(m.overlay.LocalSite(), site), &wire.Message{Body: &wire.Message_Survey{Survey: &wire.Survey{}}}
		m.overlay.CounterpartPeer(site).Call(ping, pingTimeout, func(reply *wire.Message, err error) {
			if err == nil {
				result.recordAnswer(site, usualRTT, clock.Now()-m.roundStartedAt, reply.GetSurveyResult())
			}
			finish()
		})
	}, func() { m.finishRound(result) })
}

func (m *Monitor) isLoopDelayed() bool {
	return m.env.Admission.GetDelay(admission.Edit) > maxLoopDelay
}

// round holds the answers of the witnesses.
type round struct {
	answerCount int
	// uplinkDelay is the delay that all answers have in common.
	uplinkDelay, witnessSyncDuration time.Duration
}

func (r *round) recordAnswer(witness *overlay.Site, usualRTT, rtt time.Duration, answer *wire.SurveyResult) {
	r.answerCount++
	r.uplinkDelay = min(r.uplinkDelay, rtt-usualRTT)
	if !overlay.IsLate(rtt, usualRTT) {
		r.uplinkDelay = 0
	}
	if witness.GetImpairment().SyncDelay == 0 {
		r.witnessSyncDuration = max(r.witnessSyncDuration, time.Duration(answer.GetSyncMicroseconds())*time.Microsecond)
	}
}

// GetSyncDuration returns how long this node's syncs take at present.
func (m *Monitor) GetSyncDuration() time.Duration {
	return min(max(m.env.Disk.SyncDuration(), m.env.Disk.StallDuration()), time.Second)
}

func (m *Monitor) finishRound(result round) {
	now, syncDelay := m.env.Clock.Now(), m.GetSyncDuration()
	// One witness cannot tell which end of its link is slow.
	isConclusive := result.answerCount > 1 && !m.isLoopDelayed()
	if !isConclusive || syncDelay <= minSyncDelay+witnessSyncFactor*result.witnessSyncDuration {
		syncDelay = 0
	} else if m.hasStalled {
		m.unstableUntil = m.hold.recordSymptom(now)
	}
	if m.uplink.isPresent() && now-m.uplink.presentSince >= permanentPeriod {
		m.uplink, m.adaptedAt = symptom{}, now+adaptationPeriod
	}
	if !isConclusive || now < m.adaptedAt {
		result.uplinkDelay = 0
	}
	m.uplink.recordRound(result.uplinkDelay, now, &m.hold)
	m.sync.recordRound(syncDelay, now, &m.hold)
	m.isPinging, m.hasStalled = false, m.links.IsDiskStalled()

	previous := m.overlay.LocalNode().Impairment
	current := overlay.Impairment{
		UplinkDelay: m.uplink.delay.Round(time.Millisecond), SyncDelay: m.sync.delay.Round(time.Millisecond),
		IsUnstable: now < m.unstableUntil || m.isIsolated && previous.IsUnstable,
	}
	if current != previous {
		m.env.Logger.Warn("impairment changed", "uplink_delay", current.UplinkDelay, "sync_delay", current.SyncDelay, "unstable", current.IsUnstable)
		m.overlay.SetImpairment(current)
	}
	if current != (overlay.Impairment{}) || m.uplink.isPresent() || m.sync.isPresent() || now < m.adaptedAt {
		m.scheduleRound()
	}
}
