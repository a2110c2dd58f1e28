// Package nearest decides which sites a client measures to find its nearest one. It does no I/O.
//
// Each known site is a hypothesis: the client is beside that site, behind an access link of unknown
// delay. The measured RTTs give each hypothesis a probability, and the next probe goes to the site that
// most lowers the expected distance to the nearest probed site. So the first probes spread over the
// world, and later ones converge.
//
// sdk/typescript/src/discovery has the same rule, and testdata/searches.json holds both to it.
package nearest

import (
	"math"
	"slices"

	"github.com/bivane/fabric/client/protocol"
)

const (
	// MaxProbeCount bounds the connections that one search opens.
	MaxProbeCount = 11
	// MarginMs is the least gain for which a client changes its site.
	MarginMs = 2
	// Fewer concurrent probes are each better informed, but a client whose first site is distant has less time left.
	nearConcurrency, distantConcurrency = 3, 5
	distantRTTMs                        = 200
	// minGain is the fall in the expected cost for which a probe is worth its connection.
	minGain = 0.1
	// defaultHandshakeRoundTrips are those of TCP, TLS 1.3 and the WebSocket upgrade.
	defaultHandshakeRoundTrips = 3.0
	// handshakeErrorMs is by how much a DNS lookup or a busy CPU may raise the RTT that a handshake suggests.
	handshakeErrorMs = 10.0
	// A handshake is overdue when it suggests overdueFactor times the least RTT, plus overdueSlackMs.
	overdueFactor, overdueSlackMs = 1.5, 100
)

type phase uint8

const (
	unprobed phase = iota
	dialing
	// overdue is dialing for so long that the site is distant or silent.
	overdue
	// connected has an RTT that is estimated from the handshake, and measured one from pings.
	connected
	measured
	failed
)

type site struct {
	*protocol.Site
	index int
	// distancesMs holds the RTT to each site, by its index.
	distancesMs             []float32
	phase                   phase
	dialedAtMs, handshakeMs float64
	// rttMs is the client's RTT to the site, or a lower bound of it until the site is connected.
	rttMs float64
}

// Search is the state of one search. Its times count from its start.
type Search struct {
	sites       []*site
	byName      map[string]*site
	probeCount  int
	concurrency int
}

// NewSearch starts from the connection that has received hello after a handshake of handshakeMs.
func NewSearch(siteMap []*protocol.Site, hello *protocol.Hello, handshakeMs float64) *Search {
	s := &Search{byName: map[string]*site{}, concurrency: nearConcurrency}
	if handshakeMs > defaultHandshakeRoundTrips*distantRTTMs {
		s.concurrency = distantConcurrency
	}
	for _, listed := range slices.Concat(siteMap, hello.Sites, []*protocol.Site{{Name: hello.Site}}) {
		s.ensureSite(listed)
	}
	s.RecordHello(hello.Site, hello.Sites, handshakeMs)
	return s
}

func (s *Search) ensureSite(listed *protocol.Site) *site {
	if s.byName[listed.Name] == nil {
		added := &site{Site: listed, index: len(s.sites), distancesMs: make([]float32, len(s.sites)+1)}
		for index, other := range s.sites {
			added.distancesMs[index] = float32(predictRTTMs(listed.Coordinate, other.Coordinate))
			other.distancesMs = append(other.distancesMs, added.distancesMs[index])
		}
		s.byName[listed.Name], s.sites = added, append(s.sites, added)
	}
	return s.byName[listed.Name]
}

// RecordHello records that a probe has connected. The site's RTTs to its neighbours replace the predicted ones.
func (s *Search) RecordHello(name string, neighbours []*protocol.Site, nowMs float64) {
	probed := s.byName[name]
	probed.phase, probed.handshakeMs = connected, nowMs-probed.dialedAtMs
	for _, listed := range neighbours {
		neighbour := s.ensureSite(listed)
		probed.distancesMs[neighbour.index], neighbour.distancesMs[probed.index] = float32(listed.RttMs), float32(listed.RttMs)
	}
}

// RecordRTT records the result of the pings to a connected site.
func (s *Search) RecordRTT(name string, rttMs float64) {
	s.byName[name].phase, s.byName[name].rttMs = measured, rttMs
}

// RecordFailure rules out a probed site.
func (s *Search) RecordFailure(name string) { s.byName[name].phase = failed }

// TakeProbes returns the sites to probe now. The search is finished when no site is likely to be nearer
// than the measured ones. The caller calls it after each result, and periodically.
func (s *Search) TakeProbes(nowMs float64) (probes []*protocol.Site, isFinished bool) {
	leastRTTMs := s.estimateRTTs(nowMs)
	if leastRTTMs <= MarginMs && len(s.listSites(connected)) == 0 {
		return nil, true
	}
	belief := newBelief(s.sites, s.listSites(connected, measured), s.listSites(dialing, overdue))
	inFlight := s.listSites(dialing)
	isFinished = belief.selectBest(inFlight) == nil &&
		!slices.ContainsFunc(s.listSites(connected), func(other *site) bool { return other.rttMs <= leastRTTMs+handshakeErrorMs }) &&
		(s.probeCount == MaxProbeCount || belief.selectBest(s.listSites(unprobed)) == nil)
	belief.addProbes(inFlight...)
	for s.probeCount < MaxProbeCount && len(inFlight)+len(probes) < s.concurrency {
		best := belief.selectBest(s.listSites(unprobed))
		if best == nil {
			break
		}
		best.phase, best.dialedAtMs = dialing, nowMs
		s.probeCount++
		belief.addProbes(best)
		probes = append(probes, best.Site)
	}
	return probes, isFinished
}

// HasMissedSite reports whether a site that was not measured is likely to be nearer than those that were.
func (s *Search) HasMissedSite() bool {
	landmarks := s.listSites(connected, measured)
	return !slices.ContainsFunc(landmarks, func(landmark *site) bool { return landmark.rttMs <= MarginMs }) &&
		newBelief(s.sites, landmarks, nil).selectBest(s.listSites(unprobed, overdue, failed)) != nil
}

// estimateRTTs converts the durations of handshakes to RTTs, by their ratio at the measured sites. That
// informs the next probe one round trip before the pings do.
func (s *Search) estimateRTTs(nowMs float64) (leastRTTMs float64) {
	totalHandshakeMs, totalRTTMs := defaultHandshakeRoundTrips, 1.0
	leastRTTMs = math.Inf(1)
	for _, probed := range s.listSites(measured) {
		totalHandshakeMs += probed.handshakeMs
		totalRTTMs += probed.rttMs
		leastRTTMs = min(leastRTTMs, probed.rttMs)
	}
	roundTrips := totalHandshakeMs / totalRTTMs
	for _, probed := range s.listSites(connected) {
		probed.rttMs = probed.handshakeMs / roundTrips
		leastRTTMs = min(leastRTTMs, probed.rttMs)
	}
	for _, probed := range s.listSites(dialing) {
		if probed.rttMs = (nowMs-probed.dialedAtMs)/roundTrips - handshakeErrorMs; probed.rttMs > overdueFactor*leastRTTMs+overdueSlackMs {
			probed.phase = overdue
		}
	}
	return leastRTTMs
}

func (s *Search) listSites(phases ...phase) (sites []*site) {
	for _, known := range s.sites {
		if slices.Contains(phases, known.phase) {
			sites = append(sites, known)
		}
	}
	return sites
}
