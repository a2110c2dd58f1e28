package liveness

import (
	"slices"
	"time"
)

const (
	// A round trip is late if it exceeds the link's RTT by minQueueingDelay.
	minQueueingDelay = 150 * time.Millisecond
	maxQueueingDelay = 3 * time.Second
	// lateDomainCount failure domains must be late within lateWindow. One site that resumes is no congestion.
	lateDomainCount = 4
	lateWindow      = 2 * time.Second
	// minLateInterval counts the late answers after one stall of this node as one.
	minLateInterval = 30 * time.Millisecond
)

// CongestionEstimator tracks the queueing delay that many of a node's links have in common. Probes,
// retries and dials would add to it, so the node sends fewer and waits longer. The zero value is ready for use.
type CongestionEstimator struct {
	late  []lateRoundTrip
	delay decayingPeak
}

type lateRoundTrip struct {
	failureDomain string
	at            time.Duration
}

// Observe records a round trip to failureDomain that took queueingDelay longer than usual.
func (c *CongestionEstimator) Observe(now time.Duration, failureDomain string, queueingDelay time.Duration) {
	if queueingDelay < minQueueingDelay || len(c.late) > 0 && now-c.late[len(c.late)-1].at < minLateInterval {
		return
	}
	c.late = slices.DeleteFunc(c.late, func(l lateRoundTrip) bool { return l.failureDomain == failureDomain || now-l.at > lateWindow })
	c.late = append(c.late, lateRoundTrip{failureDomain, now})
	if len(c.late) == lateDomainCount {
		c.late = slices.Delete(c.late, 0, 1)
		c.delay.recordSample(now, min(queueingDelay, maxQueueingDelay))
	}
}

// Estimate returns the recent peak delay, or 0 if the network is not congested.
func (c *CongestionEstimator) Estimate(now time.Duration) time.Duration {
	if delay := c.delay.Estimate(now); delay >= minQueueingDelay {
		return delay
	}
	return 0
}
