package testbed

import (
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
)

// LoadedReplicaBytes is what the simulator charges for a loaded replica. It exceeds the engine's own estimate, as a real heap may.
const LoadedReplicaBytes = 8 << 10

// CountReservedBytes returns the bytes that the work of all classes holds on the running node.
func CountReservedBytes(node *world.Node) (sizeBytes int) {
	for class := range admission.ClassCount {
		sizeBytes += node.Environment().Admission.GetReservedBytes(class)
	}
	return sizeBytes
}

// MeasureMemory returns the live memory of the running node: its reservations, its catalog and its loaded replicas.
func MeasureMemory(node *world.Node) int {
	engine := GetFabric(node).Engine()
	return CountReservedBytes(node) + engine.Catalog().GetResidentBytes() + engine.Statistics().LoadedReplicas*LoadedReplicaBytes
}

// MemoryMeter stands in for the garbage collector, after each run of which a real node learns its live memory.
type MemoryMeter struct {
	// OtherBytes is added to the measurement of each node.
	OtherBytes int
	// PeakBytes is the highest measurement of any node.
	PeakBytes int
}

// LimitMemory gives every boot of every node capacityBytes of live memory, and measures that in each PollInterval.
func (c *Cluster) LimitMemory(capacityBytes int) *MemoryMeter {
	meter := &MemoryMeter{}
	var measureNodes func()
	measureNodes = func() {
		for _, node := range c.Nodes() {
			if node.IsRunning() {
				liveBytes := MeasureMemory(node) + meter.OtherBytes
				node.Environment().Admission.SetMemory(capacityBytes, liveBytes)
				meter.PeakBytes = max(meter.PeakBytes, liveBytes)
			}
		}
		c.AfterFunc(PollInterval, measureNodes)
	}
	measureNodes()
	return meter
}
