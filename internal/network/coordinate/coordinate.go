// Package coordinate predicts round-trip times with Vivaldi network coordinates: a Euclidean vector
// and a height for each node, fitted to filtered RTT measurements.
package coordinate

import (
	"math"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	dimensionCount = 5
	// MaxError is the error of a coordinate that no measurement supports.
	MaxError = 1.0
	// maxMagnitude bounds each component of a valid coordinate, in milliseconds.
	maxMagnitude = 1e6
)

type vector [dimensionCount]float64

// addScaled returns v + factor*other.
func (v vector) addScaled(other vector, factor float64) vector {
	for index := range v {
		v[index] += factor * other[index]
	}
	return v
}

func (v vector) computeLength() float64 {
	sum := 0.0
	for _, component := range v {
		sum += component * component
	}
	return math.Sqrt(sum)
}

// Coordinate is a point in the latency space, whose unit is the millisecond.
type Coordinate struct {
	vector vector
	// height models the access link, which every path of the node crosses.
	height float64
	// Error is the moving average of the relative error of the coordinate's predictions.
	Error float64
}

// Origin returns the coordinate of a node without measurements.
func Origin() Coordinate { return Coordinate{Error: MaxError} }

// EstimateRTT returns the predicted RTT between two coordinates.
func (c Coordinate) EstimateRTT(other Coordinate) time.Duration {
	return toDuration(c.computeDistance(other))
}

// MeasureDisplacement returns the most that replacing c with other changes any prediction.
func (c Coordinate) MeasureDisplacement(other Coordinate) time.Duration {
	return toDuration(c.vector.addScaled(other.vector, -1).computeLength() + math.Abs(c.height-other.height))
}

func (c Coordinate) computeDistance(other Coordinate) float64 {
	return c.vector.addScaled(other.vector, -1).computeLength() + c.height + other.height
}

// Encode returns the wire form of c.
func (c Coordinate) Encode() *wire.Coordinate {
	encoded := &wire.Coordinate{Vector: make([]float32, dimensionCount), Height: float32(c.height), Error: float32(c.Error)}
	for index, component := range c.vector {
		encoded.Vector[index] = float32(component)
	}
	return encoded
}

// Decode parses a wire coordinate. It returns false if encoded is nil, has another dimension count
// or has a value that is out of range or NaN.
func Decode(encoded *wire.Coordinate) (Coordinate, bool) {
	if len(encoded.GetVector()) != dimensionCount {
		return Origin(), false
	}
	decoded := Coordinate{height: float64(encoded.Height), Error: float64(encoded.Error)}
	for index, component := range encoded.Vector {
		decoded.vector[index] = float64(component)
	}
	if decoded.vector.computeLength()+decoded.height < maxMagnitude && decoded.height >= 0 &&
		decoded.Error >= 0 && decoded.Error <= MaxError {
		return decoded, true
	}
	return Origin(), false
}

func toDuration(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
