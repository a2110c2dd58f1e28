package membership_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

var (
	sitesFlag = flag.Int("sites", 300, "benchmark site count")
	nodesFlag = flag.Int("nodes-per-site", 8, "benchmark node count of each site")
	seedFlag  = flag.Uint64("seed", 1, "seed of the simulated network")
)

// floodTail is the time after a phase whose traffic still counts toward it.
const floodTail = 6 * time.Second

// traffic counts the bytes that all nodes send.
type traffic struct{ stateBytes, seedStateBytes, totalBytes int }

func measureStateBytes(frame *wire.Frame) int {
	return (&wire.Frame{ClusterUpdate: frame.ClusterUpdate, LazyUpdate: frame.LazyUpdate}).SizeVT()
}

// BenchmarkClusterState measures, in simulated time, a first start, a power cycle of every node, and dials
// between strangers while 1,000 nodes an hour restart.
func BenchmarkClusterState(b *testing.B) {
	for b.Loop() {
		sites, err := geography.LoadBuiltIn().Sample(geography.SampleOptions{EdgeSites: *sitesFlag, Seed: 1})
		require.NoError(b, err)
		cluster := overlaytest.NewCluster(sites, *seedFlag, overlay.Config{})
		var sent traffic
		cluster.OnSend = func(from, _ *world.Node, frame *wire.Frame) bool {
			sent.stateBytes += measureStateBytes(frame)
			sent.totalBytes += frame.SizeVT()
			if from.Index == 0 {
				sent.seedStateBytes += measureStateBytes(frame)
			}
			return true
		}
		measurePhase := func(name string, run func()) {
			sent = traffic{}
			startedAt := cluster.Now()
			run()
			b.ReportMetric((cluster.Now() - startedAt).Seconds(), name+"/s")
			cluster.RunFor(floodTail)
			b.ReportMetric(float64(sent.stateBytes/len(cluster.Nodes()))/1000, name+"/state-KB/node")
			b.ReportMetric(float64(sent.seedStateBytes)/1000, name+"/state-KB/seed")
			b.ReportMetric(float64(sent.totalBytes/len(cluster.Nodes()))/1000, name+"/total-KB/node")
		}
		measurePhase("first-start", func() {
			cluster.StartSites(0, *sitesFlag, *nodesFlag)
			require.NoError(b, cluster.WaitUntil(time.Minute, cluster.CheckConverged))
		})
		first := cluster.Sites[0][0]
		first.Do(func() {
			first.Membership.SetClusterID(clusterID)
			for index := range location.ShardCount {
				first.Links.LazyState().MergeEntries(&wire.ClusterEntry{Key: fmt.Sprint("shard/", index), Version: 100_000})
			}
		})
		cluster.RunFor(5 * time.Second)
		measurePhase("power-cycle", func() {
			restartNodes(cluster.ListLiveNodes()...)
			require.NoError(b, cluster.WaitUntil(time.Minute, cluster.CheckConverged))
		})
		measurePhase("churn", func() { measureDials(b, cluster) })
	}
}

func measureDials(b *testing.B, cluster *overlaytest.Cluster) {
	const dialCount, dialsPerRestart = 2000, 400
	nodes := cluster.ListLiveNodes()
	cluster.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	restarting, stable := nodes[:dialCount/dialsPerRestart], nodes[dialCount/dialsPerRestart:]
	pairBytes := map[[2]*world.Node]int{}
	cluster.OnReceive = func(from, to *world.Node, frame *wire.Frame) {
		pairBytes[[2]*world.Node{from, to}] += measureStateBytes(frame)
	}
	request := &wire.Message{Body: &wire.Message_Routed{Routed: &wire.Routed{Final: true, Payload: &wire.Message{}}}}
	var roundTrips, stateBytes []float64
	for index := range dialCount {
		if index%dialsPerRestart == 0 {
			restartNodes(restarting[index/dialsPerRestart])
		}
		from, to := stable[cluster.Random.IntN(len(stable))], stable[cluster.Random.IntN(len(stable))]
		startedAt := cluster.Now()
		if peer := from.Links.GetPeer(to.Self); peer.BootID() == 0 && !peer.IsSuspected() {
			from.Do(func() {
				peer.Call(request, time.Minute, func(_ *wire.Message, err error) {
					require.NoError(b, err)
					roundTrips = append(roundTrips, float64(cluster.Now()-startedAt)/float64(cluster.Map.RTT(from.SiteIndex, to.SiteIndex)))
					stateBytes = append(stateBytes, float64(pairBytes[[2]*world.Node{from.Node, to.Node}]+pairBytes[[2]*world.Node{to.Node, from.Node}]))
				})
			})
		}
		cluster.RunFor(time.Hour / 1000 / dialsPerRestart)
	}
	for name, values := range map[string][]float64{"dial/rtts": roundTrips, "dial/state-B": stateBytes} {
		slices.Sort(values)
		for _, percent := range []int{50, 99, 100} {
			b.ReportMetric(values[(len(values)-1)*percent/100], fmt.Sprintf("%s-p%d", name, percent))
		}
	}
}
