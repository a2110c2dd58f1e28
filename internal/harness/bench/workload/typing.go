package workload

import (
	"math/rand/v2"
	"time"
)

const meanBurstLength = 12

// Typing is the arrival process of one editor's edits: bursts of geometric length at MaxRate,
// separated by exponential pauses that give the mean Rate. It advances only during the editor's turns.
type Typing struct {
	// Rate and MaxRate are in edits per second, and Rate is at most MaxRate.
	Rate, MaxRate float64
	// If TurnCount is above 1, the editor types in the period TurnIndex of every TurnCount periods
	// of the length Turn, counted from Origin.
	Turn, Origin         time.Duration
	TurnIndex, TurnCount int
}

// DrawFirstEdit returns the time of the first edit after start. The process starts in its steady
// state, so a group has its full rate at once.
func (t *Typing) DrawFirstEdit(random *rand.Rand, start time.Duration) time.Duration {
	if t.Rate <= 0 {
		return Never
	}
	if random.Float64() >= t.Rate/t.MaxRate {
		return t.addTypingTime(start, t.drawPause(random))
	}
	return t.addTypingTime(start, random.Float64()/t.MaxRate+t.drawBurstEnd(random))
}

// DrawNextEdit returns the time of the edit that follows the one at previous.
func (t *Typing) DrawNextEdit(random *rand.Rand, previous time.Duration) time.Duration {
	return t.addTypingTime(previous, 1/t.MaxRate+t.drawBurstEnd(random))
}

// drawBurstEnd returns a pause in seconds if the burst ends, and otherwise 0.
func (t *Typing) drawBurstEnd(random *rand.Rand) float64 {
	if random.IntN(meanBurstLength) > 0 {
		return 0
	}
	return t.drawPause(random)
}

func (t *Typing) drawPause(random *rand.Rand) float64 {
	return random.ExpFloat64() * meanBurstLength * (1/t.Rate - 1/t.MaxRate)
}

// addTypingTime returns when the editor has had the given seconds of turns since start.
func (t *Typing) addTypingTime(start time.Duration, seconds float64) time.Duration {
	if seconds*float64(max(t.TurnCount, 1)) > Never.Seconds()/2 {
		return Never
	}
	remaining := time.Duration(seconds * float64(time.Second))
	if t.TurnCount <= 1 {
		return start + remaining
	}
	cycle := t.Turn * time.Duration(t.TurnCount)
	firstTurn := t.Origin + t.Turn*time.Duration(t.TurnIndex)
	elapsed := max(start-firstTurn, 0)
	typingTime := elapsed/cycle*t.Turn + min(elapsed%cycle, t.Turn) + remaining
	return firstTurn + typingTime/t.Turn*cycle + typingTime%t.Turn
}

// DrawNextArrival returns the next event after previous of a Poisson process with the given rate.
func DrawNextArrival(random *rand.Rand, previous time.Duration, perSecond float64) time.Duration {
	seconds := random.ExpFloat64() / perSecond
	if seconds > Never.Seconds()/2 {
		return Never
	}
	return previous + time.Duration(seconds*float64(time.Second))
}
