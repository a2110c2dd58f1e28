package migration

import (
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	maxQueueLength = 16384
	// burstDuration is how much unused rate a throttle accumulates.
	burstDuration = 5 * time.Millisecond
	refusalCost   = 10 * time.Microsecond
	// maxPassedCost bounds the requests whose order is fixed before a more urgent one can arrive. Passing only one
	// would make each wait behind all the steps that start further repairs.
	maxPassedCost = 20 * time.Millisecond
	// maxUrgentDebt is how long other requests wait after the last one that restores a quorum.
	maxUrgentDebt = 200 * time.Millisecond
	// Savings order only the moves that arrive in one priorityPeriod, so that none starves.
	priorityPeriod = 4 * time.Second
)

var errQueueFull = errors.New("the admission queue is full")

func getClass(priority *wire.Priority) admission.Class {
	switch {
	case priority.GetRestoresQuorum():
		return admission.Read
	case priority.GetRepair():
		return admission.Repair
	default:
		return admission.Move
	}
}

// throttle holds one direction of a node's transfers to the configured byte rate. The node's admission
// controller divides that rate among the classes, and paces each class by the node's load. Within a
// class, followers go first, and then the highest saving per byte.
type throttle struct {
	env            *host.Environment
	bytesPerSecond int
	timer          *host.Timer
	// reservedUntil is when the bytes admitted so far have passed at the rate.
	reservedUntil time.Duration
	requests      [admission.ClassCount][]*throttleRequest
	requestCount  int
	// passedCosts is the cost of the requests that wait at the admission controller. A class is in readyClasses
	// while it has more requests, and that cost is below maxPassedCost.
	passedCosts  [admission.ClassCount]time.Duration
	readyClasses *admission.Queue[struct{}]
}

type throttleRequest struct {
	sizeBytes int
	// cost is the CPU time of the work that the request admits.
	cost     time.Duration
	priority *wire.Priority
	done     func(error)
	// isFollower marks a part of a move that its next owner has already admitted.
	isFollower bool
	arrivedAt  time.Duration
	// check, unless it is nil, returns why the request is refused when its turn has come. A refusal delays no other request.
	check func() error
}

func newThrottle(env *host.Environment, bytesPerSecond int) *throttle {
	t := &throttle{env: env, bytesPerSecond: bytesPerSecond, readyClasses: admission.NewQueue[struct{}](backlogWindowBytes)}
	t.timer = env.Clock.NewTimer(t.admitQueued)
	return t
}

// enqueueRequest calls added.done when the request may pass, or with an error if the queue is full.
func (t *throttle) enqueueRequest(added *throttleRequest) {
	if added.priority.GetRestoresQuorum() {
		t.admitUrgent(added)
		return
	}
	if t.requestCount >= maxQueueLength {
		added.done(errQueueFull)
		return
	}
	class := getClass(added.priority)
	queue := t.requests[class]
	added.arrivedAt = t.env.Clock.Now()
	t.requests[class] = slices.Insert(queue, sort.Search(len(queue), func(index int) bool { return added.precedes(queue[index]) }), added)
	t.requestCount++
	t.activateClass(class)
	t.timer.RunWithin(max(0, t.reservedUntil-t.env.Clock.Now()))
}

// admitUrgent lets added exceed the rate, and makes the other requests wait while such ones use all of it. The uplink
// still sends edits first.
func (t *throttle) admitUrgent(added *throttleRequest) {
	now := t.env.Clock.Now()
	t.reservedUntil = max(t.reservedUntil, min(t.addDuration(added.sizeBytes), now+maxUrgentDebt))
	t.env.Admission.Defer(getClass(added.priority), added.cost, func() { added.done(nil) })
}

// addDuration returns the value of reservedUntil after sizeBytes more.
func (t *throttle) addDuration(sizeBytes int) time.Duration {
	return max(t.reservedUntil, t.env.Clock.Now()-burstDuration) + time.Duration(sizeBytes)*time.Second/time.Duration(t.bytesPerSecond)
}

func (r *throttleRequest) precedes(other *throttleRequest) bool {
	if r.isFollower != other.isFollower {
		return r.isFollower
	}
	if r.arrivedAt/priorityPeriod != other.arrivedAt/priorityPeriod {
		return r.arrivedAt < other.arrivedAt
	}
	return r.priority.GetSavingPerByte() > other.priority.GetSavingPerByte()
}

func (t *throttle) activateClass(class admission.Class) {
	if t.readyClasses.Len(class) == 0 && len(t.requests[class]) > 0 && t.passedCosts[class] < maxPassedCost {
		t.readyClasses.Push(class, struct{}{})
	}
}

func (t *throttle) admitQueued() {
	now := t.env.Clock.Now()
	for class, found := t.readyClasses.SelectClass(); found; class, found = t.readyClasses.SelectClass() {
		if t.reservedUntil > now {
			t.timer.Reset(t.reservedUntil - now)
			return
		}
		next := t.requests[class][0]
		t.requests[class][0], t.requests[class] = nil, t.requests[class][1:]
		var refusal error
		if next.check != nil {
			refusal = next.check()
		}
		if refusal != nil {
			next.sizeBytes, next.cost = 0, refusalCost
		}
		t.readyClasses.Charge(class, int64(next.sizeBytes))
		t.readyClasses.Pop(class)
		t.passedCosts[class] += next.cost
		t.activateClass(class)
		t.reservedUntil = t.addDuration(next.sizeBytes)
		t.env.Admission.Defer(class, next.cost, func() {
			t.requestCount--
			next.done(refusal)
			t.passedCosts[class] -= next.cost
			t.activateClass(class)
			t.admitQueued()
		})
	}
}
