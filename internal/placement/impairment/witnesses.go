package impairment

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	witnessCount = 3
	// minWitnessCount witnesses must agree, because one cannot tell which end of its link is slow.
	minWitnessCount = 2
	checkTimeout    = 5 * time.Second
	// maxPendingCheckCount bounds what the checks add to the queue of a congested link.
	maxPendingCheckCount = 4
	// A link that drops packets stalls each connection until its own retransmission, so their late answers do not coincide.
	// A round trip that is minStall longer than two usual ones therefore counts in one round of the next stallLifetime.
	minStall      = 100 * time.Millisecond
	stallLifetime = 6 * roundInterval
	// answerLifetime is how long a measurement in an answer counts.
	answerLifetime = 4 * roundInterval
)

// witness is the nearest site of another failure domain, which this node compares itself with.
type witness struct {
	site *overlay.Site
	// minRTT and maxRTT bound the sampleCount round trips of the present round, and are 0 without one.
	minRTT, maxRTT time.Duration
	sampleCount    int
	// stall is the delay of the last round trip that exceeded minStall.
	stall, stallExpiresAt time.Duration
	// silentPeer is a node of site that has not answered since silentSince, or nil.
	silentPeer  *link.Peer
	silentSince time.Duration
	// syncDurations are from the last two answers, of which the newer arrived at answeredAt.
	syncDurations [2]time.Duration
	answeredAt    time.Duration
	pendingCount  int
}

// witnessSet measures the node's network and disk against its nearest other sites.
type witnessSet struct {
	env       *host.Environment
	overlay   *overlay.Overlay
	witnesses []*witness
	// delayedAt is the end of the last round with a delay. A round trip that began earlier may belong to the same outage,
	// and counts only if the others of its witness are late too.
	delayedAt time.Duration
}

func (s *witnessSet) listSites() (sites []*overlay.Site) {
	domains := []string{s.env.Self.FailureDomain}
	for _, site := range s.overlay.NearestSites() {
		if len(sites) < witnessCount && (site.IsLive() || s.findWitness(site.Name()).isStalled(s.env.Clock.Now())) && !slices.Contains(domains, site.FailureDomain()) {
			sites, domains = append(sites, site), append(domains, site.FailureDomain())
		}
	}
	return sites
}

func (s *witnessSet) findWitness(siteName string) *witness {
	if index := slices.IndexFunc(s.witnesses, func(w *witness) bool { return w.site.Name() == siteName }); index >= 0 {
		return s.witnesses[index]
	}
	return nil
}

func (s *witnessSet) clearRoundTrips() {
	for _, w := range s.witnesses {
		w.minRTT, w.maxRTT, w.sampleCount = 0, 0, 0
	}
}

// sendChecks sends check to each witness. The answers, and all other traffic with them, provide RTT samples.
func (s *witnessSet) sendChecks(check *wire.HealthCheck) {
	var current []*witness
	for _, site := range s.listSites() {
		w := s.findWitness(site.Name())
		if w == nil {
			w = &witness{}
		}
		w.site, current = site, append(current, w)
		// Checks would add to the queue of a congested link, whose own traffic shows the delay.
		hasTraffic := w.sampleCount > 1 && w.minRTT > minStall && !check.MeasuresSync
		if w.pendingCount < maxPendingCheckCount && !hasTraffic && site.IsLive() {
			s.sendCheck(w, check)
		}
	}
	s.witnesses = current
}

func (s *witnessSet) sendCheck(w *witness, check *wire.HealthCheck) {
	peer, sentAt := s.overlay.CounterpartPeer(w.site), s.env.Clock.Now()
	wasConnected := peer.IsConnected()
	w.pendingCount++
	peer.Call(newCheckMessage(check), checkTimeout, func(reply *wire.Message, err error) {
		w.pendingCount--
		if err != nil {
			return
		}
		// After one outage the link's timeouts are long, so the next ends with neither an overdue peer nor a late sample.
		if elapsed := s.env.Clock.Now() - sentAt; wasConnected && elapsed > minStall {
			s.recordRoundTrip(peer, elapsed)
		}
		syncDuration := time.Duration(reply.GetSurveyResult().GetSyncMicroseconds()) * time.Microsecond
		if s.overlay.GetHealth(peer.Node()).Impairment.SyncDelay > 0 {
			syncDuration = 0
		}
		w.syncDurations, w.answeredAt = [2]time.Duration{syncDuration, w.syncDurations[0]}, s.env.Clock.Now()
	})
}

