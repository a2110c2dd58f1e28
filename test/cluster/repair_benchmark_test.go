package cluster_test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/node/admin"
)

var processorCount = flag.Int("processors", 1, "GOMAXPROCS of each node of BenchmarkStoredRepair")

// settleDuration without a completed move ends a phase of BenchmarkStoredRepair.
const settleDuration = 4 * time.Second

// BenchmarkStoredRepair measures `bivane status`, the repair of a node that has a replica of every closed document, and the return of
// those documents after its restart. The cluster has six nodes. The CPU time is that of all nodes, for one document.
func BenchmarkStoredRepair(b *testing.B) {
	cluster, typist := startRepairCluster(b)
	nodes := cluster.Nodes()
	b.Run("status", func(b *testing.B) { measureStatus(b, cluster, typist) })

	lostCount := sumStatistics(b, nodes[:1]).StoredReplicas
	require.NoError(b, nodes[0].Kill())
	time.Sleep(20 * time.Second) // The home shards are open, and are repaired first.
	b.Run("repair", func(b *testing.B) {
		b.ReportMetric(float64(lostCount), "lost-replicas")
		measureMoves(b, nodes[1:], typist, func() int { return int(sumStatistics(b, nodes[1:]).Repairs) })
	})
	b.Run("return", func(b *testing.B) {
		require.NoError(b, nodes[0].Start())
		require.NoError(b, nodes[0].WaitReady(b.Context()))
		time.Sleep(28 * time.Second) // A site is stable after 30 s.
		measureMoves(b, nodes, typist, func() int { return sumStatistics(b, nodes[:1]).StoredReplicas })
	})
}

// BenchmarkEmptiedRepair measures the repair of a node that has a replica of every closed document, and restarts with an empty disk.
func BenchmarkEmptiedRepair(b *testing.B) {
	cluster, typist := startRepairCluster(b)
	nodes := cluster.Nodes()
	b.ReportMetric(float64(sumStatistics(b, nodes[:1]).StoredReplicas), "lost-replicas")
	require.NoError(b, nodes[0].Kill())
	require.NoError(b, nodes[0].WipeDisk())
	require.NoError(b, nodes[0].Start())
	require.NoError(b, nodes[0].WaitReady(b.Context()))
	measureMoves(b, nodes, typist, func() int { return int(sumStatistics(b, nodes[1:]).Repairs) })
}

// startRepairCluster returns six nodes with closed documents, and a session whose latency it has reported.
func startRepairCluster(b *testing.B) (*launcher.Cluster, *client.Session) {
	world := geography.LoadBuiltIn()
	var siteIndexes []int
	for _, name := range []string{"frankfurt", "amsterdam", "paris", "zurich", "prague", "milan"} {
		siteIndexes = append(siteIndexes, world.FindSite(name))
	}
	cluster := launchertest.Start(b, launcher.Config{Map: world.SelectSites(siteIndexes), Processors: *processorCount, EmulateDisk: true, BasePort: *lifecycleBasePort})
	nodes := cluster.Nodes()
	// The first node is the most central one. It owns a third of the documents, and is a follower of the others.
	storeDocuments(b, nodes[:3])
	for sumStatistics(b, nodes).LoadedReplicas > location.ShardVoterCount*location.ShardCount {
		time.Sleep(time.Second)
	}
	typist := openTypist(b, nodes[5])
	reportLatencies(b, "idle", typeUntil(b, typist, time.After(settleDuration)))
	return cluster, typist
}

func storeDocuments(b *testing.B, nodes []*launcher.Node) {
	var writers errgroup.Group
	for nodeIndex, node := range nodes {
		writers.Go(func() error {
			writer, err := client.New(client.Config{Sites: []client.Site{{Name: node.Site, URLs: []string{node.ClientURL}}}})
			if err != nil {
				return err
			}
			defer writer.Close()
			var group errgroup.Group
			group.SetLimit(512)
			for index := nodeIndex; index < *storedDocumentCount; index += len(nodes) {
				group.Go(func() error {
					session, err := writer.Open(fmt.Sprint("stored-", index), client.SessionOptions{})
					if err != nil {
						return err
					}
					defer session.Close()
					data := make([]byte, 100+index%901)
					rand.Read(data)
					_, err = session.Append(b.Context(), data)
					return err
				})
			}
			return group.Wait()
		})
	}
	require.NoError(b, writers.Wait())
}

func openTypist(b *testing.B, node *launcher.Node) *client.Session {
	connection, err := client.New(client.Config{Sites: []client.Site{{Name: node.Site, URLs: []string{node.ClientURL}}}})
	require.NoError(b, err)
	b.Cleanup(connection.Close)
	session, err := connection.Open("typed", client.SessionOptions{})
	require.NoError(b, err)
	return session
}

