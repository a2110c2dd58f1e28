package endtoend

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

// startBenchmarkCluster starts four European sites whose syncs take 0.5 ms.
func startBenchmarkCluster(b *testing.B) *launcher.Cluster {
	return launchertest.Start(b, launcher.Config{EmulateDisk: true})
}

// reportLatencies reports the median and the maximum of the durations that measure returns.
func reportLatencies(b *testing.B, measure func() time.Duration) {
	var latencies []time.Duration
	for b.Loop() {
		latencies = append(latencies, measure())
	}
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(slices.Max(latencies).Seconds()*1e3, "max-ms")
}

func timeOperation(b *testing.B, name string, operation func(*testing.B)) {
	b.Run(name, func(b *testing.B) {
		reportLatencies(b, func() time.Duration {
			startedAt := time.Now()
			operation(b)
			return time.Since(startedAt)
		})
	})
}

// BenchmarkFailover measures the ack of an edit that is typed as the user's own site, the owner, fails.
func BenchmarkFailover(b *testing.B) {
	for name, injectFault := range siteFaults {
		b.Run(name, func(b *testing.B) {
			reportLatencies(b, func() time.Duration {
				cluster := startBenchmarkCluster(b)
				defer cluster.Close()
				c := newClient(b, cluster.Nodes()[0])
				defer c.Close()
				session := openSession(b, c, "notes", client.SessionOptions{})
				// The nodes lengthen their timeouts for a few seconds after the load of starting.
				for startedAt := time.Now(); time.Since(startedAt) < 6*time.Second; {
					appendEdits(b, session, "before")
				}
				require.NoError(b, injectFault(b, cluster, cluster.Nodes()[0]))
				startedAt := time.Now()
				appendEdits(b, session, "after")
				return time.Since(startedAt)
			})
		})
	}
}

// BenchmarkFanOut measures the time from an edit until the last viewer has it, each on its own connection.
func BenchmarkFanOut(b *testing.B) {
	node := startBenchmarkCluster(b).Nodes()[0]
	for _, viewerCount := range []int{200, 5000} {
		id := fmt.Sprint("viewers=", viewerCount)
		session := openSession(b, newClient(b, node), id, client.SessionOptions{})
		appendEdits(b, session, "first")
		var deliveries sync.WaitGroup
		deliveries.Add(viewerCount)
		for range viewerCount {
			viewer := newClient(b, node)
			require.NoError(b, viewer.WaitConnected(newContext(b)))
			openSession(b, viewer, id, client.SessionOptions{ReadOnly: true, OnPage: func(*client.Page) { deliveries.Done() }})
		}
		deliveries.Wait()
		timeOperation(b, id, func(b *testing.B) {
			deliveries.Add(viewerCount)
			appendEdits(b, session, "next")
			deliveries.Wait()
		})
	}
}
