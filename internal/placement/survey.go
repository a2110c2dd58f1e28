package placement

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

// Coordinates shortlist and measurements decide: before a move that depends on the RTT between two
// other sites, the owner asks the entry sites to measure it.
const (
	shortlistLength = 6
	// maxSurveyedEntries is how many entry sites, the heaviest first, measure the shortlist.
	maxSurveyedEntries = 6
	// reportedNeighbourCount of its nearest sites are added by an entry site, for spill-over.
	reportedNeighbourCount = 4
	maxPingCount           = 3
	surveyTimeout          = 2 * time.Second
	measurementCacheSize   = 16384
	measurementLifetime    = 30 * time.Minute
	// unreachableRTT stands in for a failed measurement during failureLifetime.
	unreachableRTT  = 2 * time.Second
	failureLifetime = 10 * time.Second
	// doubtfulLifetime is that of a measurement far above its estimate, which may be from a spike.
	doubtfulLifetime = 15 * time.Second
	// confirmationLifetime is how recent a ping must be for a follower to move to its site.
	confirmationLifetime = 10 * time.Second
)

type sitePair [2]uint64

func makeSitePair(a, b uint64) sitePair { return sitePair{min(a, b), max(a, b)} }

type measurement struct {
	rtt, expiresAt time.Duration
	// surveyorRTT is this node's own RTT to surveyor at the time. If that changes, the surveyor's paths have.
	surveyor    *overlay.Site
	surveyorRTT time.Duration
}

// estimateRTT returns the RTT between two sites, without the delay of an impaired uplink. For an outdated
// measurement it is optimistic, so that a site that may have recovered is shortlisted and measured again.
func (p *Placer) estimateRTT(a, b *overlay.Site) (rtt time.Duration, isMeasured bool) {
	local, estimate := p.overlay.LocalSite(), p.overlay.EstimateRTT(a, b)
	known, isKnown := p.measurements.Get(makeSitePair(a.RingID(), b.RingID()))
	isCurrent := p.env.Clock.Now() < known.expiresAt
	switch {
	case a == b || a == local || b == local:
		if isCurrent && overlay.IsLate(known.rtt, estimate) {
			return known.rtt, true
		}
		return estimate, true
	case isCurrent && !haveDiverged(known.surveyorRTT, p.overlay.EstimateRTT(local, known.surveyor)):
		return known.rtt, true
	case isKnown && !overlay.IsLate(known.rtt, estimate):
		return known.rtt, false
	default:
		return estimate, false
	}
}

func haveDiverged(a, b time.Duration) bool { return overlay.IsLate(max(a, b), min(a, b)) }

// confirmRTTs reports whether the RTTs to the sites of nodes are recent. If not, it measures them for a
// later review: the estimate of an idle link may predate a change of its path.
func (t *tracker) confirmRTTs(nodes []*wire.Node) (areRecent bool) {
	p := t.placer
	areRecent = true
	for _, node := range nodes {
		pair := makeSitePair(p.overlay.LocalSite().RingID(), overlay.ComputeRingID(node.Site))
		if known, _ := p.measurements.Get(pair); p.env.Clock.Now() < known.expiresAt {
			continue
		}
		areRecent = false
		if peer := p.links.GetPeer(node); !p.pingedSites[node.Site] {
			p.pingedSites[node.Site] = true
			p.measureRTT(peer, func(rtt time.Duration, err error) {
				delete(p.pingedSites, node.Site)
				if err == nil {
					p.measurements.Add(pair, measurement{rtt: rtt, expiresAt: p.env.Clock.Now() + confirmationLifetime})
				}
			})
		}
	}
	return areRecent
}

func (p *Placer) isMeasured(entries []weightedSite, site *overlay.Site) bool {
	for _, entry := range entries[:min(len(entries), maxSurveyedEntries)] {
		if _, isMeasured := p.estimateRTT(entry.Site, site); !isMeasured {
			return false
		}
	}
	return true
}

// pendingSurvey is a survey in flight, which all documents that need one of its pairs share.
type pendingSurvey struct {
	waiters []*tracker
}

func (s *pendingSurvey) addWaiter(t *tracker) {
	if len(s.waiters) == 0 || s.waiters[len(s.waiters)-1] != t {
		s.waiters = append(s.waiters, t)
		t.surveyCount++
	}
}

// startSurvey measures the best of candidates, and reviews the document again afterwards. It reports
// whether it has left out a site because that is busy.
func (t *tracker) startSurvey(entries []weightedSite, candidates []candidate) (isPostponed bool) {
	p, position := t.placer, location.Position(t.replica.Key())
	for _, entry := range entries[:min(len(entries), maxSurveyedEntries)] {
		var nodes []*wire.Node
		for _, listed := range candidates[:min(len(candidates), shortlistLength)] {
			if pending := p.surveys[makeSitePair(entry.RingID(), listed.site.RingID())]; pending != nil {
				pending.addWaiter(t)
			} else if _, isMeasured := p.estimateRTT(entry.Site, listed.site); !isMeasured {
				if peer := p.findUsualHost(t.replica.Group(), listed.site); peer != nil {
					nodes = append(nodes, peer.Node())
				}
			}
		}
		switch surveyor := p.overlay.RangePeer(entry.Site, position); {
		case len(nodes) == 0 || surveyor == nil:
		case surveyor.IsBusy():
			isPostponed = true
		default:
			p.sendSurvey(entry.Site, surveyor, nodes).addWaiter(t)
		}
	}
	return isPostponed
}

