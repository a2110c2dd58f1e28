package nearest

import (
	"math"

	"github.com/bivane/fabric/client/protocol"
)

const (
	// The error of a predicted RTT is about absoluteErrorMs plus relativeError times that RTT.
	absoluteErrorMs = 2.0
	relativeError   = 0.12
	// estimateErrorMs is added for an RTT that no ping has measured.
	estimateErrorMs = 3.0
	// minUnansweredLikelihood allows for a near site that does not answer because it is down.
	minUnansweredLikelihood = 0.05
	// Access RTTs above typicalAccessMs are increasingly unlikely.
	typicalAccessMs = 80.0
	// A hypothesis with less than this fraction of the mean probability is ignored.
	minProbabilityFraction = 0.01

	coordinateUnitMs = 0.1
	unknownRTTMs     = 300.0
)

// hypothesis is that the client is beside one site.
type hypothesis struct {
	siteIndex   int
	probability float64
	// distanceMs is from that site to the nearest probed site.
	distanceMs float32
}

// belief is a probability distribution of the client's location.
type belief []hypothesis

// newBelief weighs each of locations by the RTTs of landmarks, and by the lower bounds of unanswered.
func newBelief(locations, landmarks, unanswered []*site) (likely belief) {
	likelihoods, total := make([]float64, len(locations)), 0.0
	for index, location := range locations {
		likelihoods[index] = computeLikelihood(location, landmarks, unanswered)
		total += likelihoods[index]
	}
	for index := range locations {
		if probability := likelihoods[index] / total; probability*float64(len(locations)) > minProbabilityFraction {
			likely = append(likely, hypothesis{index, probability, math.MaxFloat32})
		}
	}
	likely.addProbes(landmarks...)
	return likely
}

// computeLikelihood fits the access RTT, which is part of every measurement, and rates what that leaves
// unexplained. The errors have heavy tails, because some routes take a detour that no coordinate predicts.
func computeLikelihood(location *site, landmarks, unanswered []*site) float64 {
	var weightedSum, totalWeight float64
	for _, landmark := range landmarks {
		excessMs, errorMs := compareRTT(location, landmark)
		weightedSum += excessMs / square(errorMs)
		totalWeight += 1 / square(errorMs)
	}
	accessMs := max(0, weightedSum/totalWeight)
	likelihood := computeDensity(accessMs/typicalAccessMs) / math.Sqrt(totalWeight)
	for _, landmark := range landmarks {
		excessMs, errorMs := compareRTT(location, landmark)
		likelihood *= computeDensity((excessMs-accessMs)/errorMs) / errorMs
	}
	for _, landmark := range unanswered {
		excessMs, errorMs := compareRTT(location, landmark)
		likelihood *= max(minUnansweredLikelihood, computeDensity(max(0, excessMs-accessMs)/errorMs))
	}
	return likelihood
}

// compareRTT returns by how much the client's RTT to landmark exceeds that from location, and the latter's error.
func compareRTT(location, landmark *site) (excessMs, errorMs float64) {
	distanceMs := float64(landmark.distancesMs[location.index])
	errorMs = absoluteErrorMs + relativeError*distanceMs
	if landmark.phase != measured {
		errorMs += estimateErrorMs
	}
	return landmark.rttMs - distanceMs, errorMs
}

// computeDensity is proportional to the density of a t-distribution with three degrees of freedom.
func computeDensity(deviation float64) float64 { return 1 / square(1+square(deviation)) }

func (b belief) addProbes(targets ...*site) {
	for _, target := range targets {
		for index := range b {
			b[index].distanceMs = min(b[index].distanceMs, target.distancesMs[b[index].siteIndex])
		}
	}
}

// selectBest returns the candidate that most lowers the expected cost, or nil if none does by minGain.
func (b belief) selectBest(candidates []*site) (best *site) {
	bestGain := minGain
	for _, candidate := range candidates {
		gain := 0.0
		for _, next := range b {
			if distanceMs := candidate.distancesMs[next.siteIndex]; distanceMs < next.distanceMs {
				gain += next.probability * (computeCost(next.distanceMs) - computeCost(distanceMs))
			}
		}
		if gain > bestGain {
			best, bestGain = candidate, gain
		}
	}
	return best
}

// computeCost is concave, so that the last few milliseconds still earn a probe.
func computeCost(distanceMs float32) float64 {
	return math.Sqrt(1 + float64(distanceMs))
}

// predictRTTMs returns the RTT between two sites. Their coordinates may be nil.
func predictRTTMs(a, b *protocol.Coordinate) float64 {
	if a == nil || b == nil || len(a.Vector) != len(b.Vector) {
		return unknownRTTMs
	}
	sum := 0.0
	for index := range a.Vector {
		sum += square(float64(a.Vector[index]) - float64(b.Vector[index]))
	}
	return coordinateUnitMs * (math.Sqrt(sum) + float64(a.Height) + float64(b.Height))
}

func square(value float64) float64 { return value * value }
