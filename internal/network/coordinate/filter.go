package coordinate

import (
	"slices"
	"time"
)

const (
	bucketCount = 8
	// BucketDuration is the time over which a Filter reduces samples to their minimum.
	BucketDuration = time.Second
	// floorPeriod is how long Filter.Floor remembers a lower estimate.
	floorPeriod = time.Minute
)

// Filter estimates the propagation delay of a path from RTT samples. Queueing only adds delay, and
// a busy link yields thousands of samples during one load spike, so a median of the last samples
// would follow the spike. A Filter takes the minimum of each second that has samples, and then the
// lower quartile of the last eight minima. The zero value is an empty filter.
type Filter struct {
	// minima is newest first.
	minima      [bucketCount]time.Duration
	count       int
	bucketStart time.Duration
	rtt         time.Duration
	// The estimate was last near floor at floorSeenAt.
	floor, floorSeenAt time.Duration
}

// Add records a sample that was taken at time now.
func (f *Filter) Add(now, sample time.Duration) {
	if f.count == 0 || now-f.bucketStart >= BucketDuration {
		copy(f.minima[1:], f.minima[:])
		f.count, f.bucketStart = min(f.count+1, bucketCount), now
	} else if sample >= f.minima[0] {
		return
	}
	f.minima[0] = sample
	sorted := f.minima
	slices.Sort(sorted[:f.count])
	f.rtt = sorted[(f.count-1)/4]
	if f.count == 1 || f.rtt <= f.floor+f.floor/10 || now-f.floorSeenAt > floorPeriod {
		f.floor, f.floorSeenAt = f.rtt, now
	}
}

// RTT returns the estimate, or false before the first sample.
func (f *Filter) RTT() (time.Duration, bool) { return f.rtt, f.count > 0 }

// Floor returns the estimate from before a rise of the last minute, or else the present one.
func (f *Filter) Floor() time.Duration { return f.floor }

// BucketCount returns the number of separate seconds that support the estimate.
func (f *Filter) BucketCount() int { return f.count }

// UpdatedAt returns the start of the newest bucket.
func (f *Filter) UpdatedAt() time.Duration { return f.bucketStart }
