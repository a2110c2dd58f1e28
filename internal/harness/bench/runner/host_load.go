package runner

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bivane/fabric/internal/harness/bench/result"
)

const hostLoadInterval = 2 * time.Second

// cpuTimes holds the seconds of all processors of the host. They are 0 on a system without /proc.
type cpuTimes struct{ busy, steal, diskWait, total float64 }

func readCPUTimes() cpuTimes {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return cpuTimes{}
	}
	statistics, _ := files.Stat()
	t := statistics.CPUTotal
	busy := t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ
	return cpuTimes{busy, t.Steal, t.Iowait, busy + t.Steal + t.Idle + t.Iowait}
}

func (t cpuTimes) computePercentages(earlier cpuTimes) (busy, steal float64) {
	if total := t.total - earlier.total; total > 0 {
		return 100 * (t.busy - earlier.busy) / total, 100 * (t.steal - earlier.steal) / total
	}
	return 0, 0
}

// measureHostLoad covers the time between the end of warmup and the end of the run.
func (r *runner) measureHostLoad(ctx context.Context) result.HostLoad {
	duration, load := r.plan.Scenario.Duration.Duration, result.HostLoad{Index: r.HostIndex}
	r.sleepUntil(ctx, 0)
	first := readCPUTimes()
	last := first
	for at := min(duration, hostLoadInterval+duration%hostLoadInterval); at <= duration && r.sleepUntil(ctx, at); at += hostLoadInterval {
		current := readCPUTimes()
		busy, _ := current.computePercentages(last)
		load.PeakCPUPercent, last = max(load.PeakCPUPercent, busy), current
	}
	load.CPUPercent, load.StealPercent = last.computePercentages(first)
	return load
}
