package reachability

import (
	"slices"
	"time"
)

const (
	rttWindowSize = 8
	// minSampleInterval limits the work on a busy link and keeps one burst from filling the window.
	minSampleInterval = 100 * time.Millisecond
	// The minimum rises by 5 ms a second, so that it follows a longer path but not a queue.
	minimumDriftDivisor = 200
	maxRTTMargin        = 100 * time.Millisecond
	// maxRTT bounds the estimates, and with them every timeout that is a multiple of one (P5).
	maxRTT = 2 * time.Second
)

// RTTEstimator filters one link's round-trip samples. The zero value is ready for use.
type RTTEstimator struct {
	samples                 [rttWindowSize]time.Duration
	sampleCount             int
	sampledAt               time.Duration
	typical, bound, minimum time.Duration
}

// AddSample records sample and returns true, or returns false if the last one is too recent.
func (e *RTTEstimator) AddSample(now, sample time.Duration) bool {
	if e.sampleCount >= rttWindowSize && now-e.sampledAt < minSampleInterval {
		return false
	}
	sample = min(sample, maxRTT)
	if sample+maxRTTMargin < e.minimum/2 {
		// Queueing only adds delay, so one sample proves that a slow path has healed.
		e.sampleCount = 0
	}
	e.samples[e.sampleCount%rttWindowSize] = sample
	e.sampleCount++
	elapsed := now - e.sampledAt
	e.sampledAt = now
	window := e.samples
	sorted := window[:min(e.sampleCount, rttWindowSize)]
	slices.Sort(sorted)
	// Queueing only adds delay, so the lower quartile is closer to the path's RTT than the median.
	e.typical = sorted[len(sorted)/4]
	if e.sampleCount == 1 {
		e.minimum = sample
	}
	e.minimum = min(sample, e.minimum+elapsed/minimumDriftDivisor)
	e.bound = min(sorted[len(sorted)-1], sorted[len(sorted)/2]+maxRTTMargin)
	return true
}

// Estimate returns the RTT without queueing, or false before the first sample.
func (e *RTTEstimator) Estimate() (time.Duration, bool) { return e.typical, e.sampleCount > 0 }

// Minimum returns the lowest recent sample.
func (e *RTTEstimator) Minimum() time.Duration { return e.minimum }

// UpperBound returns the RTT for timeouts: the recent maximum, with outliers clamped.
func (e *RTTEstimator) UpperBound() time.Duration { return e.bound }
