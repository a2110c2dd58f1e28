package nonblocking

import (
	"slices"
	"sync"
)

// TaskQueue runs tasks that usually do not block, on as few goroutines as possible and on none while it is
// idle. A task that blocks delays no other. The zero value is empty.
type TaskQueue struct {
	mutex sync.Mutex
	// tasks[head:] are waiting.
	tasks []func()
	head  int
	// isStarting is set while a goroutine exists that has not taken its first task.
	isStarting bool
	// residentWakeup is not nil while the goroutine of RunResidentWorker waits.
	residentWakeup chan struct{}
}

// RunResidentWorker makes its goroutine the first worker of each burst, which saves starting one and growing its stack. It never returns.
func (q *TaskQueue) RunResidentWorker() {
	for wakeup := make(chan struct{}, 1); ; q.runWorker() {
		q.mutex.Lock()
		q.residentWakeup = wakeup
		q.mutex.Unlock()
		<-wakeup
	}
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
	if q.isStarting = true; q.residentWakeup == nil {
		go q.runWorker()
	} else {
		q.residentWakeup <- struct{}{}
		q.residentWakeup = nil
	}
}

func (q *TaskQueue) runWorker() {
	growStack(0)
	for task := q.takeTask(true); task != nil; task = q.takeTask(false) {
		task()
	}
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
