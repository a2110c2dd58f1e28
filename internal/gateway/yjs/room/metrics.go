package room

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	invalidEdits prometheus.Counter
}

func registerMetrics(h *Handler) metrics {
	factory := promauto.With(h.config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bivane_yjs_documents", Help: "Documents with a y-websocket client on this node.",
	}, func() float64 {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return float64(len(h.rooms))
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bivane_yjs_memory_bytes", Help: "Estimated memory of the documents that y-websocket clients have open.",
	}, func() float64 { return float64(h.roomBytes.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bivane_yjs_delayed_refusals", Help: "Connections of y-websocket clients that wait for a repeated refusal.",
	}, func() float64 { return float64(h.refusals.CountDelayed()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bivane_yjs_queued_connections", Help: "Closed y-websocket connections whose updates wait in this node's store.",
	}, func() float64 { return float64(h.config.Queue.CountEntries()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bivane_yjs_proxied_connections", Help: "WebSockets of y-websocket and Hocuspocus clients that this node relays to one with their documents' label.",
	}, func() float64 { return float64(h.config.Proxy.CountUpstreams()) })
	return metrics{
		invalidEdits: factory.NewCounter(prometheus.CounterOpts{
			Name: "bivane_yjs_invalid_edits_total",
			Help: "Stored edits that were withheld from y-websocket clients because they are not Yjs updates.",
		}),
	}
}
