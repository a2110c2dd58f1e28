package world

import (
	"slices"
	"time"
)

// Downlink is a capacity that the busy connections from other sites share equally.
type Downlink struct {
	BytesPerSecond int
	busySenders    []*endpoint
}

// shareCapacity returns the time that a segment of sender needs at its present share.
func (d *Downlink) shareCapacity(sender *endpoint, now time.Duration, sizeBytes int) time.Duration {
	if d.BytesPerSecond == 0 {
		return 0
	}
	d.busySenders = append(slices.DeleteFunc(d.busySenders, func(other *endpoint) bool { return other == sender || other.nextSegmentAt < now }), sender)
	return getTransmissionTime(sizeBytes*len(d.busySenders), d.BytesPerSecond)
}
