// Package fabricmetrics exports the fabric's statistics to Prometheus. The protocol packages only
// count, and a scrape reads their counts in one turn of the event loop. No label names a document,
// a client, a site or a peer, so a node's series count is constant.
package fabricmetrics

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/eventloop"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement/repair"
)

// collectTimeout is below Prometheus's default scrape timeout, so that the other metrics still
// arrive while the event loop is blocked.
const collectTimeout = 3 * time.Second

type snapshot struct {
	fabric.Statistics
	links           link.Statistics
	overlay         overlay.Statistics
	archive         archive.Statistics
	shortLabelCount int

	health                            overlay.Health
	isDiskStalled, isDraining, isFull bool
}

type health struct {
	census repair.Census
	// cluster is nil unless the node reports for the whole cluster.
	cluster *wire.ClusterStatus
}

// Collector is a prometheus.Collector for one node's fabric.
type Collector struct {
	Loop *eventloop.Loop
	// GetFabric returns nil until Loop runs.
	GetFabric func() *fabric.Fabric
}

// Describe implements prometheus.Collector.
func (c Collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, metric := range c.listEveryMetric() {
		descriptions <- metric.Desc()
	}
}

// listEveryMetric returns the metrics of an empty fabric.
func (c Collector) listEveryMetric() (list metricList) {
	list.addLoadMetrics(c.Loop.Admission())
	list.addSnapshotMetrics(snapshot{archive: archive.Statistics{ResidencyArchiverCounts: map[string]int{"": 0}}})
	list.addHealthMetrics(health{})
	return list
}

// Collect implements prometheus.Collector.
func (c Collector) Collect(metrics chan<- prometheus.Metric) {
	for _, metric := range c.readMetrics() {
		metrics <- metric
	}
}

// readMetrics leaves out the metrics that the event loop, or a census, does not deliver in time.
func (c Collector) readMetrics() (list metricList) {
	list.addLoadMetrics(c.Loop.Admission())
	f := c.GetFabric()
	if f == nil {
		return list
	}
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	if current, err := eventloop.Get(ctx, c.Loop, func() snapshot { return takeSnapshot(f) }); err == nil {
		list.addSnapshotMetrics(current)
	}
	current, err := eventloop.Call(ctx, c.Loop, func(done func(health)) {
		f.Operations().GetRecentCensus(func(census repair.Census) {
			f.Operations().GetReportedStatus(func(cluster *wire.ClusterStatus) { done(health{census, cluster}) })
		})
	})
	if err == nil {
		list.addHealthMetrics(current)
	}
	return list
}

func takeSnapshot(f *fabric.Fabric) snapshot {
	return snapshot{
		Statistics: f.Statistics(), links: f.Links().Statistics(), overlay: f.Overlay().Statistics(),
		health: f.Overlay().LocalNode().Health, isDiskStalled: f.Links().IsDiskStalled(),
		archive: f.Archive().GetStatistics(), shortLabelCount: len(f.ListShortLabels()),
		isDraining: f.Overlay().LocalNode().Draining, isFull: f.Overlay().LocalNode().Full,
	}
}
