package nearest_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bivane/fabric/client/internal/nearest"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/discovery"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

// These follow the libraries: the pings of a measurement span pingSpanMs, and TakeProbes runs at least every tickMs.
const pingSpanMs, tickMs = 20, 100

// world holds what the node of each site tells its clients, with the coordinates of a simulated overlay.
type world struct {
	*geography.Map
	siteMaps, neighbours [][]*protocol.Site
	// Users are within spreadKm of a site. With 0 they are at one, and have its RTTs.
	spreadKm float64
	// maxHandshakeNoiseMs bounds what a handshake takes beyond its three round trips.
	maxHandshakeNoiseMs float64
}

func simulateWorld(sites *geography.Map, age time.Duration) *world {
	cluster := overlaytest.NewCluster(sites, *seedFlag, overlay.Config{ClientURL: "http://node"})
	cluster.StartSites(0, len(sites.Sites), 1)
	cluster.RunFor(age)
	w := &world{Map: sites, spreadKm: *spreadFlag, maxHandshakeNoiseMs: *noiseFlag}
	for _, nodes := range cluster.Sites {
		w.siteMaps = append(w.siteMaps, discovery.ListKnownSites(nodes[0].Overlay))
		w.neighbours = append(w.neighbours, discovery.ListNearbySites(nodes[0].Overlay))
	}
	return w
}

// step is one event of a search, and the result of the TakeProbes that follows it.
type step struct {
	TimeMs float64 `json:"timeMs"`
	// Event is "hello", "rtt", "failure" or "tick".
	Event      string   `json:"event"`
	Site       string   `json:"site,omitempty"`
	RTTMs      float64  `json:"rttMs,omitempty"`
	Probes     []string `json:"probes,omitempty"`
	IsFinished bool     `json:"isFinished,omitempty"`
}

type trace struct {
	Seed          string  `json:"seed"`
	HandshakeMs   float64 `json:"handshakeMs"`
	Steps         []step  `json:"steps"`
	HasMissedSite bool    `json:"hasMissedSite"`

	excessMs, durationMs float64
	probeCount           int
}

// applyStep returns input with the results of search.
func applyStep(search *nearest.Search, input step, neighbours []*protocol.Site) step {
	switch input.Event {
	case "hello":
		search.RecordHello(input.Site, neighbours, input.TimeMs)
	case "rtt":
		search.RecordRTT(input.Site, input.RTTMs)
	case "failure":
		search.RecordFailure(input.Site)
	}
	probes, isFinished := search.TakeProbes(input.TimeMs)
	input.Probes, input.IsFinished = nil, isFinished
	for _, site := range probes {
		input.Probes = append(input.Probes, site.Name)
	}
	return input
}

// drawUser returns the RTTs of a random user to every site, with an access RTT of 5 to 80 ms.
func (w *world) drawUser(random *rand.Rand) (rttsMs []float64) {
	centre, accessMs := random.IntN(len(w.Sites)), 5+75*random.Float64()
	point := w.Sites[centre].Displace(w.spreadKm*math.Sqrt(random.Float64()), 2*math.Pi*random.Float64())
	for index, site := range w.Sites {
		rtt := w.RTT(centre, index)
		if w.spreadKm > 0 {
			rtt = geography.PropagationRTT(point, site.Point)
		}
		rttsMs = append(rttsMs, accessMs+1000*rtt.Seconds())
	}
	return rttsMs
}

// simulateSearch starts a random user at a random seed. With a fault, "silence" or "failure", its nearest site has that.
func (w *world) simulateSearch(random *rand.Rand, fault string) trace {
	rttsMs, seed, faultyIndex := w.drawUser(random), random.IntN(len(w.Sites)), -1
	if index := slices.Index(rttsMs, slices.Min(rttsMs)); fault != "" && index != seed {
		faultyIndex, rttsMs[index] = index, math.Inf(1)
	}
	drawHandshakeMs := func(index int) float64 { return math.Round(3*rttsMs[index] + w.maxHandshakeNoiseMs*random.Float64()) }
	drawPings := func(index int, sentAtMs float64) step {
		rttMs := math.Round(10*(rttsMs[index]+random.Float64())) / 10
		return step{TimeMs: math.Round(sentAtMs + rttMs + pingSpanMs), Event: "rtt", Site: w.Sites[index].Name, RTTMs: rttMs}
	}
	result := trace{Seed: w.Sites[seed].Name, HandshakeMs: drawHandshakeMs(seed)}
	search := nearest.NewSearch(w.siteMaps[seed], &protocol.Hello{Site: result.Seed, Sites: w.neighbours[seed]}, result.HandshakeMs)
	chosen := drawPings(seed, 0)
	queue := []step{{Event: "tick"}, chosen}
	chosen.RTTMs -= nearest.MarginMs
	for last := (step{}); !last.IsFinished; {
		slices.SortStableFunc(queue, func(a, b step) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
		if len(queue) == 0 || queue[0].TimeMs > last.TimeMs+tickMs {
			queue = slices.Insert(queue, 0, step{TimeMs: last.TimeMs + tickMs, Event: "tick"})
		}
		last, queue = applyStep(search, queue[0], w.neighbours[max(0, w.FindSite(queue[0].Site))]), queue[1:]
		if last.Event == "rtt" && last.RTTMs < chosen.RTTMs {
			chosen = last
		}
		for _, name := range last.Probes {
			if index := w.FindSite(name); index != faultyIndex {
				helloAtMs := last.TimeMs + drawHandshakeMs(index)
				queue = append(queue, step{TimeMs: helloAtMs, Event: "hello", Site: name}, drawPings(index, helloAtMs))
			} else if fault == "failure" {
				queue = append(queue, step{TimeMs: last.TimeMs + tickMs, Event: fault, Site: name})
			}
		}
		result.Steps, result.durationMs = append(result.Steps, last), result.HandshakeMs+last.TimeMs
		result.probeCount += len(last.Probes)
	}
	result.HasMissedSite, result.excessMs = search.HasMissedSite(), rttsMs[w.FindSite(chosen.Site)]-slices.Min(rttsMs)
	return result
}
