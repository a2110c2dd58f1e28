package liveness

import "time"

const (
	maxLag       = 200 * time.Millisecond
	lagDecayTime = 10 * time.Second
)

// LagEstimator tracks the recent peak of a delay: how late the node's own timers run, or how late a
// peer answers probes. Either shows a shortage of CPU, which a failover would only make worse, so
// detectors wait longer. The zero value is ready for use.
type LagEstimator struct{ decayingPeak }

// Observe records that something happened lateness after it was due.
func (l *LagEstimator) Observe(now, lateness time.Duration) {
	l.recordSample(now, min(lateness, maxLag))
}

type decayingPeak struct{ peak, peakAt time.Duration }

func (d *decayingPeak) recordSample(now, value time.Duration) {
	if value > d.Estimate(now) {
		d.peak, d.peakAt = value, now
	}
}

// Estimate returns the recent peak, which decays linearly to 0 over lagDecayTime.
func (d *decayingPeak) Estimate(now time.Duration) time.Duration {
	return time.Duration(float64(d.peak) * max(0, 1-float64(now-d.peakAt)/float64(lagDecayTime)))
}
