package launcher

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// The first unpacedStartCount starts do not wait, so that a small cluster ignores the load of other programs.
	unpacedStartCount = 100
	pacingInterval    = 20 * time.Millisecond
	maxPacingDelay    = time.Second
	// The nodes postpone their upkeep only while threads wait for the CPU, so a low limit would give that priority over joins.
	maxRunnablePerCore = 16
)

// startPacer delays starts while the host has more runnable threads than its cores can serve. A join ends after 5 s
// on an overloaded host too, so the number of concurrent joins alone does not limit the load.
type startPacer struct {
	mutex      sync.Mutex
	startCount int
}

func (p *startPacer) waitForCPU(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.startCount++; p.startCount <= unpacedStartCount {
		return
	}
	for deadline := time.Now().Add(maxPacingDelay); ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(pacingInterval)
		if countRunnableThreads() <= maxRunnablePerCore*runtime.NumCPU() {
			return
		}
	}
}

// countRunnableThreads returns 0 on a system without /proc.
func countRunnableThreads() int {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, _ := proc.Stat()
	return int(statistics.ProcessesRunning)
}
