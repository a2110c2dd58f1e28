package cluster_test

import (
	"bufio"
	"crypto/rand"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

var storedDocumentCount = flag.Int("documents", 25_000, "number of closed documents in the Stored benchmarks")

const (
	storedDocumentBytes = 2 << 10
	// closeDuration is the time in which unused documents are unloaded and their memory is released.
	closeDuration = 45 * time.Second
)

// startStoredCluster returns a cluster whose first node is the last owner of every closed document.
func startStoredCluster(b *testing.B, siteCount int) *launcher.Cluster {
	cluster := launchertest.Start(b, launcher.Config{Map: launchertest.SelectSites(b, siteCount), NodeMbit: 200})
	writer, err := client.New(client.Config{URLs: []string{cluster.Nodes()[0].ClientURL}})
	require.NoError(b, err)
	var group errgroup.Group
	group.SetLimit(256)
	for index := range *storedDocumentCount {
		group.Go(func() error {
			session, err := writer.Open(fmt.Sprintf("stored-%d", index), client.SessionOptions{})
			if err != nil {
				return err
			}
			defer session.Close()
			data := make([]byte, storedDocumentBytes)
			rand.Read(data)
			if _, err := session.Submit(data); err != nil {
				return err
			}
			return session.Flush(b.Context())
		})
	}
	require.NoError(b, group.Wait())
	writer.Close()
	time.Sleep(closeDuration)
	return cluster
}

// waitForMetric returns when the sum of a metric over nodes satisfies isExpected.
func waitForMetric(name string, nodes []*launcher.Node, isExpected func(sum int) bool) error {
	for deadline := time.Now().Add(10 * time.Minute); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		sum, sampleCount := 0, 0
		for _, node := range nodes {
			response, err := http.Get(node.AdminURL + "/metrics")
			if err != nil {
				return err
			}
			for lines := bufio.NewScanner(response.Body); lines.Scan(); {
				var value float64
				if _, err := fmt.Sscanf(lines.Text(), name+" %g", &value); err == nil {
					sum, sampleCount = sum+int(value), sampleCount+1
				}
			}
			response.Body.Close()
		}
		if sampleCount == len(nodes) && isExpected(sum) {
			return nil
		}
	}
	return fmt.Errorf("metric %s did not reach its expected value", name)
}

// measurePhase reports the time from start to the end of run, and the latency of sequential edits meanwhile.
func measurePhase(b *testing.B, name string, start time.Time, getEditURL func() string, run func() error) {
	finished := make(chan error, 1)
	go func() { finished <- run() }()
	var latencies []float64
	for len(finished) == 0 || len(latencies) == 0 {
		sentAt := time.Now()
		require.NoError(b, sendWithRetries(b.Context(), http.MethodPost, getEditURL(), "edit", nil))
		latencies = append(latencies, 1000*time.Since(sentAt).Seconds())
	}
	require.NoError(b, <-finished)
	slices.Sort(latencies)
	b.ReportMetric(time.Since(start).Seconds(), name+"-s")
	for suffix, percentile := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100], name+"-ack-"+suffix+"-ms")
	}
}

// Each measured edit opens another closed document at the restarted node.
func BenchmarkStoredRestart(b *testing.B) {
	nodes := startStoredCluster(b, 3).Nodes()[:1]
	node, index := nodes[0], 0
	getColdURL := func() string {
		index = (index + 7919) % *storedDocumentCount
		return fmt.Sprintf("%s/v1/docs/stored-%d/edits", node.ClientURL, index)
	}
	require.NoError(b, node.CutPower())
	time.Sleep(2 * time.Second)
	start := time.Now()
	require.NoError(b, node.Start())
	require.NoError(b, node.WaitReady(b.Context()))
	b.ReportMetric(time.Since(start).Seconds(), "start-s")
	measurePhase(b, "recovery", start, getColdURL, func() error {
		return waitForMetric("bivane_recovering_replicas", nodes, func(count int) bool { return count == 0 })
	})

	const sampleDuration = 10 * time.Second
	time.Sleep(closeDuration)
	before := node.GetUsage()
	time.Sleep(sampleDuration)
	after := node.GetUsage()
	b.ReportMetric(100*float64(after.CPUTime-before.CPUTime)/float64(sampleDuration), "idle-cpu-%")
	b.ReportMetric(float64(after.RSSBytes)/1e6, "idle-rss-MB")
	measurePhase(b, "cold", time.Now(), getColdURL, func() error {
		time.Sleep(sampleDuration)
		return nil
	})
}

func BenchmarkStoredDrain(b *testing.B) {
	cluster := startStoredCluster(b, 4)
	nodes := cluster.Nodes()
	measurePhase(b, "drain", time.Now(), func() string { return nodes[1].ClientURL + "/v1/docs/open/edits" }, func() error {
		_, err := cluster.RunCommand(b.Context(), "site", "drain", nodes[0].Site)
		return err
	})
}
