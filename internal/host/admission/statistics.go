package admission

import "time"

// Statistics describes a node's load.
type Statistics struct {
	Classes [ClassCount]ClassStatistics
	// UsedBytes is the estimate of live memory that Admit compares with CapacityBytes.
	UsedBytes, CapacityBytes int
	// ShareRefusalCount counts the refusals of CheckShare.
	ShareRefusalCount uint64
}

// ClassStatistics describes the work of one class.
type ClassStatistics struct {
	// Delay is the result of GetDelay.
	Delay time.Duration
	// RunDuration is the total duration of the class's events.
	RunDuration   time.Duration
	RefusalCount  uint64
	ReservedBytes int
}

// GetStatistics does not wait for the event loop.
func (c *Controller) GetStatistics() Statistics {
	now := c.config.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	statistics := Statistics{UsedBytes: c.memory.unreservedBytes + c.memory.reservedBytes, CapacityBytes: c.memory.capacityBytes}
	statistics.ShareRefusalCount = c.shareRefusalCount
	for class := range ClassCount {
		statistics.Classes[class] = ClassStatistics{
			Delay: c.getDelay(class, now), RunDuration: c.runDurations[class],
			RefusalCount: c.refusalCounts[class], ReservedBytes: c.memory.classBytes[class],
		}
	}
	return statistics
}

// IsOverloaded reports that users notice the load: the node is busy, or senders of edits or reads that it has
// refused may still be waiting to retry.
func (c *Controller) IsOverloaded() bool {
	now := c.config.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getDelay(Read, now) >= BusyDelay || now < c.refusingUntil
}
