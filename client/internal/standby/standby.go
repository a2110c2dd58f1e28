// Package standby has the rules of a standby connection that both client libraries follow.
// testdata/rules.json holds the cases that each must decide alike.
package standby

import "slices"

const (
	// maxCandidateCount sites take turns, so that one without capacity or a working node is not the only choice.
	maxCandidateCount = 2
	// pongMarginMs and two RTTs are the time for an answer from a node that another one takes for failed.
	pongMarginMs   = 25
	queueingFactor = 3
)

// Site is a site in the client's order of preference.
type Site struct {
	// FailureDomain is empty if it is unknown.
	FailureDomain string
	// IsUsable is false for a site that has no URL, or has sent the client away.
	IsUsable bool
}

// ChooseSite returns the index of the site for a standby, or -1. It omits the sites before currentIndex,
// which the client has left. failureCount is the number of consecutive attempts that have failed.
func ChooseSite(sites []Site, currentIndex, failureCount int) int {
	if currentIndex < 0 {
		return -1
	}
	domains := []string{sites[currentIndex].FailureDomain}
	var candidates []int
	for index := currentIndex + 1; index < len(sites) && len(candidates) < maxCandidateCount; index++ {
		if site := sites[index]; site.IsUsable && (site.FailureDomain == "" || !slices.Contains(domains, site.FailureDomain)) {
			candidates, domains = append(candidates, index), append(domains, site.FailureDomain)
		}
	}
	if len(candidates) == 0 {
		return -1
	}
	return candidates[failureCount%len(candidates)]
}

// Primary is the state of the connection that the client uses.
type Primary string

// The values of Primary.
const (
	// Answering has no unanswered ping, and Pinged has one.
	Answering Primary = "answering"
	Pinged    Primary = "pinged"
	// Excused has a notice that its node is busy, or a large transfer.
	Excused Primary = "excused"
	// Lost has ended without a reason from its node.
	Lost Primary = "lost"
	// Isolated has ended with "site_isolated".
	Isolated Primary = "isolated"
)

// Situation is what a client with an open standby connection knows.
type Situation struct {
	Primary Primary
	// HasFailureWarning is set if the standby's node has just called the primary failed.
	HasFailureWarning bool
	// IsIdle is set if no edit or request waits.
	IsIdle bool
	// These describe a primary that is Pinged.
	PingAgeMs, RTTMs, QueueingDelayMs float64
}

// ComputeTakeoverDelay returns after how many milliseconds the standby replaces the primary, unless that answers
// meanwhile. isDue is false if it does not. A warning alone never suffices: the two nodes may only have lost each other.
// An idle client needs one, because the standby's node paces them, and so lets the typists of a crowd in first.
func ComputeTakeoverDelay(s Situation) (delayMs float64, isDue bool) {
	switch {
	case s.Primary == Isolated && !s.IsIdle, (s.Primary == Isolated || s.Primary == Lost) && s.HasFailureWarning:
		return 0, true
	case s.Primary == Pinged && s.HasFailureWarning:
		return max(0, 2*s.RTTMs+pongMarginMs+queueingFactor*s.QueueingDelayMs-s.PingAgeMs), true
	default:
		return 0, false
	}
}
