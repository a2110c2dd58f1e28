package host

import (
	"errors"
	"math/bits"
)

// ErrNoDiskSpace is wrapped by the refusal of a new document for which too few nodes have the space.
var ErrNoDiskSpace = errors.New("nodes are short of disk space")

// DiskSpace is a measurement of a node's disk.
type DiskSpace struct {
	// FreeBytes includes the part of the reserve that is still unused.
	FreeBytes, SizeBytes int64
	// ReserveBytes is what the store needs for its log, a flush and a compaction, without which it cannot delete data.
	ReserveBytes int64
	// MarginBytes is the space above the reserve in which the DiskPressure rises.
	MarginBytes int64
}

// GetSpareBytes returns the free space above the reserve and the margin, which new replicas may take.
func (s DiskSpace) GetSpareBytes() int64 { return s.FreeBytes - s.ReserveBytes - s.MarginBytes }

// IsLow reports whether the pressure is above PressureNone.
func (s DiskSpace) IsLow() bool { return s.GetSpareBytes() < 0 }

// DiskPressure says how much of its margin a disk has lost, in equal steps. With each step, documents of a quarter
// of the size leave the node, and two steps later they stop growing on it. The documents that fill a disk are thus
// the first to be affected. The values are sent to other nodes.
type DiskPressure uint8

const (
	// PressureNone is the only pressure at which a node takes new replicas.
	PressureNone DiskPressure = 0
	// PressureExhausted has only the reserve left, and takes only writes that let a document shrink.
	PressureExhausted DiskPressure = 12
	// PressureCritical has lost a quarter of the reserve too, and takes only deletions and the writes of home shards.
	PressureCritical DiskPressure = 13

	// departureStepCount is how many steps before its last one a document starts to leave.
	departureStepCount = 2
	// A document of up to smallDocumentBytes grows until PressureExhausted.
	smallDocumentBytes = 1 << 10
)

// GetPressure returns the pressure that follows previous. It falls half a step late, so that it does not oscillate.
func (s DiskSpace) GetPressure(previous DiskPressure) DiskPressure {
	delayed := s
	delayed.FreeBytes -= s.MarginBytes / int64(2*PressureExhausted)
	return max(s.computePressure(), min(previous, delayed.computePressure()))
}

func (s DiskSpace) computePressure() DiskPressure {
	switch lostBytes := -s.GetSpareBytes(); {
	case lostBytes <= 0:
		return PressureNone
	case lostBytes < s.MarginBytes:
		return 1 + DiskPressure(lostBytes*int64(PressureExhausted-1)/s.MarginBytes)
	case lostBytes < s.MarginBytes+s.ReserveBytes/4:
		return PressureExhausted
	default:
		return PressureCritical
	}
}

// GetGrowthLimit returns the highest pressure at which a document may grow to sizeBytes.
func GetGrowthLimit(sizeBytes uint64) DiskPressure {
	stepCount := (bits.Len64((max(sizeBytes, 1)-1)/smallDocumentBytes) + 1) / 2
	return DiskPressure(max(int(PressureExhausted)-1-stepCount, departureStepCount))
}

// GetDepartureLimit returns the highest pressure at which a node keeps a growing document of sizeBytes.
func GetDepartureLimit(sizeBytes uint64) DiskPressure {
	return GetGrowthLimit(sizeBytes) - departureStepCount
}
