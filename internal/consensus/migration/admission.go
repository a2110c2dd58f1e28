package migration

import (
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	maxQueueLength = 16384
	// minCostBytes charges for the configuration entries and the election of a small move.
	minCostBytes = 8 << 10
	// burstDuration is how much unused rate an admission accumulates.
	burstDuration = 5 * time.Millisecond

	// maxOwnerInterval is the time between the admissions of two new owners, which leaves most of the
	// CPU to edits. A queue that would last longer than drainPeriod shortens it.
	maxOwnerInterval = 10 * time.Millisecond
	drainPeriod      = 20 * time.Second
	// Savings order only the moves that arrive in one priorityPeriod, so that none starves.
	priorityPeriod = 4 * time.Second
)

var errQueueFull = errors.New("the admission queue is full")

// admission paces transfers to a byte rate: repair first, then followers, then by saving per byte.
type admission struct {
	clock          *host.Clock
	bytesPerSecond int
	timer          *host.Timer
	queue          []*admissionRequest
	// reservedUntil is when the bytes admitted so far have passed at the rate.
	reservedUntil time.Duration

	// ownerInterval only shrinks until the queue is empty.
	ownerInterval time.Duration
}

type admissionRequest struct {
	sizeBytes int
	priority  *wire.Priority
	done      func(error)
	// isOwner makes the request subject to admission.ownerInterval.
	isOwner bool
	// isFollower marks a part of a move that its next owner has already admitted.
	isFollower bool
	// periodIndex is the arrival time divided by priorityPeriod.
	periodIndex int
}

func newAdmission(clock *host.Clock, bytesPerSecond int) *admission {
	a := &admission{clock: clock, bytesPerSecond: bytesPerSecond, ownerInterval: maxOwnerInterval}
	a.timer = clock.NewTimer(a.admitQueued)
	return a
}

// admitBytes calls done when sizeBytes may pass, or with an error if the queue is full.
func (a *admission) admitBytes(sizeBytes int, priority *wire.Priority, done func(error)) {
	a.enqueueRequest(&admissionRequest{sizeBytes: sizeBytes, priority: priority, done: done})
}

func (a *admission) enqueueRequest(added *admissionRequest) {
	if len(a.queue) >= maxQueueLength {
		added.done(errQueueFull)
		return
	}
	a.ownerInterval = min(a.ownerInterval, drainPeriod/time.Duration(len(a.queue)+1))
	added.periodIndex = int(a.clock.Now() / priorityPeriod)
	index := sort.Search(len(a.queue), func(index int) bool { return added.precedes(a.queue[index]) })
	a.queue = slices.Insert(a.queue, index, added)
	a.timer.RunWithin(max(0, a.reservedUntil-a.clock.Now()))
}

// admitIfIdle admits sizeBytes at once, unless requests wait or the rate is spent maxBacklog ahead.
func (a *admission) admitIfIdle(sizeBytes int, maxBacklog time.Duration) bool {
	if len(a.queue) > 0 || a.reservedUntil > a.clock.Now()+maxBacklog {
		return false
	}
	a.chargeBytes(sizeBytes, true)
	return true
}

func (a *admission) chargeBytes(sizeBytes int, isOwner bool) {
	minCost := a.clock.Backoff()
	if isOwner {
		minCost = max(minCost, a.ownerInterval)
	}
	cost := time.Duration(sizeBytes) * time.Second / time.Duration(a.bytesPerSecond)
	a.reservedUntil = max(a.reservedUntil, a.clock.Now()-burstDuration) + max(cost, minCost)
}

func (a *admissionRequest) precedes(other *admissionRequest) bool {
	if a.priority.GetRepair() != other.priority.GetRepair() {
		return a.priority.GetRepair()
	}
	if a.isFollower != other.isFollower {
		return a.isFollower
	}
	if a.periodIndex != other.periodIndex {
		return a.periodIndex < other.periodIndex
	}
	return a.priority.GetSavingPerByte() > other.priority.GetSavingPerByte()
}

func (a *admission) admitQueued() {
	now := a.clock.Now()
	for len(a.queue) > 0 && a.reservedUntil <= now {
		next := a.queue[0]
		a.queue[0], a.queue = nil, a.queue[1:]
		a.chargeBytes(max(next.sizeBytes, minCostBytes), next.isOwner)
		next.done(nil)
	}
	if len(a.queue) > 0 {
		a.timer.Reset(a.reservedUntil - now)
	} else {
		a.ownerInterval = maxOwnerInterval
	}
}
