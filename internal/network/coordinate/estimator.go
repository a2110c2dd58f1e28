package coordinate

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	maxObservations = 128
	// errorGain is the weight of one observation in Coordinate.Error.
	errorGain = 0.1
	// errorFloor bounds the weight of a remote coordinate that claims a very low error.
	errorFloor = 0.1
	// rttOffset, in milliseconds, keeps very short paths from dominating relative errors.
	rttOffset = 10.0
	// outlierThreshold is the relative residual above which a spring's force stops growing.
	outlierThreshold = 0.03
	// At temperature 1, rttOffset and the outlier threshold are this many milliseconds higher. Favouring
	// short paths or discounting outliers before the global shape is right ends in a local minimum.
	initialRTTOffset, initialOutlierOffset = 1000.0, 100.0

	// coolingRate is about the fraction by which the temperature falls while each spring is renewed once.
	coolingRate    = 0.1
	iterationCount = 8
	heightGain     = 0.25
	// gravityScale is the distance from the origin, in milliseconds, at which gravity moves a
	// coordinate by 1 ms in each update.
	gravityScale = 500.0
	// minImprovement is the fraction of the stress that an update must remove to be applied.
	minImprovement = 0.005
)

// observation is a spring to another site, whose rest length is the measured RTT.
type observation struct {
	siteID uint64
	remote Coordinate
	rtt    float64
}

// Estimator maintains one node's coordinate. Classic Vivaldi takes one step for each sample, which
// needs hundreds of samples and lets the busiest link dominate. An Estimator keeps the last
// observation of each recent site and relaxes all of those springs together.
type Estimator struct {
	random  *rand.Rand
	current Coordinate
	// temperature falls from 1 more slowly than the error, which near sites alone can make low.
	temperature float64
	// observations has one entry for each site, oldest first.
	observations []observation
}

// NewEstimator returns an estimator that starts at initial.
func NewEstimator(random *rand.Rand, initial Coordinate) *Estimator {
	return &Estimator{random: random, current: initial, temperature: initial.Error * initial.Error}
}

// Coordinate returns the current coordinate.
func (e *Estimator) Coordinate() Coordinate { return e.current }

// Observe records the RTT to a site that is at remote. Update applies it.
func (e *Estimator) Observe(siteID uint64, remote Coordinate, rtt time.Duration) {
	e.Forget(siteID)
	if len(e.observations) == maxObservations {
		e.observations = slices.Delete(e.observations, 0, 1)
	}
	milliseconds := float64(rtt) / float64(time.Millisecond)
	e.observations = append(e.observations, observation{siteID, remote, milliseconds})
	relativeError := math.Abs(e.current.computeDistance(remote)-milliseconds) / max(milliseconds, rttOffset)
	e.current.Error += errorGain * (min(relativeError, MaxError) - e.current.Error)
	e.temperature *= 1 - coolingRate/float64(len(e.observations))
}

// Forget discards the observation of a site.
func (e *Estimator) Forget(siteID uint64) {
	e.observations = slices.DeleteFunc(e.observations, func(entry observation) bool { return entry.siteID == siteID })
}

// Update moves the coordinate toward the equilibrium of its springs. It skips a move that gains
// little, so that a converged system stops drifting and cached coordinates stay valid.
func (e *Estimator) Update() {
	if len(e.observations) == 0 {
		return
	}
	candidate, initialStress := e.relaxSprings(e.current)
	stress := initialStress
	for range iterationCount {
		candidate, stress = e.relaxSprings(candidate)
	}
	if stress < initialStress*(1-minImprovement) {
		gravity := min(candidate.vector.computeLength()/(gravityScale*gravityScale), 0.5)
		candidate.vector = candidate.vector.addScaled(candidate.vector, -gravity)
		e.current = candidate
	}
}

// relaxSprings moves start by the weighted mean of the spring forces. It also returns the stress
// at start: the weighted sum of the absolute residuals.
func (e *Estimator) relaxSprings(start Coordinate) (Coordinate, float64) {
	var force vector
	var heightForce, totalWeight, stress float64
	temperature := max(e.temperature, start.Error*start.Error)
	for index := range e.observations {
		entry := &e.observations[index]
		direction := start.vector.addScaled(entry.remote.vector, -1)
		length := direction.computeLength()
		residual := entry.rtt - length - start.height - entry.remote.height
		if length < 1e-6 {
			direction = e.drawDirection()
			length = direction.computeLength()
		}
		scale, uncertainty := entry.rtt+rttOffset, entry.remote.Error+errorFloor
		weight := float64(index+1) / ((scale + initialRTTOffset*temperature) * uncertainty * uncertainty)
		stress += weight * math.Abs(residual)
		weight /= max(1, math.Abs(residual)/(outlierThreshold*scale+initialOutlierOffset*temperature))
		force = force.addScaled(direction, weight*residual/length)
		heightForce += weight * residual
		totalWeight += weight
	}
	start.vector = start.vector.addScaled(force, 1/totalWeight)
	start.height = max(0, start.height+heightGain*(1-start.Error)*heightForce/totalWeight)
	return start, stress
}

func (e *Estimator) drawDirection() (direction vector) {
	for index := range direction {
		direction[index] = e.random.NormFloat64()
	}
	return direction
}
