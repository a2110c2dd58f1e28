package repair

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/host/admission"
)

// jobKind is a reason to change a group's members.
type jobKind int

const (
	// jobRepair replaces a member of a home shard, or of a document with subscribers or new edits, that this node owns.
	jobRepair jobKind = iota
	// jobIdleRepair does so in the background for any other owned document.
	jobIdleRepair
	// jobRelocation moves this node's replica to another node of its site.
	jobRelocation
	jobKindCount
)

// maxSkippedCount bounds the jobs of one batch that find nothing left to do.
const maxSkippedCount = 512

// jobLimits paces the jobs of one kind.
type jobLimits struct {
	class admission.Class
	// cost is the CPU time of one job on the event loop.
	cost time.Duration
	// batchSize jobs start in one turn, if they find that many of the slotCount slots free.
	batchSize, slotCount int
	// The jobs wait in bucketCount queues, which take turns. Each has those of one range of the ring.
	bucketCount int
}

var limitsByKind = [jobKindCount]jobLimits{
	jobRepair:     {admission.Repair, repairCost, startBatchSize, maxActiveCount, 1},
	jobIdleRepair: {admission.Repair, closedRepairCost, startBatchSize, maxClosedMoveCount / 2, location.ShardCount},
	jobRelocation: {admission.Background, departureCost, 1, maxRelocationCount, 1},
}

// scheduler is the part of admission.Controller that a queue uses.
type scheduler interface {
	Defer(class admission.Class, cost time.Duration, work func())
}

// queue starts the jobs of each kind at the pace that the node's load allows.
type queue struct {
	scheduler scheduler
	// getSlotLimit, unless it is nil, lowers the slotCount of each kind to what the node's memory allows.
	getSlotLimit func() int
	// isIdleRepairHeld is set while closed groups wait for the scheduler. They are equally at risk, and their repairs cost less.
	isIdleRepairHeld bool
	kinds            [jobKindCount]jobList
}

type jobList struct {
	// buckets is nil until the first job. The next job is the oldest of the first bucket from cursor on that has one.
	buckets                   [][]func()
	cursor                    int
	waitingCount, activeCount int
	// startedCount is the number of jobs that have taken a slot.
	startedCount int
	// isStarting is set while the next job waits for the scheduler.
	isStarting bool
}

func (l *jobList) popJob() (start func()) {
	for len(l.buckets[l.cursor]) == 0 {
		l.buckets[l.cursor], l.cursor = nil, (l.cursor+1)%len(l.buckets)
	}
	bucket := l.buckets[l.cursor]
	start, bucket[0], l.buckets[l.cursor] = bucket[0], nil, bucket[1:]
	l.waitingCount--
	return start
}

// pushJob queues start for the group of key. start calls takeSlot unless it finds nothing left to do.
func (q *queue) pushJob(kind jobKind, key string, start func()) {
	jobs := &q.kinds[kind]
	if jobs.buckets == nil {
		jobs.buckets = make([][]func(), limitsByKind[kind].bucketCount)
	}
	index := location.HomeShardIndex(key) * len(jobs.buckets) / location.ShardCount
	jobs.buckets[index] = append(jobs.buckets[index], start)
	jobs.waitingCount++
	q.startBatch(kind)
}

func (q *queue) countWaiting(kind jobKind) int { return q.kinds[kind].waitingCount }

func (q *queue) countActive(kind jobKind) int { return q.kinds[kind].activeCount }

// takeSlot counts an active job until the first call of release.
func (q *queue) takeSlot(kind jobKind) (release func()) {
	q.kinds[kind].activeCount++
	q.kinds[kind].startedCount++
	return runOnce(func() {
		q.kinds[kind].activeCount--
		q.startBatch(kind)
	})
}

// holdIdleRepairs sets isIdleRepairHeld.
func (q *queue) holdIdleRepairs(isHeld bool) {
	q.isIdleRepairHeld = isHeld
	q.startBatch(jobIdleRepair)
}

func (q *queue) startBatch(kind jobKind) {
	jobs, limits := &q.kinds[kind], limitsByKind[kind]
	if q.getSlotLimit != nil {
		limits.slotCount = min(limits.slotCount, q.getSlotLimit())
	}
	count := min(jobs.waitingCount, limits.batchSize, limits.slotCount)
	if jobs.isStarting || count == 0 || kind == jobIdleRepair && q.isIdleRepairHeld || jobs.activeCount+count > limits.slotCount {
		return
	}
	jobs.isStarting = true
	q.scheduler.Defer(limits.class, time.Duration(count)*limits.cost, func() {
		// A job without work is free, or the jobs behind many of those would lose their replicas too.
		endCount := jobs.startedCount + count
		for remaining := count + maxSkippedCount; remaining > 0 && jobs.startedCount < endCount && jobs.waitingCount > 0; remaining-- {
			jobs.popJob()()
		}
		jobs.isStarting = false
		q.startBatch(kind)
	})
}
