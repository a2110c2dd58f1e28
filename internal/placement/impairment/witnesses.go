package impairment

import (
	"math"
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
	// answerLifetime is how long a measurement in an answer counts.
	answerLifetime = 4 * roundInterval
)

// witness is the nearest site of another failure domain, which this node compares itself with.
type witness struct {
	site *overlay.Site
	// maxRTT is the longest round trip of the present round, or 0 without one.
	maxRTT time.Duration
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
}

func (s *witnessSet) listSites() (sites []*overlay.Site) {
	domains := []string{s.env.Self.FailureDomain}
	for _, site := range s.overlay.NearestSites() {
		if len(sites) < witnessCount && site.IsLive() && !slices.Contains(domains, site.FailureDomain()) {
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
		w.maxRTT = 0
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
		if w.pendingCount < maxPendingCheckCount {
			s.sendCheck(w, check)
		}
	}
	s.witnesses = current
}

func (s *witnessSet) sendCheck(w *witness, check *wire.HealthCheck) {
	peer := s.overlay.CounterpartPeer(w.site)
	w.pendingCount++
	peer.Call(newCheckMessage(check), checkTimeout, func(reply *wire.Message, err error) {
		w.pendingCount--
		if err != nil {
			return
		}
		syncDuration := time.Duration(reply.GetSurveyResult().GetSyncMicroseconds()) * time.Microsecond
		if s.overlay.GetHealth(peer.Node()).Impairment.SyncDelay > 0 {
			syncDuration = 0
		}
		w.syncDurations, w.answeredAt = [2]time.Duration{syncDuration, w.syncDurations[0]}, s.env.Clock.Now()
	})
	peer.Probe()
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
		w.maxRTT = max(w.maxRTT, rtt)
	}
}

// computeUplinkDelay returns the delay that the round trips of the present round have in common, if that exceeds
// margin and the usual jitter. isConclusive is false if too few witnesses have answered.
func (s *witnessSet) computeUplinkDelay(getUsualRTT func(*overlay.Site) time.Duration, margin time.Duration) (delay time.Duration, isConclusive bool) {
	delay, lateCount := math.MaxInt64, 0
	for _, w := range s.witnesses {
		if w.maxRTT == 0 {
			continue
		}
		usualRTT := getUsualRTT(w.site)
		if !overlay.IsLate(w.maxRTT-margin, usualRTT) {
			return 0, true
		}
		delay, lateCount = min(delay, w.maxRTT-usualRTT), lateCount+1
	}
	if lateCount < minWitnessCount {
		return 0, false
	}
	return delay, true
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
