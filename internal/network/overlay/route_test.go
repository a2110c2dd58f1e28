package overlay_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

// rejoinDuration is the time in which neighbours redial a site that has returned. Until then, they
// answer for its part of the ring.
const rejoinDuration = 1500 * time.Millisecond

func requireLookupsArrive(t *testing.T, cluster *overlaytest.Cluster, origins []*overlaytest.Node, count int, duration time.Duration) {
	t.Helper()
	results := runLookups(cluster, origins, count, duration)
	require.Len(t, results, count)
	for _, result := range results {
		require.NoError(t, result.err)
		returnedAt := cluster.Sites[result.expectedSite][0].ReturnedAt
		isRejoining := returnedAt > 0 && result.startedAt >= returnedAt && result.startedAt < returnedAt+rejoinDuration
		require.True(t, result.isCorrect || isRejoining && result.isAtNextSite, "node %s is not at the closest live site", result.node)
		require.LessOrEqual(t, result.hopCount, overlay.MaxHopCount)
	}
}

func TestLookupsArriveDuringChurn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 150, 1, withoutCache)
	requireLookupsArrive(t, cluster, scheduleChurn(cluster, 0.05, 20*time.Second), 3000, 40*time.Second)
}

func TestLookupsAvoidSitesThatHaveJustCrashed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 60, 3, overlay.Config{})
	for _, node := range slices.Concat(cluster.Sites[:15]...) {
		node.Crash()
	}
	requireLookupsArrive(t, cluster, cluster.ListLiveNodes(), 500, 0)
}

func TestLookupsAvoidSilentSiteWithManyNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 30, 8, overlay.Config{})
	for _, node := range cluster.Sites[10] {
		node.Pause()
	}
	requireLookupsArrive(t, cluster, cluster.ListLiveNodes(), 1000, 0)
}

func TestLookupEndsAtRangeNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 6, 4, overlay.Config{})
	lookUp := func(position uint64) (node string) {
		origin := cluster.Sites[(cluster.FindClosestSite(position)+1)%6][0]
		startLookup(cluster, origin, position, func(result lookupResult) { node = result.node })
		cluster.RunFor(routeTimeout)
		return node
	}
	for position, index := range map[uint64]int{0: 0, 1<<62 - 1: 0, 1 << 62: 1, 1 << 63: 2, math.MaxUint64: 3} {
		require.Equal(t, cluster.Sites[cluster.FindClosestSite(position)][index].Self.Name, lookUp(position))
	}
	nodes := cluster.Sites[cluster.FindClosestSite(math.MaxUint64)]
	nodes[3].Crash()
	require.Equal(t, nodes[0].Self.Name, lookUp(math.MaxUint64))
}

func TestFindSuccessorsReturnsLiveSitesInRingOrder(t *testing.T) {
	t.Parallel()
	for _, siteCount := range []int{3, 6, 90} {
		cluster := startCluster(t, siteCount, 1, withoutCache)
		cluster.Sites[1][0].Crash()
		require.NoError(t, cluster.WaitUntil(5*time.Second, cluster.CheckRing))
		origin, ring := cluster.Sites[0][0], cluster.ListRing()
		finishedCount := 0
		for rank, siteIndex := range ring {
			for _, position := range []uint64{cluster.RingID(siteIndex), cluster.RingID(ring[(rank+len(ring)-1)%len(ring)]) + 1} {
				origin.Do(func() {
					origin.FindSuccessors(position, func(sites []*overlay.Site, err error) {
						require.NoError(t, err)
						domains := map[string]bool{}
						for offset, site := range sites {
							require.Equal(t, cluster.RingID(ring[(rank+offset)%len(ring)]), site.RingID())
							domains[site.FailureDomain()] = true
						}
						require.True(t, len(domains) >= 5 || len(sites) == len(ring))
						finishedCount++
					})
				})
			}
		}
		cluster.RunFor(10 * time.Second)
		require.Equal(t, 2*len(ring), finishedCount)
	}
}

func TestCrawlSitesFindsEverySite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 150, 1, withoutCache)
	origin := cluster.Sites[50][0]
	require.True(t, cluster.RunUntil(10*time.Second, func() bool { return len(origin.KnownSites()) < 100 }), "the origin evicts what its search has found")
	cluster.Sites[100][0].Crash()
	cluster.Sites[120][0].Pause()
	var expected, actual, unreachable []string
	for _, siteIndex := range cluster.ListRing() {
		expected = append(expected, cluster.Map.Sites[siteIndex].Name)
	}
	origin.Do(func() {
		origin.CrawlSites(func(reached, others []*overlay.Site) {
			actual, unreachable = overlaytest.ListNames(reached), overlaytest.ListNames(others)
		})
	})
	cluster.RunFor(6 * time.Second)
	require.Equal(t, expected, actual)
	require.ElementsMatch(t, []string{cluster.Map.Sites[100].Name, cluster.Map.Sites[120].Name}, unreachable)
}

func TestResolveSite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 100, 1, withoutCache)
	origin := cluster.Sites[50][0]
	resolvedCount := 0
	var missingError error
	origin.Do(func() {
		for _, expected := range cluster.Map.Sites {
			origin.ResolveSite(expected.Name, func(site *overlay.Site, err error) {
				require.NoError(t, err)
				require.Equal(t, expected.FailureDomain, site.FailureDomain())
				resolvedCount++
			})
		}
		origin.ResolveSite("missing", func(_ *overlay.Site, err error) { missingError = err })
	})
	cluster.RunFor(routeTimeout)
	require.Equal(t, 100, resolvedCount)
	require.ErrorContains(t, missingError, `site "missing" does not exist`)
}

func TestNearbySitesMostlyShareHintHolder(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 100, 1, overlay.Config{})
	cluster.RunFor(5 * time.Second)
	sharedCount := 0
	for _, owner := range cluster.ListLiveNodes() {
		for _, site := range owner.NearestSites()[:8] {
			position := cluster.Random.Uint64()
			holders := overlaytest.ListNames(owner.HintHolders(position))
			asked := cluster.Sites[cluster.Map.FindSite(site.Name())][0].HintHolders(position)
			if slices.ContainsFunc(asked, func(site *overlay.Site) bool { return slices.Contains(holders, site.Name()) }) {
				sharedCount++
			}
		}
	}
	require.Greater(t, float64(sharedCount)/800, 0.97)
}
