package impairment

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// verdictLifetime is how long an answer that a sibling is healthy counts.
	verdictLifetime = 2 * roundInterval
	// siblingRTTLifetime is how long the RTTs of a sibling replace this node's own.
	siblingRTTLifetime = 3 * comparisonInterval
	// comparisonInterval separates the checks of a node that needs only its siblings' RTTs.
	comparisonInterval = 5 * time.Second
)

// siblingSet asks the other nodes of the site whether they share this node's symptoms.
type siblingSet struct {
	env     *host.Environment
	links   *link.Manager
	overlay *overlay.Overlay
	// pendingCounts holds the unanswered checks of each sibling.
	pendingCounts map[*link.Peer]int
	// Some sibling counts as healthy before healthyUntil.
	healthyUntil time.Duration
	// rtts holds the siblings' lowest RTT to each of their witnesses, by the name of that site.
	rtts             map[string]siblingRTT
	nextComparisonAt time.Duration
	lostLinks        lostLinks
}

type siblingRTT struct{ rtt, expiresAt time.Duration }

// sendChecks has the siblings measure their own health if measuresHealth is set. Otherwise it only renews
// their RTTs, and what they know of the lost links.
func (s *siblingSet) sendChecks(measuresHealth bool) {
	now := s.env.Clock.Now()
	check := &wire.HealthCheck{MeasuresHealth: measuresHealth, LostNodes: s.lostLinks.probePeers()}
	if !measuresHealth && len(check.LostNodes) == 0 && now < s.nextComparisonAt {
		return
	}
	s.nextComparisonAt = now + comparisonInterval
	for _, node := range s.overlay.LocalSite().Nodes() {
		peer := s.links.GetPeer(node.Node)
		if peer.IsSelf() || peer.IsSuspected() || s.pendingCounts[peer] >= maxPendingCheckCount {
			continue
		}
		s.pendingCounts[peer]++
		peer.Call(newCheckMessage(check), checkTimeout, func(reply *wire.Message, _ error) {
			s.pendingCounts[peer]--
			s.recordAnswer(reply.GetSurveyResult())
		})
	}
}

func (s *siblingSet) recordAnswer(answer *wire.SurveyResult) {
	now := s.env.Clock.Now()
	if answer.GetIsHealthy() {
		s.healthyUntil = now + verdictLifetime
	}
	if answer.GetReachesLostNode() {
		s.lostLinks.recordReached(now)
	}
	for _, measured := range answer.GetSites() {
		rtt := time.Duration(measured.Microseconds) * time.Microsecond
		if known := s.rtts[measured.Site]; now >= known.expiresAt || rtt <= known.rtt {
			s.rtts[measured.Site] = siblingRTT{rtt, now + siblingRTTLifetime}
		}
	}
}

func (s *siblingSet) hasHealthySibling() bool { return s.env.Clock.Now() < s.healthyUntil }

// getUsualRTT prefers the RTT of a sibling, because a node that has started with a slow network has never seen another.
func (s *siblingSet) getUsualRTT(site *overlay.Site) time.Duration {
	if known := s.rtts[site.Name()]; s.env.Clock.Now() < known.expiresAt {
		return known.rtt
	}
	return s.overlay.EstimateRTT(s.overlay.LocalSite(), site)
}
