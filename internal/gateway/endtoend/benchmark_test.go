package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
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

// BenchmarkInterfaces measures each interface at the owner's site, on a small and a large document.
func BenchmarkInterfaces(b *testing.B) {
	node, edit := startBenchmarkCluster(b).Nodes()[0], strings.Repeat("x", 50)
	c := newClient(b, node)
	session := openSession(b, c, "typed", client.SessionOptions{})
	appendEdits(b, session, edit)
	timeOperation(b, "append/websocket", func(b *testing.B) { appendEdits(b, session, edit) })
	timeOperation(b, "append/http", func(b *testing.B) { requireReply(b, node, "POST /v1/docs/typed/edits", edit, 200, `{}`) })
	timeOperation(b, "append/cli", func(b *testing.B) { runDocCommand(b, node, "append", "typed", edit) })

	for _, editCount := range []int{100, 1_000_000} {
		id := fmt.Sprint("edits=", editCount)
		var writers sync.WaitGroup
		for range 10 { // One session saves only 256 edits in each round trip.
			writers.Go(func() {
				appendEdits(b, openSession(b, c, id, client.SessionOptions{}), slices.Repeat([]string{edit}, editCount/10)...)
			})
		}
		writers.Wait()
		timeOperation(b, id+"/open/websocket", func(b *testing.B) {
			synced := make(chan uint64, 10)
			defer openSession(b, c, id, client.SessionOptions{OnSynced: func(seq uint64) { synced <- seq }}).Close()
			require.EqualValues(b, editCount, <-synced)
		})
		timeOperation(b, id+"/catch-up/websocket", func(b *testing.B) {
			synced := make(chan uint64, 10)
			options := client.SessionOptions{After: uint64(editCount - 50), OnSynced: func(seq uint64) { synced <- seq }}
			defer openSession(b, c, id, options).Close()
			require.EqualValues(b, editCount, <-synced)
		})
		timeOperation(b, id+"/catch-up/http", func(b *testing.B) {
			requireReply(b, node, fmt.Sprintf("GET /v1/docs/%s?after=%d", id, editCount-50), "", 200, `{"more": false}`)
		})
		timeOperation(b, id+"/catch-up/cli", func(b *testing.B) { runDocCommand(b, node, "read", id, "--after", fmt.Sprint(editCount-50)) })
		timeOperation(b, id+"/read/http", func(b *testing.B) {
			for after := 0; after < editCount; after += 4096 {
				response, err := http.Get(fmt.Sprintf("%s/v1/docs/%s?after=%d&limit=4096&known_seq=%d", node.ClientURL, id, after, min(after, 1)*editCount))
				require.NoError(b, err)
				byteCount, err := io.Copy(io.Discard, response.Body)
				require.NoError(b, err)
				require.Greater(b, byteCount, int64(len(edit)*min(4096, editCount-after)))
				response.Body.Close()
			}
		})
		timeOperation(b, id+"/read/cli", func(b *testing.B) { runDocCommand(b, node, "read", id, "--raw") })
	}
}

func runDocCommand(b *testing.B, node *launcher.Node, arguments ...string) {
	require.NoError(b, exec.Command(launchertest.GetBinary(b), append([]string{"doc", "--url", node.ClientURL}, arguments...)...).Run())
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
