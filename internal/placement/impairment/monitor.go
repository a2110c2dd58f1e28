// Package impairment determines the overlay.Health of a node, and publishes it.
//
// The node compares its round trips and syncs with those of three nearby sites, its witnesses. If it is much slower,
// or reaches no other site, it asks the other nodes of its site, its siblings. A fault that a sibling does not have is
// the node's own, and the node is bypassed. Otherwise placement charges the delay to the site.
//
// An impairment is published until it has been absent for a hold period, so one that flaps looks constant.
package impairment

import (
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// Rounds run only while there is a sign of a fault. Once an impairment has been published for windowDuration,
	// they last about settledInterval, with a jitter so that they miss no periodic fault.
	roundInterval   = 250 * time.Millisecond
	settledInterval = time.Second
	windowDuration  = windowRoundCount * roundInterval
	// A delay starts rounds for signFactor times its length, up to maxSignDuration. quietPeriod follows if they find nothing.
	signFactor      = 16
	maxSignDuration = time.Second
	quietPeriod     = 3 * roundInterval
	// A host that is short of CPU delays answers all the time, and the rounds would add to its load (I10).
	maxQuietPeriod = 15 * time.Second
	// A node asks its siblings once suspiciousRoundCount recent rounds have shown a delay. It tells them that it is
	// healthy if fewer have, after healthyRoundCount conclusive rounds in a row without one.
	suspiciousRoundCount = 2
	healthyRoundCount    = 3

	// A sync is slow above minSyncDelay plus witnessSyncFactor times that of the slowest healthy witness.
	// If the neighbours are slow too, moves would only add to their load.
	minSyncDelay      = 20 * time.Millisecond
	witnessSyncFactor = 4
	// A node that is short of CPU measures its own stalls, which are many times its mean delay. So a delay counts
	// only above loopDelayFactor times that mean.
	loopDelayFactor = 20

	// A node is unstable if an isolation starts within flapPeriod of the end of the previous one.
	flapPeriod = 2 * time.Minute
	// siteFaultPeriod is how long a node that is not bypassed reports a fault after its last symptom.
	siteFaultPeriod = 10 * time.Second
	// An uplink delay of the whole site that has lasted for permanentPeriod is a new path. The RTTs then have
	// adaptationPeriod to follow it.
	permanentPeriod  = 10 * time.Minute
	adaptationPeriod = 15 * time.Second
)

// probeKey never has a value. Its deletion gives a sync something to write.
var probeKey = disk.TableNode.Key("sync-probe")

// Monitor watches the network and the disk of one node.
type Monitor struct {
	env       *host.Environment
	links     *link.Manager
	overlay   *overlay.Overlay
	witnesses witnessSet
	siblings  siblingSet
	// suspectedPeers has those of other sites.
	suspectedPeers map[*link.Peer]bool
	// timer ends the present round, and is pending while rounds run. They continue at least until measuresUntil.
	timer         *host.Timer
	measuresUntil time.Duration
	// No delay starts the rounds again before quietUntil.
	quietUntil time.Duration
	// lateSite is that of the last late round trip.
	lateSite          string
	lateSiteExpiresAt time.Duration

	uplink, sync symptom
	hold         hold
	// normalRoundCount counts the last conclusive rounds in a row that showed no symptom.
	normalRoundCount int
	// maxSyncDuration is the longest that the present round has seen.
	maxSyncDuration time.Duration
	// hasStalled is set from a stall of the disk until a round has compared it with the witnesses.
	hasStalled bool
	isIsolated bool
	// hasJoined is set once the node has compared its first RTTs with those of its siblings.
	hasJoined bool
	// silentUntil is windowDuration after all probed peers were last overdue.
	silentUntil                            time.Duration
	flapDeadline, unstableUntil, adaptedAt time.Duration
	// confirmedAt is the time of the last confirmed symptom, and impairedAt when the published impairment began.
	confirmedAt, impairedAt time.Duration
}

