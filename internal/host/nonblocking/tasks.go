package nonblocking

import (
	"slices"
	"sync"
)

// TaskQueue runs tasks that usually do not block, on as few goroutines as possible.
// A task that blocks delays no other. The zero value is empty.
type TaskQueue struct {
	// MaxIdleCount goroutines wait for later tasks until the process ends, which saves starting one and growing its stack.
	MaxIdleCount int

	mutex sync.Mutex
	// tasks[head:] are waiting.
	tasks []func()
	head  int
	// isStarting is set while a goroutine exists that has not taken its first task.
	isStarting bool
	// idleWorkers has the channel on which each idle goroutine waits, the most recent last.
	idleWorkers []chan struct{}
}

// Add queues task, and does not block.
func (q *TaskQueue) Add(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks = append(q.tasks, task)
	q.startWorker()
}

// CountWaiting returns the number of tasks that have not started.
func (q *TaskQueue) CountWaiting() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks) - q.head
}

func (q *TaskQueue) startWorker() {
	if q.isStarting || q.head == len(q.tasks) {
		return
	}
	q.isStarting = true
	if last := len(q.idleWorkers) - 1; last >= 0 {
		q.idleWorkers[last] <- struct{}{}
		q.idleWorkers = q.idleWorkers[:last]
	} else {
		go q.runWorker()
	}
}

func (q *TaskQueue) runWorker() {
	growStack(0)
	for wakeup := make(chan struct{}, 1); ; <-wakeup {
		for task := q.takeTask(true); task != nil; task = q.takeTask(false) {
			task()
		}
		if !q.addIdleWorker(wakeup) {
			return
		}
	}
}

// addIdleWorker returns false if the worker must exit.
func (q *TaskQueue) addIdleWorker(wakeup chan struct{}) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.idleWorkers) >= q.MaxIdleCount {
		return false
	}
	q.idleWorkers = append(q.idleWorkers, wakeup)
	return true
}

// takeTask leaves a runnable successor if tasks remain, which runs if the caller blocks or a processor is idle.
func (q *TaskQueue) takeTask(isFirst bool) (task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isStarting = q.isStarting && !isFirst
	if q.head == len(q.tasks) {
		return nil
	}
	task = q.tasks[q.head]
	if q.head++; 2*q.head >= len(q.tasks) {
		q.tasks, q.head = slices.Delete(q.tasks, 0, q.head), 0
	}
	q.startWorker()
	return task
}

// growStack enlarges the stack while it is nearly empty. Doubling it in the middle of a task would copy and
// adjust every frame, several times.
//
//go:noinline
func growStack(index int) byte {
	var frame [5 << 10]byte
	return frame[index]
}
