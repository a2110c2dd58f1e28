package offload

import (
	"time"

	"github.com/bivane/fabric/internal/host/admission"
)

const (
	sampleInterval = 100 * time.Millisecond
	// Above targetDelay, an edit waits for longer than the detour to any neighbour would take.
	targetDelay = maxNeighbourRTT + maxNeighbourDelay
	// Neighbours above maxNeighbourDelay have no time for the connections and moves that spilling causes.
	maxNeighbourDelay = 10 * time.Millisecond
	// The delay is a moving average, which loses a fifth between two samples after a stall has ended. So a
	// sample is busy only if it has at least minRetainedPercent of the one before, and one stall counts once.
	minRetainedPercent = 90
	// The share starts to rise once busy samples outnumber the others by toleratedSampleCount, so that a burst
	// of reconnections displaces nobody. It rises at once at a delay at which the node refuses requests.
	toleratedSampleCount = 30
	// The share goes from 0 to 1 in riseDuration, and back in fallDuration, or as fast as it rose if the neighbours are busy.
	riseDuration = 500 * time.Millisecond
	fallDuration = time.Minute
)

// rule derives the share from periodic samples of the delay.
type rule struct {
	share     float64
	busyCount int
	lastDelay time.Duration
}

func (r *rule) isIdle() bool { return r.share == 0 && r.lastDelay <= targetDelay && r.busyCount == 0 }

// recordSample starts to spill only if isGrowing. Spilling cannot relieve a node of other load, such as an import.
func (r *rule) recordSample(delay, neighbourDelay time.Duration, isGrowing bool) {
	isHigh := neighbourDelay <= maxNeighbourDelay && delay > targetDelay
	switch {
	case !isHigh || !isGrowing && r.share == 0 || delay < r.lastDelay*minRetainedPercent/100:
		r.busyCount = max(0, r.busyCount-1)
	case r.busyCount < toleratedSampleCount && delay < admission.MaxDelay:
		r.busyCount++
	default:
		r.share = min(1, r.share+float64(sampleInterval)/float64(riseDuration))
	}
	if neighbourDelay > maxNeighbourDelay {
		r.share = max(0, r.share-float64(sampleInterval)/float64(riseDuration))
	} else if !isHigh {
		r.share = max(0, r.share-float64(sampleInterval)/float64(fallDuration))
	}
	r.lastDelay = delay
}
