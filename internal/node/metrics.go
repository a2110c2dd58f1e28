package node

import (
	"maps"
	"math/bits"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/node/fabricmetrics"
)

// syncPrecisionBits gives the sync histogram of admin.Statistics an error under 2%.
const syncPrecisionBits = 7

// metrics holds the measurements that are taken outside the fabric.
type metrics struct {
	registry                     *prometheus.Registry
	ackLatency, syncDuration     prometheus.Histogram
	diskFreeBytes, diskSizeBytes prometheus.Gauge
	refusedConnections           prometheus.Counter

	mutex               sync.Mutex
	syncsByMicroseconds map[int64]int64
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	return &metrics{
		registry: registry, syncsByMicroseconds: map[int64]int64{},
		ackLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "bivane_ack_duration_seconds", Help: "Time from the arrival of an append at this node to its acknowledgement.",
			Buckets: []float64{0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5},
		}),
		syncDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "bivane_sync_duration_seconds", Help: "Time to write and sync one group commit.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
		}),
		refusedConnections: factory.NewCounter(prometheus.CounterOpts{
			Name: "bivane_refused_connections_total", Help: "Connections to the HTTP ports that were closed for lack of file descriptors.",
		}),
		diskFreeBytes: factory.NewGauge(prometheus.GaugeOpts{Name: "bivane_disk_free_bytes", Help: "Free space on the disk of data_dir, above the reserve."}),
		diskSizeBytes: factory.NewGauge(prometheus.GaugeOpts{Name: "bivane_disk_size_bytes", Help: "Size of the disk of data_dir."}),
	}
}

// newMetricsHandler registers the metrics that a scrape reads from the node's state.
func (n *node) newMetricsHandler() http.Handler {
	n.metrics.registry.MustRegister(fabricmetrics.Collector{Loop: n.loop, GetFabric: n.findRunningFabric})
	factory := promauto.With(n.metrics.registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "bivane_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": version.Get()},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bivane_certificate_expiry_timestamp_seconds", Help: "Unix time at which the node's certificate or its authority expires.",
	}, func() float64 { return float64(n.secrets.credentials.ExpiresAt().Unix()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "bivane_ready", Help: "1 while /readyz succeeds."}, func() float64 {
		if n.checkReadiness() != nil {
			return 0
		}
		return 1
	})
	return promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{})
}

// addCounter registers a counter whose value getCount reads, on any goroutine.
func (m *metrics) addCounter(name, help string, getCount func() uint64) {
	promauto.With(m.registry).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getCount()) })
}

func (m *metrics) recordSync(duration time.Duration) {
	m.syncDuration.Observe(duration.Seconds())
	microseconds := duration.Microseconds()
	shift := max(0, bits.Len64(uint64(microseconds))-syncPrecisionBits)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.syncsByMicroseconds[microseconds>>shift<<shift]++
}

func (m *metrics) listSyncBuckets() (syncCount uint64, buckets []admin.Bucket) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, value := range slices.Sorted(maps.Keys(m.syncsByMicroseconds)) {
		count := m.syncsByMicroseconds[value]
		syncCount += uint64(count)
		buckets = append(buckets, admin.Bucket{Value: value, Count: count})
	}
	return syncCount, buckets
}
