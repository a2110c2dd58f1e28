package impairment

import (
	"slices"
	"time"
)

const (
	// A delay is confirmed by a round that shows it, if confirmingRoundCount of the last windowRoundCount rounds do.
	// They need not be consecutive, so a delay that flaps is confirmed too.
	confirmingRoundCount = 5
	windowRoundCount     = 16
	// maxRevisedRoundCount keeps the late answers after one outage from confirming a delay.
	maxRevisedRoundCount = confirmingRoundCount - 3
	// A fault that returns after its hold period, but within maxRelapsePause, is then held for twice that pause.
	minHoldPeriod   = 40 * time.Second
	maxRelapsePause = 5 * time.Minute
)

// hold is the time for which a node's impairments are published after a symptom.
type hold struct{ period, symptomAt time.Duration }

// recordSymptom returns when a hold that starts now ends.
func (h *hold) recordSymptom(now time.Duration) time.Duration {
	switch pause := now - h.symptomAt; {
	case pause < h.period:
	case h.period > 0 && pause <= maxRelapsePause:
		h.period = 2 * pause
	default:
		h.period = minHoldPeriod
	}
	h.symptomAt = now
	return now + h.period
}

// symptom is one kind of delay.
type symptom struct {
	// recent holds the delay of the last rounds, newest first, or 0 for those that showed none.
	recent [windowRoundCount]time.Duration
	// A delay is published from publishedAt until heldUntil.
	delay, publishedAt, heldUntil time.Duration
}

// countRounds returns how many of the recent rounds showed the delay.
func (s *symptom) countRounds() (count int) {
	for _, delay := range s.recent {
		if delay > 0 {
			count++
		}
	}
	return count
}

// getConfirmedDelay returns the median of the recent delays if the last round confirms them, or 0.
func (s *symptom) getConfirmedDelay() time.Duration {
	count := s.countRounds()
	if s.recent[0] == 0 || count < confirmingRoundCount {
		return 0
	}
	sorted := s.recent
	slices.Sort(sorted[:])
	return sorted[windowRoundCount-1-count/2]
}

// reviseRounds sets the delay of the last roundCount rounds.
func (s *symptom) reviseRounds(roundCount int, delay time.Duration) {
	for index := range roundCount {
		s.recent[index] = delay
	}
}

// recordRound reports whether the round has confirmed the delay.
func (s *symptom) recordRound(delay, now time.Duration, held *hold) (isConfirmed bool) {
	copy(s.recent[1:], s.recent[:])
	s.recent[0] = delay
	// Each change spreads through the cluster, so a similar delay only extends the published one.
	confirmed := s.getConfirmedDelay()
	switch {
	case confirmed == 0 && now >= s.heldUntil:
		s.delay = 0
	case confirmed > s.delay*3/2 || now >= s.heldUntil:
		if s.delay == 0 {
			s.publishedAt = now
		}
		s.delay, s.heldUntil = confirmed, held.recordSymptom(now)
	case confirmed > s.delay/2:
		s.heldUntil = held.recordSymptom(now)
	case confirmed > 0:
		// A smaller delay does not extend the published one, but it is no pause of the fault either.
		held.recordSymptom(now)
	}
	return confirmed > 0
}
