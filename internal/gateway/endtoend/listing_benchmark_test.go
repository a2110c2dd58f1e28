package endtoend

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

var otherDocumentCount = flag.Int("other-documents", 50_000, "the documents of other tenants in BenchmarkListing")

func createDocuments(b *testing.B, nodes []*launcher.Node, prefix string, count int) {
	var group errgroup.Group
	var next atomic.Int64
	for _, node := range nodes {
		c := newClient(b, node)
		for range 256 {
			group.Go(func() error {
				for index := next.Add(1); index <= int64(count); index = next.Add(1) {
					if _, err := c.Create(b.Context(), fmt.Sprint(prefix, index)); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	require.NoError(b, group.Wait())
}

// BenchmarkListing times a page of 1,000 IDs and an empty poll for a tenant with 5,000 documents, on 12 sites of
// three continents, before and after other tenants have created theirs. CPU times exclude the rate of the idle cluster.
func BenchmarkListing(b *testing.B) {
	const roundCount = 41
	nodes := launchertest.Start(b, launcher.Config{Map: launchertest.SelectSites(b, 12), Placement: "static"}).Nodes()
	c := newClient(b, nodes[0])
	sumCPUTime := func() (total time.Duration) {
		for _, node := range nodes {
			total += node.GetUsage().CPUTime
		}
		return total
	}
	measureIdleCores := func() float64 {
		const idleDuration = 5 * time.Second
		startCPUTime := sumCPUTime()
		time.Sleep(idleDuration)
		return float64(sumCPUTime()-startCPUTime) / float64(idleDuration)
	}
	measure := func(name string, request func()) {
		var durations []time.Duration
		idleCores := measureIdleCores()
		startCPUTime, startTime := sumCPUTime(), time.Now()
		for range roundCount {
			startedAt := time.Now()
			request()
			durations = append(durations, time.Since(startedAt))
		}
		cpuTime, elapsed := sumCPUTime()-startCPUTime, time.Since(startTime)
		idleCores = (idleCores + measureIdleCores()) / 2
		slices.Sort(durations)
		b.ReportMetric(idleCores, name+"-idle-cores")
		b.ReportMetric(float64(durations[roundCount/2].Milliseconds()), name+"-median-ms")
		b.ReportMetric(float64(durations[roundCount-1].Milliseconds()), name+"-max-ms")
		b.ReportMetric((cpuTime.Seconds()-idleCores*elapsed.Seconds())*1000/roundCount, name+"-cpu-ms")
	}
	measureTenant := func(phase string) {
		time.Sleep(40 * time.Second) // The new documents close.
		// Their publication and the compactions have ended once the CPU rate has stopped falling.
		for previous, current := math.Inf(1), measureIdleCores(); current < 0.9*previous; {
			previous, current = current, measureIdleCores()
		}
		var cursor string
		for hasMore := true; hasMore; {
			page, err := c.ReadChanges(b.Context(), "tenant", cursor)
			require.NoError(b, err)
			cursor, hasMore = page.Cursor, page.More
		}
		measure(phase+"-page", func() {
			list, err := c.List(b.Context(), "tenant", client.ListOptions{After: "tenant/2"})
			require.NoError(b, err)
			require.Len(b, list.Documents, 1000)
		})
		measure(phase+"-poll", func() {
			page, err := c.ReadChanges(b.Context(), "tenant", cursor)
			require.NoError(b, err)
			require.Empty(b, page.Changes)
		})
	}
	createDocuments(b, nodes, "tenant/", 5000)
	measureTenant("alone")
	createDocuments(b, nodes, "tenant-2/", *otherDocumentCount)
	measureTenant("shared")
}
