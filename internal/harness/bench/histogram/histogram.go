// Package histogram is a sparse, mergeable histogram of signed and infinite values.
//
// An HDR histogram does not fit the bench: excess latency can be negative, an edit that is never
// acknowledged is infinite, and a timeline needs thousands of small histograms.
package histogram

import (
	"maps"
	"math"
	"slices"
)

const (
	float32MantissaBits = 23
	// mantissaBits makes buckets at most 0.4% wide, and integers up to 512 exact.
	mantissaBits = 8
	// coarseStep is how many buckets RecordCoarse combines, for a width of at most 3%.
	coarseStep = 8
	keyShift   = float32MantissaBits - mantissaBits
)

// Histogram counts values. The zero value is empty, and the JSON encoding loses nothing.
type Histogram struct {
	// Buckets maps a bucket key, which rises with the value, to the count of finite values.
	Buckets       map[int32]uint64 `json:"buckets,omitempty"`
	FiniteCount   uint64           `json:"finite_count,omitempty"`
	InfiniteCount uint64           `json:"infinite_count,omitempty"`
	FiniteSum     float64          `json:"finite_sum,omitempty"`
	FiniteMax     float64          `json:"finite_max,omitempty"`
}

// getKey returns the key of the lowest bucket whose upper bound is at least value.
func getKey(value float64) int32 {
	bits := math.Float32bits(float32(math.Abs(value)))
	if value < 0 {
		return -int32(bits >> keyShift)
	}
	return int32((bits + 1<<keyShift - 1) >> keyShift)
}

func getUpperBound(key int32) float64 {
	if key < 0 {
		return -getUpperBound(-key)
	}
	return float64(math.Float32frombits(uint32(key) << keyShift))
}

// Record counts value, which may be positive infinity.
func (h *Histogram) Record(value float64) { h.addToBucket(getKey(value), value, 1) }

// RecordMany counts value count times.
func (h *Histogram) RecordMany(value float64, count uint64) {
	h.addToBucket(getKey(value), value, count)
}

// RecordCoarse is Record with wider buckets, for histograms that must stay small.
func (h *Histogram) RecordCoarse(value float64) {
	h.addToBucket((getKey(value)+coarseStep-1)&^(coarseStep-1), value, 1)
}

func (h *Histogram) addToBucket(key int32, value float64, count uint64) {
	if count == 0 || math.IsInf(value, 1) {
		h.InfiniteCount += count
		return
	}
	h.addTotals(count, value*float64(count), value)
	h.Buckets[key] += count
}

func (h *Histogram) addTotals(count uint64, sum, maximum float64) {
	if h.FiniteCount == 0 {
		h.Buckets, h.FiniteMax = map[int32]uint64{}, maximum
	}
	h.FiniteCount += count
	h.FiniteSum += sum
	h.FiniteMax = max(h.FiniteMax, maximum)
}

// Merge adds the values of other.
func (h *Histogram) Merge(other *Histogram) {
	h.InfiniteCount += other.InfiniteCount
	if other.FiniteCount == 0 {
		return
	}
	h.addTotals(other.FiniteCount, other.FiniteSum, other.FiniteMax)
	for key, count := range other.Buckets {
		h.Buckets[key] += count
	}
}

// Count returns the number of values.
func (h *Histogram) Count() uint64 { return h.FiniteCount + h.InfiniteCount }

// Mean returns the exact mean, or 0 if the histogram is empty.
func (h *Histogram) Mean() float64 {
	if h.InfiniteCount > 0 {
		return math.Inf(1)
	}
	return h.FiniteSum / float64(max(h.FiniteCount, 1))
}

// Quantile returns the nearest-rank quantile for a fraction in (0, 1], rounded up to its bucket's
// bound so that it never understates a latency. It returns 0 if the histogram is empty.
func (h *Histogram) Quantile(fraction float64) float64 {
	const roundingTolerance = 1e-6
	rank := uint64(math.Ceil(fraction*float64(h.Count()) - roundingTolerance))
	if rank > h.FiniteCount {
		return math.Inf(1)
	}
	var cumulative uint64
	for _, key := range slices.Sorted(maps.Keys(h.Buckets)) {
		cumulative += h.Buckets[key]
		if cumulative >= rank && cumulative < h.FiniteCount {
			return getUpperBound(key)
		}
	}
	return h.FiniteMax
}

// CountBucket returns the number of values in the bucket of value.
func (h *Histogram) CountBucket(value float64) uint64 { return h.Buckets[getKey(value)] }