// NewMonitor returns the monitor of a healthy node.
func NewMonitor(env *host.Environment, links *link.Manager, ring *overlay.Overlay) *Monitor {
	m := &Monitor{env: env, links: links, overlay: ring, witnesses: witnessSet{env: env, overlay: ring}, suspectedPeers: map[*link.Peer]bool{}}
	m.siblings = siblingSet{env: env, links: links, overlay: ring, pendingCounts: map[*link.Peer]int{}, rtts: map[string]siblingRTT{}}
	m.timer = env.Clock.NewTimer(m.finishRound)
	return m
}

// HandleRoundTrip takes a sample of the RTT to peer. excess is the result of overlay.HandleRTT.
func (m *Monitor) HandleRoundTrip(peer *link.Peer, sample, excess time.Duration) {
	m.witnesses.recordRoundTrip(peer, sample)
	if peer.Node().Site == m.env.Self.Site && !m.hasJoined && m.overlay.IsJoined() {
		m.hasJoined = true
		m.measureFor(sample + healthyRoundCount*roundInterval)
	}
	syncDuration := m.GetSyncDuration()
	if excess > 0 && (peer.IsBusy() || !m.recordLateSite(peer.Node().Site)) {
		excess = 0
	}
	if excess = max(excess, syncDuration-minSyncDelay); excess > 0 && m.env.Clock.Now() >= m.quietUntil && excess > m.getMargin() {
		// A fault that flaps shows at its end, so one round would often miss it.
		m.measureFor(min(signFactor*excess, maxSignDuration))
	}
	m.maxSyncDuration = max(m.maxSyncDuration, syncDuration)
}

// recordLateSite reports whether another site than name has recently answered late too. One slow peer is no sign of a fault here.
func (m *Monitor) recordLateSite(name string) bool {
	now := m.env.Clock.Now()
	isSecond := name != m.lateSite && now < m.lateSiteExpiresAt
	m.lateSite, m.lateSiteExpiresAt = name, now+windowDuration
	return isSecond
}

// HandleHealthChange notes that the health of peer, which may be this node, has changed.
func (m *Monitor) HandleHealthChange(peer *link.Peer) {
	now, isIsolated := m.env.Clock.Now(), m.links.IsIsolated()
	if site := peer.Node().Site; site != m.env.Self.Site && peer.IsOverdue() && !peer.IsSuspected() && !peer.IsUnderLoad() &&
		m.recordLateSite(site) && now >= m.quietUntil {
		m.measureFor(maxSignDuration)
	}
	m.witnesses.recordHealth(peer)
	if peer.IsSuspected() && peer.Node().Site != m.env.Self.Site {
		m.suspectedPeers[peer] = true
	} else if m.suspectedPeers[peer] {
		delete(m.suspectedPeers, peer)
		m.siblings.lostLinks.recordReturn(peer, now)
	}
	switch {
	case isIsolated == m.isIsolated:
	case isIsolated && now < m.flapDeadline, !isIsolated && m.overlay.LocalNode().Impairment.IsUnstable:
		m.markUnstable()
	}
	if m.isIsolated && !isIsolated {
		m.flapDeadline = now + flapPeriod
	}
	m.isIsolated = isIsolated
	if m.links.MayBeIsolated() && now >= m.silentUntil {
		// If the whole site is isolated, its clients can leave only once the siblings have found that too.
		m.silentUntil = now + windowDuration
		m.siblings.sendChecks(true)
	}
	if m.hasStalled = m.hasStalled || m.links.IsDiskStalled(); m.hasStalled || now < m.silentUntil {
		m.measureFor(0)
	}
	m.publishHealth()
}

// HandlePartition notes that other sites reach a quorum of record, which this node does not.
func (m *Monitor) HandlePartition(record *wire.Record) {
	if len(m.overlay.LocalSite().Nodes()) == 1 {
		return
	}
	names, _ := m.links.ListOverdueVoters(record)
	for _, name := range names {
		m.siblings.lostLinks.addPeer(m.links.FindPeer(name), m.env.Clock.Now())
	}
	m.measureFor(0)
}

