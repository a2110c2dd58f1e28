package nearest_test

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/internal/nearest"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

const vectorsPath = "testdata/searches.json"

var (
	updateFlag    = flag.Bool("update", false, "write "+vectorsPath)
	seedFlag      = flag.Uint64("seed", 1, "seed of the overlay and the users")
	spreadFlag    = flag.Float64("spread-km", 50, "greatest distance of a user from a site; 0 with -rtt-file")
	noiseFlag     = flag.Float64("noise-ms", 15, "greatest extra duration of a handshake")
	sitesFileFlag = flag.String("sites-file", "", "benchmark map; default: the built-in map")
	rttFileFlag   = flag.String("rtt-file", "", "benchmark RTT matrix; default: the distance model")
)

type vectors struct {
	Sites    []vectorSite `json:"sites"`
	Searches []trace      `json:"searches"`
}

type vectorSite struct {
	Name            string               `json:"name"`
	Coordinate      *protocol.Coordinate `json:"coordinate"`
	NeighbourRTTsMs map[string]float64   `json:"neighbourRttsMs"`
}

func writeVectors(t *testing.T) {
	sites, err := geography.LoadBuiltIn().Sample(geography.SampleOptions{EdgeSites: 50})
	require.NoError(t, err)
	w, random := simulateWorld(sites, time.Minute), rand.New(rand.NewPCG(*seedFlag, 0))
	var written vectors
	for _, site := range w.siteMaps[0] {
		index, rttsMs := w.FindSite(site.Name), map[string]float64{}
		for _, neighbour := range w.neighbours[index] {
			rttsMs[neighbour.Name] = neighbour.RttMs
		}
		w.siteMaps[index], written.Sites = w.siteMaps[0], append(written.Sites, vectorSite{site.Name, site.Coordinate, rttsMs})
	}
	for index := range 24 {
		written.Searches = append(written.Searches, w.simulateSearch(random, []string{"", "", "silence", "failure"}[index%4]))
	}
	encoded, err := json.Marshal(written)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(vectorsPath, append(encoded, '\n'), 0o644))
}

func TestSearchesMatchVectors(t *testing.T) {
	if *updateFlag {
		writeVectors(t)
	}
	encoded, err := os.ReadFile(vectorsPath)
	require.NoError(t, err)
	var expected vectors
	require.NoError(t, json.Unmarshal(encoded, &expected))
	var siteMap []*protocol.Site
	neighbours := map[string][]*protocol.Site{}
	for _, site := range expected.Sites {
		siteMap = append(siteMap, &protocol.Site{Name: site.Name, Coordinate: site.Coordinate})
		for name, rttMs := range site.NeighbourRTTsMs {
			neighbours[site.Name] = append(neighbours[site.Name], &protocol.Site{Name: name, RttMs: rttMs})
		}
	}
	require.NotEmpty(t, expected.Searches)
	for _, recorded := range expected.Searches {
		search := nearest.NewSearch(siteMap, &protocol.Hello{Site: recorded.Seed, Sites: neighbours[recorded.Seed]}, recorded.HandshakeMs)
		for _, next := range recorded.Steps {
			require.Equal(t, next, applyStep(search, next, neighbours[next.Site]))
		}
		require.Equal(t, recorded.HasMissedSite, search.HasMissedSite())
	}
}

// rateSearches returns the percentages of count searches with each outcome, and their mean probe count.
func rateSearches(t testing.TB, w *world, count int, fault string) map[string]float64 {
	random, rates := rand.New(rand.NewPCG(*seedFlag, 0)), map[string]float64{}
	for range count {
		result := w.simulateSearch(random, fault)
		require.LessOrEqual(t, result.probeCount, nearest.MaxProbeCount)
		rates["probes"] += float64(result.probeCount) / float64(count)
		for name, holds := range map[string]bool{
			"%-within-3ms": result.excessMs <= 3, "%-within-3ms-in-2s": result.excessMs <= 3 && result.durationMs <= 2000,
			"%-repeated": result.HasMissedSite, "%-wrong-and-final": result.excessMs > 3 && !result.HasMissedSite,
		} {
			if holds {
				rates[name] += 100 / float64(count)
			}
		}
	}
	return rates
}

func TestSearchFindsNearestSiteWithCoordinatesOfOverlay(t *testing.T) {
	w := simulateWorld(geography.LoadBuiltIn(), 15*time.Second)
	for _, siteMap := range w.siteMaps {
		require.Len(t, siteMap, len(w.Sites))
	}
	require.Greater(t, rateSearches(t, w, 500, "")["%-within-3ms-in-2s"], 98.0)
	rates := rateSearches(t, w, 200, "silence")
	require.Greater(t, rates["%-within-3ms"], 95.0)
	require.Greater(t, rates["%-repeated"], 80.0)
}

// BenchmarkSearches reports the outcomes of 3,000 searches in simulated time.
func BenchmarkSearches(b *testing.B) {
	sites, err := geography.Load(*sitesFileFlag, *rttFileFlag)
	require.NoError(b, err)
	w := simulateWorld(sites, time.Minute)
	for b.Loop() {
		for name, rate := range rateSearches(b, w, 3000, "") {
			b.ReportMetric(rate, name)
		}
	}
}
