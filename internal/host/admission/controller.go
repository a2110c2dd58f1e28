// Package admission is a node's one model of load (I10). It orders the event loop's work by class,
// measures how long that work waits, and derives from that delay whether the node is busy, which
// requests it admits, and how fast it does the work that it gives itself. It also holds the node's
// memory budget.
//
// The package does no I/O and starts no goroutine, so the simulator runs the same scheduler as a node.
package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// BusyDelay is the delay at which the node is busy.
	BusyDelay = 100 * time.Millisecond
	// MaxDelay is the delay of a class at which its new requests are refused. A request waits at several
	// nodes, and must get an answer or a refusal within 5 s.
	MaxDelay = time.Second
)

// Clock is the event loop's clock and timers.
type Clock interface {
	Now() time.Duration
	SetNow(now time.Duration)
	NextDeadline() (time.Duration, bool)
	RunTimers()
	// Schedule runs callback on the loop after delay.
	Schedule(delay time.Duration, callback func())
}

// Config connects a Controller to an event loop.
type Config struct {
	Clock Clock
	// Now returns the time on the scale of Clock. It advances during an event, and is safe for concurrent use.
	Now func() time.Duration
	// Wake makes the loop call RunTurn soon. It does not block.
	Wake func()
	// GetCPUTime, unless it is nil, returns the CPU time that the process has used.
	GetCPUTime func() time.Duration
	// GetProcessorCount returns the number of cores that the process may use now. GetCPUTime requires it.
	GetProcessorCount func() int
}

// Controller schedules and admits the work of one node. Its methods are safe for concurrent use,
// except those that belong to the event loop.
type Controller struct {
	config   Config
	progress progress
	// pacers and inputDelay belong to the event loop.
	inputDelay time.Duration
	pacers     [ClassCount]pacer
	// editsActiveUntil is editActivityPeriod after the last event of the class Edit.
	editsActiveUntil atomic.Int64
	linkDelay        atomic.Int64
	cachedBytes      atomic.Int64
	// startTokens, eventWait and shares belong to the event loop too.
	startTokens [ClassCount]startTokens
	eventWait   time.Duration
	shares      shares

	mutex        sync.Mutex
	events       *Queue[event]
	isClosed     bool
	starts       *Queue[waitingStart]
	cpuGrants    cpuGrants
	clientDelays [ClassCount]time.Duration
	meanDelay    meanDelay
	memory       memoryBudget

	runDurations  [ClassCount]time.Duration
	refusalCounts [ClassCount]uint64
	// refusingUntil is MaxDelay after the last refusal of a user's request.
	refusingUntil time.Duration
	// lastRetryAt is the result of the last scheduleRetry, as a time.
	lastRetryAt time.Duration
	// refusedTenants has those whose work of a class waits for MaxDelay.
	refusedTenants    map[tenantClass]struct{}
	shareRefusalCount uint64
	// shareWaitEndsAt is maxShareDebt after a tenant's work last had a wait of maxCountedShareWait.
	shareWaitEndsAt time.Duration
}

// New returns an idle controller with no limit on memory.
func New(config Config) *Controller {
	c := &Controller{config: config, events: NewQueue[event](int64(editTurnDuration)), starts: NewQueue[waitingStart](0), memory: newMemoryBudget()}
	c.refusedTenants = map[tenantClass]struct{}{}
	c.progress.isIdle.Store(true)
	return c
}

// Admit decides on a new request that will hold sizeBytes of memory. If it is admitted, the caller
// must Release those bytes. Otherwise the sender should wait for retryAfter.
func (c *Controller) Admit(class Class, sizeBytes int) (retryAfter time.Duration, isAdmitted bool) {
	return c.admitRequest(class, sizeBytes, 0, (*memoryBudget).tryAdd)
}

// AdmitStarted is Admit for a request that a gateway has started. It passes the requests that PaceStart holds here, and its
// refusal would waste its own wait. So their wait refuses it only beyond the MaxDelay at which this node's gateway refuses.
func (c *Controller) AdmitStarted(class Class, sizeBytes int) (retryAfter time.Duration, isAdmitted bool) {
	return c.admitRequest(class, sizeBytes, MaxDelay, (*memoryBudget).tryAdd)
}

// AdmitMoveStep is AdmitStarted for a step of a move or a repair that has begun, whose replica stays loaded until it ends.
// It has a minimum on a full node too. class is not Control, and the caller must Release the bytes in the class Repair.
func (c *Controller) AdmitMoveStep(class Class, sizeBytes int) (retryAfter time.Duration, isAdmitted bool) {
	return c.admitRequest(class, sizeBytes, MaxDelay, (*memoryBudget).tryAddMoveStep)
}

func (c *Controller) admitRequest(
	class Class, sizeBytes int, ignoredStartWait time.Duration, tryAdd func(*memoryBudget, Class, int) bool,
) (retryAfter time.Duration, isAdmitted bool) {
	now := c.config.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// An admitted request first waits in its own class, and its commit or confirmation then waits in Control.
	wait := max(c.getQueueWait(class, now), c.getStartWait(class, now)-ignoredStartWait) + c.getWait(Control, now)
	if class == Control {
		c.memory.addBytes(class, sizeBytes)
	} else if wait >= MaxDelay || !tryAdd(&c.memory, class, sizeBytes) {
		c.refusalCounts[class]++
		if class <= Read {
			c.refusingUntil = now + MaxDelay
		}
		retryAfter = min(max(c.getDelay(class, now), BusyDelay), MaxDelay)
		if class == Read && wait >= MaxDelay && ignoredStartWait == 0 {
			retryAfter = max(retryAfter, c.scheduleRetry(now))
		}
		return retryAfter, false
	}
	return 0, true
}
