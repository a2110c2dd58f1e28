package link

import "time"

// Rates are in bytes per second. journal/uplink.md has the measurements behind these values.
const (
	minUplinkRate = 2e6 / 8
	maxUplinkRate = 10e9 / 8
	// The first decrease starts from assumedUplinkRate, unless deliveries have shown that the uplink is faster.
	assumedUplinkRate = 100e6 / 8
	// Above targetQueueingDelay, the rate falls so that the queue would drain in drainDuration.
	targetQueueingDelay = 4 * time.Millisecond
	drainDuration       = 40 * time.Millisecond
	maxPause            = 250 * time.Millisecond
	maxPauseCount       = 5
	// The increase in each uplinkProbeInterval grows to maxIncrease during the rampDuration after a decrease,
	// so the rate stays near a limit that is still there, and soon leaves one that is not.
	maxIncrease  = 0.04
	rampDuration = time.Second
	// In each sweepInterval, the rate rises by idleIncrease and the peak of the deliveries falls by peakDecay.
	idleIncrease = 0.05
	peakDecay    = 0.3
	// minDeliveryPeriod is long enough to even out acknowledgements that arrive together.
	minDeliveryPeriod = 100 * time.Millisecond
)

// uplinkRate finds the highest rate at which large messages cause no queue. It starts without a limit, and
// belongs to the node and not to a transfer, so only an uplink that has been full ever delays a message.
type uplinkRate struct {
	bytesPerSecond float64
	// The last decrease takes full effect at decreasedAt. It answered a queue of decreaseDelay, which is 0
	// once that has drained.
	decreasedAt, decreaseDelay time.Duration
	// pauseCount counts the pauses since the queue was last empty.
	pauseCount int
	// deliveredBytes counts what other sites have acknowledged.
	deliveredBytes   int
	peakDeliveryRate float64
}

func newUplinkRate() uplinkRate { return uplinkRate{bytesPerSecond: maxUplinkRate} }

// recordDelivery takes the acknowledgement of frame. The rate is that of all connections while it was in transit.
func (r *uplinkRate) recordDelivery(now time.Duration, frame sentFrame) {
	r.deliveredBytes += frame.size
	elapsed := max(now-frame.sentAt, minDeliveryPeriod)
	r.peakDeliveryRate = max(r.peakDeliveryRate, float64(r.deliveredBytes-frame.deliveredBytes)/elapsed.Seconds())
}

// recordDelay takes the queueingDelay of frames that left at sentAt.
func (r *uplinkRate) recordDelay(now, sentAt, queueingDelay time.Duration) {
	switch {
	case sentAt <= r.decreasedAt:
		// The last decrease had no effect on this sample.
	case queueingDelay <= targetQueueingDelay:
		r.decreaseDelay, r.pauseCount = 0, 0
	case queueingDelay > drainDuration:
		// A pause of this length empties the queue, however wrong the rate is.
		r.decreaseRate(now, queueingDelay)
		r.decreasedAt += min(queueingDelay, maxPause)
		r.pauseCount++
	case queueingDelay+(sentAt-r.decreasedAt)/10 > r.decreaseDelay:
		// The queue drains at less than a tenth of the uplink's rate.
		r.decreaseRate(now, queueingDelay)
	}
}

func (r *uplinkRate) decreaseRate(now, queueingDelay time.Duration) {
	r.decreasedAt, r.decreaseDelay = now, queueingDelay
	rate := min(r.bytesPerSecond, max(2*r.peakDeliveryRate, assumedUplinkRate))
	rate *= max(0.5, 1-float64(queueingDelay)/float64(drainDuration))
	// A delay that has another cause must not take the rate far below what the uplink has just delivered.
	r.bytesPerSecond = min(r.bytesPerSecond, max(rate, r.peakDeliveryRate/float64(2+r.pauseCount), minUplinkRate))
}

// isOwnQueue reports whether queueingDelay is long, and pauses have yet to show that it has another cause.
func (r *uplinkRate) isOwnQueue(queueingDelay time.Duration) bool {
	return queueingDelay > drainDuration && r.pauseCount < maxPauseCount
}

func (r *uplinkRate) isPaused(now time.Duration) bool { return now < r.decreasedAt }

func (r *uplinkRate) getPacingRate(now time.Duration) float64 {
	if r.isPaused(now) {
		return minUplinkRate
	}
	return r.bytesPerSecond
}

// increaseRate is called in each uplinkProbeInterval in which the rate has delayed a message.
func (r *uplinkRate) increaseRate(now time.Duration) {
	if elapsed := now - r.decreasedAt; r.decreaseDelay == 0 || elapsed > baselinePeriod {
		r.scaleRate(1 + maxIncrease*min(1, float64(elapsed)/float64(rampDuration)))
	}
}

// ageEstimates is called in each sweepInterval.
func (r *uplinkRate) ageEstimates() {
	r.scaleRate(1 + idleIncrease)
	r.peakDeliveryRate *= 1 - peakDecay
}

func (r *uplinkRate) scaleRate(factor float64) {
	r.bytesPerSecond = min(r.bytesPerSecond*factor, maxUplinkRate)
}