func (p *Placer) sendSurvey(site *overlay.Site, surveyor *link.Peer, nodes []*wire.Node) *pendingSurvey {
	pending := &pendingSurvey{}
	getPair := func(node *wire.Node) sitePair { return makeSitePair(site.RingID(), overlay.ComputeRingID(node.Site)) }
	for _, node := range nodes {
		p.surveys[getPair(node)] = pending
	}
	surveyor.Call(newSurvey(nodes), 2*surveyTimeout, func(reply *wire.Message, _ error) {
		for _, node := range nodes {
			delete(p.surveys, getPair(node))
		}
		p.storeSurvey(site, nodes, reply.GetSurveyResult())
		for _, t := range pending.waiters {
			t.surveyCount--
			if t.surveyCount == 0 {
				t.scheduleReview(0)
			}
		}
	})
	return pending
}

func newSurvey(nodes []*wire.Node) *wire.Message {
	return &wire.Message{Body: &wire.Message_Survey{Survey: &wire.Survey{Nodes: nodes}}}
}

func (p *Placer) storeSurvey(surveyor *overlay.Site, nodes []*wire.Node, result *wire.SurveyResult) {
	local := p.overlay.LocalSite()
	storeRTT := func(site string, rtt, lifetime time.Duration) {
		if site != local.Name() {
			p.measurements.Add(makeSitePair(surveyor.RingID(), overlay.ComputeRingID(site)),
				measurement{rtt, p.env.Clock.Now() + lifetime, surveyor, p.overlay.EstimateRTT(local, surveyor)})
		}
	}
	for _, node := range nodes {
		storeRTT(node.Site, unreachableRTT, failureLifetime)
	}
	for _, measured := range result.GetSites() {
		rtt, lifetime := time.Duration(measured.Microseconds)*time.Microsecond, measurementLifetime
		// FindSite starts a lookup of an unknown site, which makes it a candidate in a later review.
		if site := p.overlay.FindSite(measured.Site); site != nil &&
			(overlay.IsLate(rtt, p.overlay.EstimateRTT(surveyor, site)) || site.HasImpairedNode() || surveyor.HasImpairedNode()) {
			lifetime = doubtfulLifetime
		}
		storeRTT(measured.Site, rtt, lifetime)
	}
}

// HandleSurvey measures the RTTs that a Survey asks for. One without nodes serves as the ping.
func (p *Placer) HandleSurvey(from *link.Peer, message *wire.Message) {
	nodes, result := message.GetSurvey().Nodes, &wire.SurveyResult{SyncMicroseconds: uint32(p.Impairments.GetSyncDuration().Microseconds())}
	if len(nodes) > 0 {
		nodes = p.addNeighbours(nodes)
	}
	host.RunForEach(nodes, func(node *wire.Node, finish func()) {
		p.measureRTT(p.links.GetPeer(node), func(rtt time.Duration, err error) {
			if err == nil {
				result.Sites = append(result.Sites, &wire.SiteRTT{Site: node.Site, Microseconds: uint32(rtt.Microseconds())})
			}
			finish()
		})
	}, func() {
		from.Reply(message, &wire.Message{Body: &wire.Message_SurveyResult{SurveyResult: result}})
	})
}

// addNeighbours returns nodes and one node of each of the nearest sites that can host.
func (p *Placer) addNeighbours(nodes []*wire.Node) []*wire.Node {
	neighbours := slices.DeleteFunc(slices.Clone(p.overlay.NearestSites()), func(site *overlay.Site) bool { return !site.CanHost(overlay.Constraints{}) })
	for _, site := range neighbours[:min(len(neighbours), reportedNeighbourCount)] {
		if !slices.ContainsFunc(nodes, func(node *wire.Node) bool { return node.Site == site.Name() }) {
			nodes = append(slices.Clip(nodes), p.overlay.CounterpartPeer(site).Node())
		}
	}
	return nodes
}

// measureRTT returns the link's RTT once a ping confirms it. On an idle link it may predate a change of the
// path, so after maxPingCount pings that contradict it, the result is the fastest of those. A ping that
// needed a dial includes handshakes, and is repeated. While an uplink is impaired, the earlier estimate applies.
func (p *Placer) measureRTT(peer *link.Peer, done func(time.Duration, error)) {
	clock, deadline := p.env.Clock, p.env.Clock.Now()+surveyTimeout
	var samples []time.Duration
	var sendPing func(timeout time.Duration)
	sendPing = func(timeout time.Duration) {
		wasConnected, sentAt := peer.IsConnected(), clock.Now()
		peer.Call(newSurvey(nil), timeout, func(_ *wire.Message, err error) {
			samples = append(samples, clock.Now()-sentAt)
			linkRTT, _ := peer.RTT()
			switch site := p.overlay.PeekSite(peer.Node().Site); {
			case err != nil:
				done(0, err)
			case site != nil && p.overlay.HasUplinkDelay(peer.Node()):
				done(p.overlay.EstimateRTT(p.overlay.LocalSite(), site), nil)
			case wasConnected && (peer.IsBusy() || !haveDiverged(clock.Now()-sentAt, linkRTT)):
				done(linkRTT, nil)
			case len(samples) < maxPingCount && clock.Now() < deadline:
				sendPing(surveyTimeout / 2)
			default:
				done(slices.Min(samples), nil)
			}
		})
	}
	sendPing(surveyTimeout)
}
