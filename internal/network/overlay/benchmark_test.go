package overlay_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

var (
	seedFlag      = flag.Uint64("seed", 1, "seed of the simulated network")
	sitesFileFlag = flag.String("sites-file", "", "benchmark map; default: the built-in map")
	rttFileFlag   = flag.String("rtt-file", "", "benchmark RTT matrix; default: the distance model")
	sitesFlag     = flag.Int("sites", 303, "benchmark site count")
	nodesFlag     = flag.Int("nodes-per-site", 1, "benchmark node count of each site")
	alphaFlag     = flag.Float64("alpha", 0, "benchmark Config.Alpha")
	cacheFlag     = flag.Int("site-cache", -1, "benchmark Config.SiteCacheSize")
	periodFlag    = flag.Duration("upkeep-period", 0, "benchmark Config.UpkeepPeriod")
	startOverFlag = flag.Duration("start-over", 0, "time over which the benchmark starts nodes in random order; default: all at once")
	churnFlag     = flag.Float64("churn", 0.05, "fraction of the sites that crash or pause in the benchmark's last phase")
	warmupFlag    = flag.Duration("warmup", time.Minute, "time between the last join and the first phase of BenchmarkLookups")
	lookupsFlag   = flag.Int("lookups", 20000, "lookups in each phase of BenchmarkLookups")
	phaseFlag     = flag.Duration("phase", time.Minute, "duration of each phase of BenchmarkLookups")
)

// startBenchmarkCluster waits for convergence. The benchmarks' figures are in simulated time.
func startBenchmarkCluster(b *testing.B) *overlaytest.Cluster {
	sites, err := geography.Load(*sitesFileFlag, *rttFileFlag)
	require.NoError(b, err)
	config := overlay.Config{Alpha: *alphaFlag, SiteCacheSize: *cacheFlag, UpkeepPeriod: *periodFlag}
	cluster := overlaytest.NewCluster(sampleMap(b, sites, *sitesFlag), *seedFlag, config)
	if nodeCount := *sitesFlag * *nodesFlag; *startOverFlag > 0 {
		for _, index := range cluster.Random.Perm(nodeCount) {
			cluster.StartNode(index % *sitesFlag)
			cluster.RunFor(*startOverFlag / time.Duration(nodeCount))
		}
	} else {
		cluster.StartSites(0, *sitesFlag, *nodesFlag)
	}
	require.NoError(b, cluster.WaitUntil(time.Minute, cluster.CheckRing))
	b.ReportMetric(cluster.Now().Seconds(), "start/ring-s")
	require.NoError(b, cluster.WaitUntil(time.Minute, cluster.CheckConverged))
	b.ReportMetric(cluster.Now().Seconds(), "start/joined-s")
	return cluster
}

func BenchmarkConvergence(b *testing.B) {
	for b.Loop() {
		cluster := startBenchmarkCluster(b)
		reportAccuracy(b, cluster, "start")
		cluster.RunFor(20*time.Second - cluster.Now())
		reportAccuracy(b, cluster, "20s")
	}
}

// BenchmarkLookups has three phases: idling, lookups, and lookups with churn.
func BenchmarkLookups(b *testing.B) {
	for b.Loop() {
		cluster := startBenchmarkCluster(b)
		cluster.RunFor(*warmupFlag)
		b.ReportMetric(measureMaintenanceRate(cluster, *phaseFlag), "idle/node-B/s")
		reportAccuracy(b, cluster, "idle")
		reportLookups(b, cluster, "stable", cluster.ListLiveNodes())
		reportLookups(b, cluster, "churn", scheduleChurn(cluster, *churnFlag, *phaseFlag))
	}
}

