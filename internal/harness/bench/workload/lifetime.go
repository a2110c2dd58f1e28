package workload

import (
	"iter"
	"time"
)

// minSessionFraction of a group's mean session is the shortest one.
const minSessionFraction = 0.02

// lifetime is the period in which one document is open. In a group with a session length, each of the
// group's count slots passes its users' number and rate from one document to the next.
type lifetime struct {
	slot, generation int
	// start is BeforeWarmup in generation 0, and end is Never if the run ends first.
	start, end       time.Duration
	isNew, isDeleted bool
}

func (p *Plan) listLifetimes(group *groupPlan, slot int) iter.Seq[lifetime] {
	return func(yield func(lifetime) bool) {
		current := lifetime{slot: slot, start: BeforeWarmup, end: Never}
		if group.Session.Duration > 0 {
			random := p.NewRandom("sessions "+group.Name, slot)
			for end := -p.Scenario.Warmup.Duration; ; {
				fraction := random.ExpFloat64()
				if current.generation > 0 {
					fraction = max(fraction, minSessionFraction)
				}
				if end += time.Duration(fraction * float64(group.Session.Duration)); end >= p.Scenario.Duration.Duration {
					break
				}
				if current.end, current.isDeleted = end, random.Float64() < group.DeletedFraction; !yield(current) {
					return
				}
				current = lifetime{slot: slot, generation: current.generation + 1, start: end, end: Never, isNew: random.Float64() < group.NewFraction}
			}
		}
		yield(current)
	}
}
