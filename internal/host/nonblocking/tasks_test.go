package nonblocking_test

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

// synctest fails if a task never runs, or if a goroutine remains.
func TestTasksThatBlockDelayNoOtherAndLeaveNoGoroutine(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		const taskCount = 100
		var tasks nonblocking.TaskQueue
		for range 3 {
			started := &sync.WaitGroup{}
			started.Add(taskCount)
			for range taskCount {
				tasks.Add(func() {
					started.Done()
					started.Wait()
				})
			}
			started.Wait()
		}
	})
}

func TestTaskThatBlocksAReusedWorkerDelaysNoOther(*testing.T) {
	tasks := nonblocking.TaskQueue{MaxIdleCount: 1}
	for range 1000 {
		released, finished := make(chan struct{}), make(chan struct{})
		tasks.Add(func() {
			<-released
			close(finished)
		})
		tasks.Add(func() { close(released) })
		<-finished
	}
}
