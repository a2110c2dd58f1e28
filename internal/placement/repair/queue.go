package repair

import (
	"time"

	"github.com/bivane/fabric/internal/host/admission"
)

// jobKind is a reason to change a group's members.
type jobKind int

const (
	// jobRepair replaces a member of a group that this node owns.
	jobRepair jobKind = iota
	// jobRelocation moves this node's replica to another node of its site.
	jobRelocation
	jobKindCount
)

// jobLimits paces the jobs of one kind.
type jobLimits struct {
	class admission.Class
	// cost is the CPU time of one job on the event loop.
	cost time.Duration
	// batchSize jobs start in one turn, if they find that many of the slotCount slots free.
	batchSize, slotCount int
}

var limitsByKind = [jobKindCount]jobLimits{
	jobRepair:     {admission.Repair, repairCost, startBatchSize, maxActiveCount},
	jobRelocation: {admission.Background, departureCost, 1, maxRelocationCount},
}

// scheduler is the part of admission.Controller that a queue uses.
type scheduler interface {
	Defer(class admission.Class, cost time.Duration, work func())
}

// queue starts the jobs of each kind in order, at the pace that the node's load allows.
type queue struct {
	scheduler scheduler
	kinds     [jobKindCount]struct {
		waiting     []func()
		activeCount int
		// isStarting is set while the first of waiting waits for the scheduler.
		isStarting bool
	}
}

// pushJob queues start, which calls takeSlot unless it finds nothing left to do.
func (q *queue) pushJob(kind jobKind, start func()) {
	q.kinds[kind].waiting = append(q.kinds[kind].waiting, start)
	q.startBatch(kind)
}

func (q *queue) countWaiting(kind jobKind) int { return len(q.kinds[kind].waiting) }

func (q *queue) countActive(kind jobKind) int { return q.kinds[kind].activeCount }

// takeSlot counts an active job until the first call of release.
func (q *queue) takeSlot(kind jobKind) (release func()) {
	q.kinds[kind].activeCount++
	return runOnce(func() {
		q.kinds[kind].activeCount--
		q.startBatch(kind)
	})
}

func (q *queue) startBatch(kind jobKind) {
	jobs, limits := &q.kinds[kind], limitsByKind[kind]
	count := min(len(jobs.waiting), limits.batchSize)
	if jobs.isStarting || count == 0 || jobs.activeCount+count > limits.slotCount {
		return
	}
	jobs.isStarting = true
	q.scheduler.Defer(limits.class, time.Duration(count)*limits.cost, func() {
		for range count {
			start := jobs.waiting[0]
			jobs.waiting[0], jobs.waiting = nil, jobs.waiting[1:]
			start()
		}
		jobs.isStarting = false
		q.startBatch(kind)
	})
}