func newCheckMessage(check *wire.HealthCheck) *wire.Message {
	return &wire.Message{Body: &wire.Message_Survey{Survey: &wire.Survey{HealthCheck: check}}}
}

// recordRoundTrip ignores an avoided peer. The round trip to a busy one counts as timely, because it may have read its socket late.
func (s *witnessSet) recordRoundTrip(peer *link.Peer, rtt time.Duration) {
	if w := s.findWitness(peer.Node().Site); w != nil && !peer.IsAvoided() {
		if peer.IsBusy() {
			rtt = time.Microsecond
		}
		w.minRTT, w.maxRTT, w.sampleCount = min(cmp.Or(w.minRTT, rtt), rtt), max(w.maxRTT, rtt), w.sampleCount+1
	}
}

// recordHealth counts a silence that has ended as a round trip. The acknowledgement that ends it is that of the newest frame,
// so its RTT sample can be short.
func (s *witnessSet) recordHealth(peer *link.Peer) {
	w, now := s.findWitness(peer.Node().Site), s.env.Clock.Now()
	switch {
	case w == nil:
	case peer.IsOverdue() && !w.isStalled(now):
		w.silentPeer, w.silentSince = peer, now-peer.SilenceDuration()
	case !peer.IsOverdue() && w.silentPeer == peer && w.isStalled(now):
		w.silentPeer = nil
		s.recordRoundTrip(peer, now-w.silentSince)
	}
}

// isStalled reports a silence that is too short yet for a failure of the witness. It accepts a nil witness.
func (w *witness) isStalled(now time.Duration) bool {
	return w != nil && w.silentPeer != nil && now-w.silentSince < 2*stallLifetime
}

// computeUplinkDelay returns the delay that the round trips of the present round have in common, if that exceeds
// margin and the usual jitter. isConclusive is false if too few witnesses have answered.
func (s *witnessSet) computeUplinkDelay(getUsualRTT func(*overlay.Site) time.Duration, margin time.Duration) (delay time.Duration, isConclusive bool) {
	now := s.env.Clock.Now()
	var delays, stalls []time.Duration
	for _, w := range s.witnesses {
		rtt, usualRTT := w.maxRTT, getUsualRTT(w.site)
		if rtt > roundInterval && now-rtt < s.delayedAt {
			rtt = w.minRTT
		} else if rtt-margin > 2*usualRTT+minStall {
			w.stall, w.stallExpiresAt = rtt-usualRTT, now+stallLifetime
		}
		if overlay.IsLate(rtt-margin, usualRTT) {
			delays = append(delays, rtt-usualRTT)
		} else if rtt > 0 {
			delays = append(delays, 0)
		}
		if now < w.stallExpiresAt {
			stalls = append(stalls, w.stall)
		} else if rtt > 0 {
			stalls = append(stalls, 0)
		}
	}
	for _, measured := range [][]time.Duration{delays, stalls} {
		if len(measured) >= minWitnessCount && slices.Min(measured) > 0 {
			for _, w := range s.witnesses {
				w.stallExpiresAt = 0
			}
			s.delayedAt = now
			return slices.Min(measured), true
		}
	}
	return 0, slices.Contains(delays, 0)
}

// getSyncDuration returns that of the slowest witness without a slow disk, or false if too few have answered.
func (s *witnessSet) getSyncDuration() (slowest time.Duration, isKnown bool) {
	answerCount := 0
	for _, w := range s.witnesses {
		if w.answeredAt > 0 && s.env.Clock.Now()-w.answeredAt <= answerLifetime {
			slowest, answerCount = max(slowest, w.syncDurations[0], w.syncDurations[1]), answerCount+1
		}
	}
	return slowest, answerCount >= minWitnessCount
}
