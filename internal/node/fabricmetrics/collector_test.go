package fabricmetrics

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/nonblocking"
	"github.com/bivane/fabric/internal/node/eventloop"
	"github.com/bivane/fabric/internal/node/fabric"
)

func TestMetricsFollowPrometheusConventions(t *testing.T) {
	problems, err := testutil.CollectAndLint(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for _, metric := range newUnstartedCollector().listEveryMetric() {
			metrics <- metric
		}
	}))
	require.NoError(t, err)
	require.Empty(t, problems)
}

func TestScrapeWithoutTheEventLoopHasOnlyTheLoad(t *testing.T) {
	require.Zero(t, testutil.CollectAndCount(newUnstartedCollector(), "bivane_splits", "bivane_sessions"))
	require.Equal(t, 1, testutil.CollectAndCount(newUnstartedCollector(), "bivane_overloaded"))
}

func newUnstartedCollector() Collector {
	return Collector{Loop: eventloop.New(nonblocking.NewAlarm), GetFabric: func() *fabric.Fabric { return nil }}
}
