package runner

import (
	"context"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/node/admin"
)

const (
	// sampleLeadTime is how long before a fault the targets' counters are read, since a kill loses them.
	sampleLeadTime    = 100 * time.Millisecond
	sampleTimeout     = 3 * time.Second
	rssSampleInterval = 2 * time.Second
	bytesPerMB        = 1e6
)

// counters holds the samples of one node's statistics, each of which covers one boot.
type counters struct {
	mutex sync.Mutex
	// first is from the end of warmup, and latest has the last sample of each boot since then.
	first  *admin.Statistics
	latest map[uint64]*admin.Statistics
}

// sampleCounters reads the statistics of the nodes that answer within timeout.
func (r *runner) sampleCounters(ctx context.Context, nodes []*node, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = forEachNode(nodes, func(n *node) error { // A node that is down or paused keeps its last sample.
		statistics, err := n.GetStatistics(ctx)
		if err == nil {
			n.counters.addSample(statistics)
		}
		return err
	})
}

func (c *counters) addSample(statistics *admin.Statistics) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest == nil {
		c.first = statistics
	} else {
		c.latest[statistics.BootID] = statistics
	}
}

func (c *counters) finishWarmup() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latest = map[uint64]*admin.Statistics{}
}

func (c *counters) addToCost(cost *result.Cost) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for bootID, last := range c.latest {
		first := &admin.Statistics{}
		if c.first != nil && c.first.BootID == bootID {
			first = c.first
		}
		cost.InterSiteBytes += last.InterSiteBytes - first.InterSiteBytes
		cost.MaintenanceBytes += last.MaintenanceBytes - first.MaintenanceBytes
		cost.Syncs += last.SyncCount - first.SyncCount
		earlierCounts := map[int64]int64{}
		for _, bucket := range first.SyncMicroseconds {
			earlierCounts[bucket.Value] = bucket.Count
		}
		for _, bucket := range last.SyncMicroseconds {
			cost.Sync.RecordMany(float64(bucket.Value)/1000, uint64(bucket.Count-earlierCounts[bucket.Value]))
		}
	}
}

// measureCost returns what this host's nodes used between the end of warmup and the end of the run.
func (r *runner) measureCost(ctx context.Context) (cost result.Cost) {
	duration := r.plan.Scenario.Duration.Duration
	initialCPU, peakRSS := make([]time.Duration, len(r.nodes)), make([]float64, len(r.nodes))
	r.sleepUntil(ctx, 0)
	for index, n := range r.nodes {
		initialCPU[index] = n.GetUsage().CPUTime
	}
	r.sampleCounters(ctx, r.nodes, sampleTimeout)
	for _, n := range r.nodes {
		n.counters.finishWarmup()
	}
	for at := duration % rssSampleInterval; at <= duration && r.sleepUntil(ctx, at); at += rssSampleInterval {
		for index, n := range r.nodes {
			peakRSS[index] = max(peakRSS[index], float64(n.GetUsage().RSSBytes))
		}
	}
	for index, n := range r.nodes {
		seconds := (n.GetUsage().CPUTime - initialCPU[index]).Seconds()
		cost.CPUSeconds += seconds
		cost.CPUPercent.Record(100 * seconds / duration.Seconds())
		cost.RSSMB.Record(peakRSS[index] / bytesPerMB)
	}
	r.sampleCounters(ctx, r.nodes, sampleTimeout)
	for _, n := range r.nodes {
		n.counters.addToCost(&cost)
	}
	r.measureCoordinates(ctx, &cost.CoordinateError)
	return cost
}
