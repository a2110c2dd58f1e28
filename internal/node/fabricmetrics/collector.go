// Package fabricmetrics exports the fabric's statistics to Prometheus. The protocol packages only
// count, and a scrape reads their counts in one turn of the event loop. No label names a document,
// a client, a site or a peer, so a node's series count is constant.
package fabricmetrics

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/eventloop"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement/repair"
)

// collectTimeout is below Prometheus's default scrape timeout, so that the other metrics still
// arrive while the event loop is blocked.
const collectTimeout = 5 * time.Second

type snapshot struct {
	fabric.Statistics
	census  repair.Census
	links   link.Statistics
	overlay overlay.Statistics
	// cluster is nil unless the node reports for the whole cluster.
	cluster *wire.ClusterStatus

	isIsolated, isDiskStalled, isDraining, isFull bool
}

// Collector is a prometheus.Collector for one node's fabric.
type Collector struct {
	Loop *eventloop.Loop
	// GetFabric returns nil until Loop runs.
	GetFabric func() *fabric.Fabric
}

// Describe implements prometheus.Collector.
func (Collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, metric := range listMetrics(snapshot{}) {
		descriptions <- metric.Desc()
	}
}

// Collect implements prometheus.Collector. It sends nothing while the event loop does not run.
func (c Collector) Collect(metrics chan<- prometheus.Metric) {
	f := c.GetFabric()
	if f == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	current, err := eventloop.Call(ctx, c.Loop, func(done func(snapshot)) {
		f.Operations().GetRecentCensus(func(census repair.Census) {
			f.Operations().GetReportedStatus(func(cluster *wire.ClusterStatus) {
				done(snapshot{
					Statistics: f.Statistics(), census: census, cluster: cluster, links: f.Links().Statistics(), overlay: f.Overlay().Statistics(),
					isIsolated: f.Links().IsIsolated(), isDiskStalled: f.Links().IsDiskStalled(),
					isDraining: f.Overlay().LocalNode().Draining, isFull: f.Overlay().LocalNode().Full,
				})
			})
		})
	})
	if err != nil {
		return
	}
	for _, metric := range listMetrics(current) {
		metrics <- metric
	}
}
