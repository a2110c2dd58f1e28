package fabricmetrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/bivane/fabric/internal/host/admission"
)

func (l *metricList) addLoadMetrics(controller *admission.Controller) {
	statistics := controller.GetStatistics()
	l.addFlag("overloaded", controller.IsOverloaded(), "1 while requests wait 100 ms or more for the event loop, or are refused.")
	l.addGauge("memory_used_bytes", statistics.UsedBytes, "Estimate of the live memory.")
	l.addGauge("memory_capacity_bytes", statistics.CapacityBytes, "Live memory at which the node refuses requests, derived from memory_mb.")
	l.addMetric(prometheus.CounterValue, "tenant_refusals_total", nil, float64(statistics.ShareRefusalCount), "Checks that found a tenant beyond its share.")
	for index, class := range statistics.Classes {
		labels := prometheus.Labels{"class": admission.Class(index).String()}
		l.addMetric(prometheus.GaugeValue, "loop_delay_seconds", labels, class.Delay.Seconds(),
			"How long work of this class, or of a more urgent one, waits for the event loop.")
		l.addMetric(prometheus.CounterValue, "loop_event_seconds_total", labels, class.RunDuration.Seconds(), "Time that the event loop has spent in events.")
		l.addMetric(prometheus.CounterValue, "overload_refusals_total", labels, float64(class.RefusalCount), "Work refused for lack of CPU or memory.")
		l.addMetric(prometheus.GaugeValue, "memory_reserved_bytes", labels, float64(class.ReservedBytes), "Bytes that queues, caches and work in progress hold.")
	}
}
