package routing

import (
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

// A large request outlasts its deadline for as long as it makes progress, which only the node that holds it can see. On its way
// that is the link, which fails the call once its connection is silent. At the owner it is the commit of the request's parts, and
// the owner answers with a timeout when that stops. Each node that holds the request tells its sender so, in case the answer is lost.
const (
	// largeRequestBytes exceeds every request, with its overhead, whose client gets no notice of progress from its gateway.
	largeRequestBytes = 80 << 10
	// nominalBytesPerSecond gives a large request the time in which it needs no progress.
	nominalBytesPerSecond = 2 << 20
	// minBytesPerSecond ends a request that waits behind the commits of others for ever.
	minBytesPerSecond = 8 << 10
	// stallTimeout is the time for one log entry of 128 KiB to reach two followers, which takes an uplink of 26 KiB/s.
	stallTimeout, stallCheckInterval = 2 * timeouts.Request, time.Second
	// MaxTimeout is longer than a router holds any request that makes no progress.
	MaxTimeout = 3*timeouts.Request + service.MaxDocumentBytes/nominalBytesPerSecond*time.Second
)

// GetTimeout returns how long a router retries a request of sizeBytes.
func GetTimeout(sizeBytes int) time.Duration {
	return timeouts.RequestDeadline + time.Duration(sizeBytes)*time.Second/nominalBytesPerSecond
}

// GetExtension returns how long a request of sizeBytes may continue after GetTimeout, while it makes progress. It is 0 for
// a small request, and while the owner may run a release that does not answer a stalled one.
func GetExtension(env *host.Environment, sizeBytes int) time.Duration {
	if sizeBytes <= largeRequestBytes || !env.ClusterVersion.IsFinalized() {
		return 0
	}
	return time.Duration(sizeBytes) * time.Second / minBytesPerSecond
}

// watchCommits calls onStall after deadline, once this node has applied no entry as the owner of key for stallTimeout,
// or extension has passed. The caller stops the timer once the request has an answer.
func (r *Router) watchCommits(key string, deadline, extension time.Duration, onStall func()) (timer *host.Timer) {
	getAppliedIndex := func() (index uint64) {
		if replica := r.engine.Find(key); replica != nil && replica.IsOwner() {
			_, index = replica.AppliedRange()
		}
		return index
	}
	clock, lastIndex := r.env.Clock, getAppliedIndex()
	progressAt := clock.Now()
	timer = clock.AfterFunc(stallCheckInterval, func() {
		if index := getAppliedIndex(); index > lastIndex {
			lastIndex, progressAt = index, clock.Now()
		}
		if clock.Now() < min(max(deadline, progressAt+stallTimeout), deadline+extension) {
			timer.Reset(stallCheckInterval)
		} else {
			onStall()
		}
	})
	return timer
}
