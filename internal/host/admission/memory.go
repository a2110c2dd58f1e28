package admission

import "math"

// The capacity is divided into shareCount shares. Each class leaves one more share free than the class
// before it, and may always hold a quarter of a share of what is free.
const shareCount = 16

// overdraftPercent of the capacity may be taken from the garbage collector's headroom by a class that is below its minimum.
const overdraftPercent = 23

// memoryBudget estimates the node's live memory: the bytes that are reserved now, and the rest of the
// last measurement. Reservations stop a burst before it allocates, and the measurement covers what
// nobody reserves, such as sessions and the catalog.
type memoryBudget struct {
	capacityBytes, unreservedBytes, reservedBytes int
	classBytes                                    [ClassCount]int
	// indexBytes is the part of the class Edit that TryReserveIndex has taken.
	indexBytes int
}

func newMemoryBudget() memoryBudget { return memoryBudget{capacityBytes: math.MaxInt / 2} }

func (m *memoryBudget) addBytes(class Class, sizeBytes int) {
	m.reservedBytes += sizeBytes
	m.classBytes[class] += sizeBytes
}

func (m *memoryBudget) getFreeBytes(class Class) int {
	return m.capacityBytes - m.capacityBytes/shareCount*int(class) - m.unreservedBytes - m.reservedBytes
}

func (m *memoryBudget) getOverdraftBytes() int { return m.capacityBytes / 100 * overdraftPercent }

// canHold lets a class that is below its minimum take one request beyond its share, so that large requests
// do not starve. On a full node only edits have a minimum, because the other classes open documents.
func (m *memoryBudget) canHold(class Class, sizeBytes int) bool {
	return sizeBytes <= m.getFreeBytes(class) || m.isBelowMinimum(class) && (class <= Edit || m.getFreeBytes(Control) > 0)
}

func (m *memoryBudget) isBelowMinimum(class Class) bool {
	return m.classBytes[class] < m.capacityBytes/shareCount/4
}

// tryAdd takes sizeBytes for class if canHold allows that.
func (m *memoryBudget) tryAdd(class Class, sizeBytes int) bool {
	canHold := m.canHold(class, sizeBytes)
	if canHold {
		m.addBytes(class, sizeBytes)
	}
	return canHold
}

// tryAddMoveStep is tryAdd for a step of a move or a repair, whose replica cannot leave memory before that has ended.
// All such steps hold their bytes in the class Repair, and have its minimum even on a full node.
func (m *memoryBudget) tryAddMoveStep(class Class, sizeBytes int) bool {
	canHold := sizeBytes <= m.getFreeBytes(class) || m.isBelowMinimum(Repair)
	if canHold {
		m.addBytes(Repair, sizeBytes)
	}
	return canHold
}

// SetMemory records that the node may have capacityBytes of live memory, and has liveBytes now.
func (c *Controller) SetMemory(capacityBytes, liveBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memory.capacityBytes, c.memory.unreservedBytes = capacityBytes, max(0, liveBytes-c.memory.reservedBytes)
}

// TryReserve is Admit for memory that admitted work is about to allocate, so it ignores the delay. It requires room for
// headroomBytes more, which it does not take. Even the only request of its class must fit within GetMaxBytes.
func (c *Controller) TryReserve(class Class, sizeBytes, headroomBytes int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	canHold := c.memory.canHold(class, sizeBytes+headroomBytes) && (class <= Edit || sizeBytes <= c.getMaxBytes())
	if canHold {
		c.memory.addBytes(class, sizeBytes)
	}
	return canHold
}

// TryReserveMoveStep is AdmitMoveStep that ignores the delay.
func (c *Controller) TryReserveMoveStep(class Class, sizeBytes int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.memory.tryAddMoveStep(class, sizeBytes)
}

// TryReserveIndex takes sizeBytes in the class Edit for an index that edits wait for. Those edits may hold the minimum of
// that class, so one index at a time may exceed the share regardless of it. The caller must call ReleaseIndex.
func (c *Controller) TryReserveIndex(sizeBytes int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	canHold := c.memory.indexBytes == 0 || c.memory.canHold(Edit, sizeBytes)
	if canHold {
		c.memory.indexBytes += sizeBytes
		c.memory.addBytes(Edit, sizeBytes)
	}
	return canHold
}

// ReleaseIndex returns bytes that TryReserveIndex took.
func (c *Controller) ReleaseIndex(sizeBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memory.indexBytes -= sizeBytes
	c.memory.addBytes(Edit, -sizeBytes)
}

// GetMaxBytes returns the most that can be allocated now within the memory of the process, once the cache has given way.
func (c *Controller) GetMaxBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getMaxBytes()
}

func (c *Controller) getMaxBytes() int {
	return c.memory.getFreeBytes(Control) + c.GetCachedBytes() + c.memory.getOverdraftBytes()
}

// GetLimitBytes returns what GetMaxBytes would be on an empty node.
func (c *Controller) GetLimitBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.memory.capacityBytes + c.memory.getOverdraftBytes()
}

// Reserve accounts for bytes that the node holds whether or not it has the capacity. The caller must Release them.
func (c *Controller) Reserve(class Class, sizeBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memory.addBytes(class, sizeBytes)
}

// Release returns bytes that Admit or Reserve took for class.
func (c *Controller) Release(class Class, sizeBytes int) { c.Reserve(class, -sizeBytes) }

// AddLoadedBytes accounts for replicas that are loaded, or unloaded if sizeBytes is negative, before a measurement shows
// them. They belong to no class, so they use up the minimum of none.
func (c *Controller) AddLoadedBytes(sizeBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.memory.reservedBytes += sizeBytes
}

// SetCachedBytes records how many of the reserved bytes the cache holds.
func (c *Controller) SetCachedBytes(sizeBytes int) { c.cachedBytes.Store(int64(sizeBytes)) }

// GetCachedBytes returns the value of the last SetCachedBytes.
func (c *Controller) GetCachedBytes() int { return int(c.cachedBytes.Load()) }

// GetCapacityBytes returns the live memory that the node may have.
func (c *Controller) GetCapacityBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.memory.capacityBytes
}

// GetReservedBytes returns the bytes that class holds.
func (c *Controller) GetReservedBytes(class Class) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.memory.classBytes[class]
}

// GetFreeBytes returns how many more bytes class may hold, apart from its minimum. While the result for
// Background is negative, whatever can be recomputed should be dropped.
func (c *Controller) GetFreeBytes(class Class) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.memory.getFreeBytes(class)
}
