package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

const routeTimeout = 5 * time.Second

var withoutCache = overlay.Config{SiteCacheSize: -1}

func sampleMap(t testing.TB, sites *geography.Map, siteCount int) *geography.Map {
	if siteCount == len(sites.Sites) {
		return sites
	}
	sample, err := sites.Sample(geography.SampleOptions{EdgeSites: siteCount, Seed: 1})
	require.NoError(t, err)
	return sample
}

func newCluster(t testing.TB, siteCount int, config overlay.Config) *overlaytest.Cluster {
	return overlaytest.NewCluster(sampleMap(t, geography.LoadBuiltIn(), siteCount), *seedFlag, config)
}

func startCluster(t testing.TB, siteCount, nodeCount int, config overlay.Config) *overlaytest.Cluster {
	cluster := newCluster(t, siteCount, config)
	cluster.StartSites(0, siteCount, nodeCount)
	require.NoError(t, cluster.WaitUntil(10*time.Second, cluster.CheckConverged))
	return cluster
}

type lookupResult struct {
	err error
	// node answered the lookup. isCorrect means that its site was the closest live one at the start
	// or at the end of the lookup.
	node         string
	isCorrect    bool
	hopCount     int
	startedAt    time.Duration
	expectedSite int
	// isAtNextSite means that its site was the closest live one apart from expectedSite.
	isAtNextSite bool
	// stretch is the latency divided by the direct RTT to the closest site.
	stretch float64
}

func startLookup(cluster *overlaytest.Cluster, origin *overlaytest.Node, position uint64, done func(lookupResult)) {
	startedAt, expectedSite := cluster.Now(), cluster.FindClosestSite(position)
	origin.Do(func() {
		origin.Route(position, &wire.Message{}, routeTimeout, func(reply *wire.Message, hopCount int, err error) {
			result := lookupResult{
				err: err, node: reply.GetKey(), hopCount: hopCount, stretch: 1, startedAt: startedAt, expectedSite: expectedSite,
			}
			hasAnswered := func(node *overlaytest.Node) bool { return node.Self.Name == result.node }
			result.isCorrect = slices.ContainsFunc(cluster.Sites[expectedSite], hasAnswered) ||
				slices.ContainsFunc(cluster.Sites[cluster.FindClosestSite(position)], hasAnswered)
			result.isAtNextSite = !result.isCorrect &&
				slices.ContainsFunc(cluster.Sites[cluster.FindClosestSite(position, expectedSite)], hasAnswered)
			if expectedSite != origin.SiteIndex {
				result.stretch = float64(cluster.Now()-startedAt) / float64(cluster.Map.RTT(origin.SiteIndex, expectedSite))
			}
			done(result)
		})
	})
}

// runLookups starts count lookups of random positions, spread evenly over duration, at random origins.
func runLookups(cluster *overlaytest.Cluster, origins []*overlaytest.Node, count int, duration time.Duration) []lookupResult {
	var results []lookupResult
	for range count {
		startLookup(cluster, origins[cluster.Random.IntN(len(origins))], cluster.Random.Uint64(), func(result lookupResult) {
			results = append(results, result)
		})
		cluster.RunFor(duration / time.Duration(count))
	}
	cluster.RunUntil(2*routeTimeout, func() bool { return len(results) == count })
	return results
}

func computeQuantile(values []float64, quantile float64) float64 {
	return slices.Sorted(slices.Values(values))[int(quantile*float64(len(values)-1))]
}