// HandleCheck answers a Survey that has a HealthCheck.
func (m *Monitor) HandleCheck(from *link.Peer, message *wire.Message) {
	check, result := message.GetSurvey().HealthCheck, &wire.SurveyResult{SyncMicroseconds: uint32(m.GetSyncDuration().Microseconds())}
	result.ReachesLostNode = probeForSibling(m.links, check.LostNodes)
	if check.MeasuresSync {
		m.startSync()
	}
	if check.MeasuresHealth {
		m.measureFor(windowDuration)
	}
	if own := m.overlay.LocalNode(); from.Node().Site == m.env.Self.Site && own.Fault == overlay.FaultNone && own.Impairment == (overlay.Impairment{}) {
		result.IsHealthy = m.normalRoundCount >= healthyRoundCount && !m.hasSymptoms()
		for _, site := range m.witnesses.listSites() {
			if rtt, isMeasured := site.GetMeasuredRTT(); isMeasured {
				result.Sites = append(result.Sites, &wire.SiteRTT{Site: site.Name(), Microseconds: uint32(rtt.Microseconds())})
			}
		}
	}
	from.Reply(message, &wire.Message{Body: &wire.Message_SurveyResult{SurveyResult: result}})
}

// GetSyncDuration returns how long this node's syncs take at present.
func (m *Monitor) GetSyncDuration() time.Duration {
	return min(max(m.env.Disk.SyncDuration(), m.env.Disk.StallDuration()), time.Second)
}

func (m *Monitor) markUnstable() {
	m.confirmedAt = m.env.Clock.Now()
	m.unstableUntil = m.hold.recordSymptom(m.confirmedAt)
}

func (m *Monitor) hasSymptoms() bool {
	return max(m.uplink.countRounds(), m.sync.countRounds()) >= suspiciousRoundCount || m.hasStalled ||
		m.env.Clock.Now() < m.silentUntil || len(m.siblings.lostLinks.peers) > 0
}

// measureFor starts a round unless one is running, and makes the rounds continue for at least duration.
func (m *Monitor) measureFor(duration time.Duration) {
	m.measuresUntil = max(m.measuresUntil, m.env.Clock.Now()+duration)
	if !m.timer.IsPending() {
		m.startRound()
	}
}

// startSync measures the disk of a node that has no other syncs, such as one whose replicas have left.
func (m *Monitor) startSync() {
	if m.env.Disk.StallDuration() == 0 {
		m.env.Disk.Delete(probeKey)
		m.env.Disk.AfterSync(func() {})
	}
}

func (m *Monitor) startRound() {
	now, own := m.env.Clock.Now(), m.overlay.LocalNode().Health
	interval := roundInterval
	if own.Impairment != (overlay.Impairment{}) && now-m.impairedAt > windowDuration && !m.isIsolated {
		interval = m.env.DrawBackoff(settledInterval, settledInterval, 0, 2)
	}
	m.timer.Reset(interval)
	m.maxSyncDuration = 0
	defer m.witnesses.clearRoundTrips()
	if m.env.Admission.GetDelay(admission.Edit) >= timeouts.BusyDelay && !m.links.MayBeIsolated() {
		return // The checks would only add to the load (I10).
	}
	isSyncSlow := m.GetSyncDuration() > minSyncDelay
	if isSyncSlow || m.sync.delay > 0 || m.sync.countRounds() > 0 || now < max(m.unstableUntil, m.measuresUntil) {
		m.startSync()
	}
	m.witnesses.sendChecks(&wire.HealthCheck{MeasuresSync: isSyncSlow || m.sync.countRounds() > 0})
	// An isolated node serves its clients through its siblings, so it must notice soon when they fail.
	m.siblings.sendChecks(m.hasSymptoms() && !own.IsBypassed || m.isIsolated)
}

func (m *Monitor) getMargin() time.Duration {
	return loopDelayFactor * m.links.GetCPUWait()
}

