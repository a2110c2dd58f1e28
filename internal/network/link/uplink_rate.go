package link

import "time"

// Rates are in bytes per second. journal/decisions/uplink.md has the measurements behind these values.
const (
	minUplinkRate = 2e6 / 8
	maxUplinkRate = 10e9 / 8
	// The first decrease starts from assumedUplinkRate, unless deliveries have shown that the uplink is faster.
	assumedUplinkRate = 100e6 / 8
	// Above targetQueueingDelay, the rate falls so that the queue would drain in minDrainDuration, or in two
	// round trips to the references. A longer queue causes a pause.
	targetQueueingDelay = 4 * time.Millisecond
	minDrainDuration    = 40 * time.Millisecond
	// A queue that outlasts a pause of maxPause has another cause.
	maxPause = 2 * time.Second
	// The increase in each uplinkProbeInterval grows to maxIncrease during the rampDuration after a decrease,
	// so the rate stays near a limit that is still there, and soon leaves one that is not.
	maxIncrease  = 0.04
	rampDuration = time.Second
	// In each sweepInterval, the rate rises by idleIncrease and the peak of the deliveries falls by peakDecay.
	idleIncrease = 0.05
	peakDecay    = 0.3
	// No decrease goes below minDeliveryFraction of that peak. With a half, distant references left 30% of the uplink unused.
	minDeliveryFraction = 0.55
	// minDeliveryPeriod is long enough to even out acknowledgements that arrive together.
	minDeliveryPeriod = 100 * time.Millisecond
)

// uplinkRate finds the highest rate at which large messages cause no queue. It starts without a limit, and
// belongs to the node and not to a transfer, so only an uplink that has been full ever delays a message.
type uplinkRate struct {
	bytesPerSecond float64
	// referenceRTT is how long a queue takes to show.
	referenceRTT time.Duration
	// The last decrease took full effect at decreasedAt. It answered a queue of decreaseDelay, which is 0
	// once that has drained.
	decreasedAt, decreaseDelay time.Duration
	// pauseDeadline is 0 unless there was a pause since the queue was last empty.
	pauseDeadline time.Duration
	// deliveredBytes counts what other sites have acknowledged.
	deliveredBytes   int
	peakDeliveryRate float64
}

func newUplinkRate() uplinkRate { return uplinkRate{bytesPerSecond: maxUplinkRate} }

// recordDelivery takes the acknowledgement of frame. The rate is that of all connections while it was in transit.
func (r *uplinkRate) recordDelivery(now time.Duration, frame sentFrame) {
	r.deliveredBytes += frame.size
	elapsed := max(now-frame.sentAt, minDeliveryPeriod)
	// A large frame counts whole even if most of it had left before, which can double the sample.
	sample := min(float64(r.deliveredBytes-frame.deliveredBytes)/elapsed.Seconds(), r.bytesPerSecond)
	r.peakDeliveryRate = max(r.peakDeliveryRate, sample)
}

// recordDelay takes the queueingDelay of frames that left at sentAt.
func (r *uplinkRate) recordDelay(now, sentAt, queueingDelay time.Duration) {
	switch {
	case sentAt <= r.decreasedAt:
		// The last decrease had no effect on this sample.
	case r.isPaused(now):
		if queueingDelay <= 2*targetQueueingDelay {
			r.decreasedAt, r.decreaseDelay, r.pauseDeadline = now, 0, 0
		}
	case queueingDelay <= targetQueueingDelay:
		r.decreaseDelay, r.pauseDeadline = 0, 0
	case r.hasPauseFailed(now):
	// A lower rate would not help either.
	case queueingDelay > r.getDrainDuration():
		// A pause empties the queue however wrong the rate is, and needs no answer to pass through it.
		r.decreaseRate(now, queueingDelay)
		r.pauseDeadline, r.peakDeliveryRate = now+maxPause, min(r.peakDeliveryRate, r.bytesPerSecond)
	case queueingDelay+(sentAt-r.decreasedAt)/10 > r.decreaseDelay:
		// The queue drains at less than a tenth of the uplink's rate.
		r.decreaseRate(now, queueingDelay)
	}
}

func (r *uplinkRate) decreaseRate(now, queueingDelay time.Duration) {
	r.decreasedAt, r.decreaseDelay = now+uplinkProbeInterval, queueingDelay
	rate := min(r.bytesPerSecond, max(2*r.peakDeliveryRate, assumedUplinkRate))
	rate *= max(0.5, 1-float64(queueingDelay)/float64(r.getDrainDuration()))
	// A delay that has another cause must not take the rate far below what the uplink has just delivered.
	r.bytesPerSecond = min(r.bytesPerSecond, max(rate, minDeliveryFraction*r.peakDeliveryRate, minUplinkRate))
}

func (r *uplinkRate) hasPauseFailed(now time.Duration) bool {
	return r.pauseDeadline != 0 && !r.isPaused(now)
}

func (r *uplinkRate) getDrainDuration() time.Duration { return max(minDrainDuration, 2*r.referenceRTT) }

func (r *uplinkRate) isPaused(now time.Duration) bool { return now < r.pauseDeadline }

func (r *uplinkRate) getPacingRate(now time.Duration) float64 {
	if r.isPaused(now) {
		return minUplinkRate
	}
	return r.bytesPerSecond
}

// increaseRate is called in each uplinkProbeInterval in which the rate has delayed a message. The queue that
// an increase builds before it shows grows with the square of referenceRTT, so distant references slow it down.
func (r *uplinkRate) increaseRate(now time.Duration) {
	speed := min(1, float64(2*uplinkProbeInterval)/float64(uplinkProbeInterval+r.referenceRTT))
	if elapsed := now - r.decreasedAt; r.decreaseDelay == 0 || elapsed > baselinePeriod {
		r.scaleRate(1 + maxIncrease*max(0.1, speed*speed)*min(1, float64(elapsed)/float64(rampDuration)))
	}
}

// ageEstimates is called in each sweepInterval.
func (r *uplinkRate) ageEstimates(now time.Duration) {
	r.scaleRate(1 + idleIncrease)
	// Distant references report one queue several times. Each decrease would otherwise have a lower floor than the last.
	if isDraining := r.pauseDeadline == 0 && now-r.decreasedAt <= 2*r.getDrainDuration(); !isDraining {
		r.peakDeliveryRate *= 1 - peakDecay
	}
}

func (r *uplinkRate) scaleRate(factor float64) {
	r.bytesPerSecond = min(r.bytesPerSecond*factor, maxUplinkRate)
}
