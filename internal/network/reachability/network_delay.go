package reachability

import (
	"slices"
	"time"
)

const (
	// A round trip is late if it exceeds the link's RTT by minQueueingDelay.
	minQueueingDelay = 150 * time.Millisecond
	maxQueueingDelay = 3 * time.Second
	decayDuration    = 10 * time.Second
	// lateDomainCount failure domains must be late within lateWindow, or all if the node has links to fewer.
	// One site that resumes is no congestion.
	lateDomainCount = 4
	lateWindow      = 2 * time.Second
	// minLateInterval counts the late answers after one stall of this node as one.
	minLateInterval = 30 * time.Millisecond
)

// networkDelay tracks the queueing delay that many of a node's links have in common. Probes,
// retries and dials would add to it, so the node sends fewer and waits longer. Unlike the delay of an event loop,
// nobody can report it: a notice would wait in the same queue.
type networkDelay struct {
	late []roundTrip
	// peak decays linearly to 0 in the decayDuration after peakAt.
	peak, peakAt time.Duration
	// latest holds the last round trips to two different failure domains, the newer first.
	latest [2]roundTrip
}

type roundTrip struct {
	failureDomain     string
	at, queueingDelay time.Duration
}

// recordSample records a round trip to failureDomain that took queueingDelay longer than usual.
// countDomains returns the number of failure domains that could have answered.
func (n *networkDelay) recordSample(now time.Duration, failureDomain string, queueingDelay time.Duration, countDomains func() int) {
	if failureDomain != n.latest[0].failureDomain {
		n.latest[1] = n.latest[0]
	}
	n.latest[0] = roundTrip{failureDomain, now, queueingDelay}
	if queueingDelay < minQueueingDelay || len(n.late) > 0 && now-n.late[len(n.late)-1].at < minLateInterval {
		return
	}
	n.late = slices.DeleteFunc(n.late, func(l roundTrip) bool { return l.failureDomain == failureDomain || now-l.at > lateWindow })
	n.late = append(n.late, n.latest[0])
	if len(n.late) >= lateDomainCount || len(n.late) > 1 && len(n.late) >= countDomains() {
		n.late = slices.Delete(n.late, 0, 1)
		n.raiseDelay(now, queueingDelay)
	}
}

func (n *networkDelay) raiseDelay(now, queueingDelay time.Duration) {
	if delay := min(queueingDelay, maxQueueingDelay); delay > n.getDelay(now) {
		n.peak, n.peakAt = delay, now
	}
}

// getDelay returns the recent peak delay, or 0 if the network is not congested.
func (n *networkDelay) getDelay(now time.Duration) time.Duration {
	if delay := time.Duration(float64(n.peak) * (1 - float64(now-n.peakAt)/float64(decayDuration))); delay >= minQueueingDelay {
		return delay
	}
	return 0
}

// getQueueDelay returns the queue that the node's links share at present. Unlike getDelay, it ends with the first timely
// round trip, so it can hold work back without delaying the recovery from a fault.
func (n *networkDelay) getQueueDelay(now time.Duration) time.Duration {
	return min(n.getDelay(now), max(0, min(n.latest[0].queueingDelay, n.latest[1].queueingDelay)))
}