// typeUntil appends an edit 20 ms after each ack until stop is ready, and returns the ack latencies.
func typeUntil[T any](b *testing.B, typist *client.Session, stop <-chan T) (latencies []time.Duration) {
	for {
		sentAt := time.Now()
		if _, err := typist.Append(b.Context(), []byte("edit")); err != nil {
			b.Errorf("append an edit: %v", err)
		}
		latencies = append(latencies, time.Since(sentAt))
		select {
		case <-stop:
			return latencies
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	lastIndex := len(latencies) - 1
	b.Logf("%s: ack p50 %v, p90 %v, p99 %v", name, latencies[lastIndex/2], latencies[lastIndex*9/10], latencies[lastIndex*99/100])
}

// startProfiles saves the profiles of nodes until stop is called, if the flag asks for them.
func startProfiles(b *testing.B, nodes []*launcher.Node) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var profiles sync.WaitGroup
	for _, node := range nodes {
		if *profileDirectory != "" {
			profiles.Go(func() { saveProfiles(ctx, node, path.Base(b.Name())) })
		}
	}
	return func() {
		cancel()
		profiles.Wait()
	}
}

// measureStatus runs `bivane status` without a pause. Each run makes every node sweep its replicas.
func measureStatus(b *testing.B, cluster *launcher.Cluster, typist *client.Session) {
	defer startProfiles(b, cluster.Nodes())()
	stop, latencies := make(chan struct{}), make(chan []time.Duration)
	go func() { latencies <- typeUntil(b, typist, stop) }()
	runCount, startedAt := 0, time.Now()
	for ; time.Since(startedAt) < 2*settleDuration; runCount++ {
		_, err := cluster.RunCommand(b.Context(), "status")
		require.NoError(b, err)
	}
	close(stop)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(startedAt).Seconds()/float64(runCount), "s")
	reportLatencies(b, b.Name(), <-latencies)
}

// measureMoves reports the cost of the moves that countMoves counts, from the first until there is none for settleDuration.
func measureMoves(b *testing.B, nodes []*launcher.Node, typist *client.Session, countMoves func() int) {
	const pollInterval, startThreshold = 200 * time.Millisecond, 20
	sumCPU := func() (sum time.Duration) {
		for _, node := range nodes {
			sum += node.GetUsage().CPUTime
		}
		return sum
	}
	firstCount, firstCPU, startedAt := countMoves(), sumCPU(), time.Now()
	for deadline := startedAt.Add(2 * time.Minute); ; time.Sleep(pollInterval) {
		require.True(b, time.Now().Before(deadline), "no move has started")
		count := countMoves()
		if count > firstCount+startThreshold {
			break
		}
		firstCount, firstCPU, startedAt = count, sumCPU(), time.Now()
	}
	stopProfiles := startProfiles(b, nodes)
	stop, latencies := make(chan struct{}), make(chan []time.Duration)
	go func() { latencies <- typeUntil(b, typist, stop) }()
	lastCount, endedAt := firstCount, time.Now()
	for ; time.Since(endedAt) < settleDuration; time.Sleep(pollInterval) {
		if count := countMoves(); count > lastCount {
			lastCount, endedAt = count, time.Now()
		}
	}
	// The replicas close during settleDuration. A second such period gives the cost of everything else.
	busyCPU, busyDuration := sumCPU()-firstCPU, time.Since(startedAt)
	close(stop)
	stopProfiles()
	reportLatencies(b, b.Name(), <-latencies)
	idleStartCPU := sumCPU()
	typeUntil(b, typist, time.After(settleDuration))
	idleShare := float64(sumCPU()-idleStartCPU) / float64(settleDuration)
	moveCount := float64(lastCount - firstCount)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(moveCount, "documents")
	b.ReportMetric(endedAt.Sub(startedAt).Seconds(), "s")
	b.ReportMetric(float64(busyCPU.Microseconds())/moveCount, "gross-cpu-µs/document")
	b.ReportMetric((float64(busyCPU)-idleShare*float64(busyDuration))/1e3/moveCount, "cpu-µs/document")
}

func sumStatistics(b *testing.B, nodes []*launcher.Node) (sum admin.Statistics) {
	for _, node := range nodes {
		statistics, err := node.GetStatistics(b.Context())
		require.NoError(b, err)
		sum.StoredReplicas += statistics.StoredReplicas
		sum.LoadedReplicas += statistics.LoadedReplicas
		sum.Repairs += statistics.Repairs
	}
	return sum
}
