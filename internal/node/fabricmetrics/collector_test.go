package fabricmetrics

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/node/fabric"
)

func TestMetricsFollowPrometheusConventions(t *testing.T) {
	problems, err := testutil.CollectAndLint(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for _, metric := range listMetrics(snapshot{}) {
			metrics <- metric
		}
	}))
	require.NoError(t, err)
	require.Empty(t, problems)
}

func TestScrapeBeforeStartIsEmpty(t *testing.T) {
	require.Zero(t, testutil.CollectAndCount(Collector{GetFabric: func() *fabric.Fabric { return nil }}))
}
