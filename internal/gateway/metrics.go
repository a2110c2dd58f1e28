package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/socket"
)

// registerMetrics returns the function that counts an error sent to a client. registerer may be nil.
func registerMetrics(registerer prometheus.Registerer, hub *socket.Hub) (countError func(*protocol.Error)) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bivane_gateway_connections", Help: "Open WebSocket connections.",
	}, func() float64 { return float64(hub.Statistics().ConnectionCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bivane_gateway_queued_bytes", Help: "Bytes that wait to be written to WebSocket clients.",
	}, func() float64 { return float64(hub.Statistics().QueuedBytes) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "bivane_gateway_slow_consumers_total", Help: "Connections closed because the client did not read.",
	}, func() float64 { return float64(hub.Statistics().SlowConsumerCount) })
	errors := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "bivane_gateway_errors_total", Help: "Errors sent to HTTP and native WebSocket clients.",
	}, []string{"code"})
	return func(failure *protocol.Error) {
		if failure != nil {
			errors.WithLabelValues(failure.Code).Inc()
		}
	}
}

func registerStandbyMetric(registerer prometheus.Registerer, countStandbys func() int) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bivane_gateway_standby_connections", Help: "Open WebSocket connections that wait for the failure of another node.",
	}, func() float64 { return float64(countStandbys()) })
}