// scheduleChurn crashes or pauses a fraction of the sites for 20 s each, at random times within
// duration. It returns the nodes of the other sites.
func scheduleChurn(cluster *overlaytest.Cluster, fraction float64, duration time.Duration) (unaffected []*overlaytest.Node) {
	for rank, siteIndex := range cluster.Random.Perm(len(cluster.Sites)) {
		if float64(rank) >= fraction*float64(len(cluster.Sites)) {
			unaffected = append(unaffected, cluster.Sites[siteIndex]...)
			continue
		}
		delay := cluster.DrawDuration(0, duration)
		for _, node := range cluster.Sites[siteIndex] {
			stop, start := node.Crash, node.Start
			if rank%2 == 0 {
				stop, start = node.Pause, node.Resume
			}
			cluster.AfterFunc(delay, stop)
			cluster.AfterFunc(delay+20*time.Second, func() {
				node.ReturnedAt = cluster.Now()
				start()
			})
		}
	}
	return unaffected
}

func reportQuantiles(b *testing.B, name string, values []float64, percents ...int) {
	for _, percent := range percents {
		b.ReportMetric(computeQuantile(values, float64(percent)/100), fmt.Sprintf("%s-p%d", name, percent))
	}
}

func reportAccuracy(b *testing.B, cluster *overlaytest.Cluster, phase string) {
	var replicaExcess, eighthExcess, tableSizes, connectionCounts []float64
	nodes := cluster.ListLiveNodes()
	for index := 0; index < len(nodes); index += 1 + len(nodes)/500 {
		replica, eighth := cluster.MeasureNearestExcess(nodes[index])
		replicaExcess = append(replicaExcess, 1000*replica.Seconds())
		eighthExcess = append(eighthExcess, 1000*eighth.Seconds())
		tableSizes = append(tableSizes, float64(nodes[index].Statistics().TableSiteCount))
		connectionCounts = append(connectionCounts, float64(nodes[index].ConnectionCount()))
	}
	reportQuantiles(b, phase+"/replica-excess-ms", replicaExcess, 90, 99, 100)
	reportQuantiles(b, phase+"/eighth-excess-ms", eighthExcess, 90)
	reportQuantiles(b, phase+"/table-sites", tableSizes, 50)
	reportQuantiles(b, phase+"/connections", connectionCounts, 50)
	relativeErrors, absoluteErrors := cluster.SampleCoordinateErrors(5000)
	reportQuantiles(b, phase+"/coordinate-error", relativeErrors, 50, 90)
	reportQuantiles(b, phase+"/coordinate-error-ms", absoluteErrors, 50, 90)
}

// measureMaintenanceRate returns the inter-site maintenance bytes that a node sends per second.
func measureMaintenanceRate(cluster *overlaytest.Cluster, duration time.Duration) float64 {
	sumBytes := func() (total float64) {
		for _, node := range cluster.ListLiveNodes() {
			total += float64(node.Links.Statistics().MaintenanceBytes)
		}
		return total
	}
	initialBytes := sumBytes()
	cluster.RunFor(duration)
	return (sumBytes() - initialBytes) / duration.Seconds() / float64(len(cluster.Nodes()))
}

func reportLookups(b *testing.B, cluster *overlaytest.Cluster, phase string, origins []*overlaytest.Node) {
	lookupCount := *lookupsFlag
	var hopCounts, stretches []float64
	misroutedCount := 0
	// A site that has just returned is bypassed until its neighbours have redialled it.
	var longestBypass time.Duration
	for _, result := range runLookups(cluster, origins, lookupCount, *phaseFlag) {
		if result.err == nil {
			hopCounts = append(hopCounts, float64(result.hopCount))
			stretches = append(stretches, result.stretch)
			if !result.isCorrect {
				misroutedCount++
				longestBypass = max(longestBypass, result.startedAt-cluster.Sites[result.expectedSite][0].ReturnedAt)
			}
		}
	}
	b.ReportMetric(float64(lookupCount-len(hopCounts)), phase+"/failed")
	b.ReportMetric(float64(misroutedCount), phase+"/misrouted")
	b.ReportMetric(longestBypass.Seconds(), phase+"/misrouted-after-return-s")
	reportQuantiles(b, phase+"/hops", hopCounts, 50, 99, 100)
	reportQuantiles(b, phase+"/stretch", stretches, 50, 90)
}