func (m *Monitor) finishRound() {
	now, own := m.env.Clock.Now(), m.overlay.LocalNode().Health
	if m.links.MayBeIsolated() {
		// A complete isolation has its own rule, which has no hold period the first time.
		m.silentUntil, m.siblings.lostLinks = now+windowDuration, lostLinks{}
	}
	if !own.IsBypassed && m.uplink.delay > 0 && m.uplink.countRounds() == windowRoundCount && now-m.uplink.publishedAt >= permanentPeriod {
		m.uplink, m.adaptedAt = symptom{}, now+adaptationPeriod
	}
	normalDuration := now - m.witnesses.delayedAt
	uplinkDelay, isConclusive := m.witnesses.computeUplinkDelay(m.siblings.getUsualRTT, m.getMargin())
	if now < m.adaptedAt {
		uplinkDelay = 0
	}
	syncDelay := m.computeSyncDelay()
	if uplinkDelay > 0 || syncDelay > 0 {
		m.normalRoundCount = 0
	} else if isConclusive {
		m.normalRoundCount++
	}
	if uplinkDelay <= normalDuration {
		// A long delay that is new has also caused the silence of the rounds before its answers.
		m.uplink.reviseRounds(min(int((uplinkDelay+minStall)/roundInterval), maxRevisedRoundCount), uplinkDelay)
	}
	if m.uplink.recordRound(uplinkDelay, now, &m.hold) {
		m.confirmedAt = now
	}
	if m.sync.recordRound(syncDelay, now, &m.hold) {
		m.confirmedAt = now
	}
	if m.siblings.lostLinks.finishRound(now) {
		m.markUnstable()
	}
	m.publishHealth()
	if own = m.overlay.LocalNode().Health; own.Impairment != (overlay.Impairment{}) || m.uplink.countRounds()+m.sync.countRounds() > 0 ||
		m.hasSymptoms() || now < max(m.measuresUntil, m.adaptedAt) {
		m.startRound()
	} else {
		m.normalRoundCount, m.quietUntil = 0, now+m.links.StretchInterval(quietPeriod, maxQuietPeriod)
	}
}

// computeSyncDelay returns the duration of the node's syncs if they are slow, or 0. It marks a node unstable whose disk alone has stalled.
func (m *Monitor) computeSyncDelay() time.Duration {
	duration := max(m.maxSyncDuration, m.GetSyncDuration())
	witnessDuration, isKnown := m.witnesses.getSyncDuration()
	isSlow := isKnown && duration > minSyncDelay+witnessSyncFactor*witnessDuration+m.getMargin()
	if isSlow && m.hasStalled {
		m.markUnstable()
	}
	m.hasStalled = m.links.IsDiskStalled()
	if !isSlow {
		return 0
	}
	return duration
}

func (m *Monitor) publishHealth() {
	now, previous := m.env.Clock.Now(), m.overlay.LocalNode().Health
	current := overlay.Health{DiskSpace: previous.DiskSpace, Impairment: overlay.Impairment{
		UplinkDelay: m.uplink.delay.Round(time.Millisecond), SyncDelay: m.sync.delay.Round(time.Millisecond),
		IsUnstable: now < m.unstableUntil || m.isIsolated && previous.Impairment.IsUnstable,
	}}
	isImpaired := current.Impairment != overlay.Impairment{}
	// Only a sibling that is healthy during the symptom shows that the site does not share it.
	hasOwnSymptom := (m.isIsolated || now-m.confirmedAt <= windowDuration/2) && m.siblings.hasHealthySibling()
	current.IsBypassed = isImpaired && (previous.IsBypassed || hasOwnSymptom)
	switch {
	case m.isIsolated:
		current.Fault = overlay.FaultIsolated
	case m.links.IsDiskStalled():
		current.Fault = overlay.FaultDiskStalled
	case !isImpaired || !current.IsBypassed && now-m.confirmedAt > siteFaultPeriod:
	case current.Impairment.UplinkDelay > 0:
		current.Fault = overlay.FaultSlowNetwork
	case current.Impairment.SyncDelay > 0:
		current.Fault = overlay.FaultSlowDisk
	default:
		current.Fault = overlay.FaultUnstable
	}
	if current == previous {
		return
	}
	if previous.Impairment == (overlay.Impairment{}) {
		m.impairedAt = now
	}
	m.env.Logger.Warn("health changed", "fault", current.Fault, "bypassed", current.IsBypassed,
		"uplink_delay", current.Impairment.UplinkDelay, "sync_delay", current.Impairment.SyncDelay, "unstable", current.Impairment.IsUnstable)
	m.overlay.SetHealth(current)
}
