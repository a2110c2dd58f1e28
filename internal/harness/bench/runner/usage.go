package runner

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/emulation"
)

const (
	profileInterval, profileSeconds = 20 * time.Second, 5
	profileDirectoryName            = "profiles"
)

// usageSample holds what the host has used since its boot. The fields of the host are 0 on a system without /proc.
type usageSample struct {
	time time.Time
	result.HostUsage
	// nodeSeconds follows runner.nodes.
	nodeSeconds []float64
}

func (r *runner) sampleUsage() usageSample {
	sample := usageSample{time: time.Now()}
	for _, n := range r.nodes {
		usage := n.GetUsage()
		sample.nodeSeconds = append(sample.nodeSeconds, usage.CPUTime.Seconds())
		sample.NodeSeconds += usage.CPUTime.Seconds()
	}
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return sample
	}
	if r.generators != nil {
		sample.GeneratorSeconds = r.generators.sumCPUSeconds(files)
	}
	times := readCPUTimes()
	sample.OtherSeconds = times.busy - sample.NodeSeconds - sample.GeneratorSeconds
	sample.StealSeconds, sample.DiskWaitSeconds, sample.IdleSeconds = times.steal, times.diskWait, times.total-times.busy-times.steal-times.diskWait
	devices, _ := files.NetDev()
	delete(devices, "lo")
	sample.SentBytes = float64(devices.Total().TxBytes)
	return sample
}

// findBusiestNode returns the node that has used the most CPU time between two samples, and that time.
func (r *runner) findBusiestNode(earlier, later usageSample) (busiest *node, seconds float64) {
	for index, used := range later.nodeSeconds {
		if index < len(earlier.nodeSeconds) {
			used -= earlier.nodeSeconds[index]
		}
		if busiest == nil || used > seconds {
			busiest, seconds = r.nodes[index], used
		}
	}
	return busiest, seconds
}

// finishPhase records the usage since phaseStart, and starts the next phase.
func (r *runner) finishPhase(name string) {
	sample := r.sampleUsage()
	busiest, seconds := r.findBusiestNode(r.phaseStart, sample)
	phase := result.HostPhase{
		Name: name, HostIndex: r.HostIndex, StartedAt: r.phaseStart.time, EndedAt: sample.time, HostUsage: sample.HostUsage,
		BusiestNode: busiest.Name, BusiestNodeSeconds: seconds,
	}
	if r.generators != nil {
		phase.DocumentCount = r.generators.documentCount
	}
	phase.AddScaled(r.phaseStart.HostUsage, -1)
	r.phases, r.phaseStart = append(r.phases, phase), sample
}

// describeLoad returns the use of the CPU since its last call.
func (r *runner) describeLoad() string {
	earlier, sample := r.progressSample, r.sampleUsage()
	r.progressSample = sample
	busiest, seconds := r.findBusiestNode(earlier, sample)
	elapsed := sample.time.Sub(earlier.time).Seconds()
	return fmt.Sprintf("cores: nodes %.1f, generators %.1f, %s %.2f", (sample.NodeSeconds-earlier.NodeSeconds)/elapsed,
		(sample.GeneratorSeconds-earlier.GeneratorSeconds)/elapsed, busiest.Name, seconds/elapsed)
}

// profileBusiestNodes saves a CPU profile of the busiest node in each profileInterval, until ctx ends.
func (r *runner) profileBusiestNodes(ctx context.Context) {
	directory := filepath.Join(r.OutputDirectory, profileDirectoryName)
	for emulation.Sleep(ctx, profileInterval-(profileSeconds+1)*time.Second) == nil {
		earlier := r.sampleUsage()
		_ = emulation.Sleep(ctx, time.Second) // The request fails if ctx has ended.
		busiest, _ := r.findBusiestNode(earlier, r.sampleUsage())
		name := fmt.Sprintf("%s-%s.pprof", time.Now().Format("150405"), busiest.Name)
		var profile bytes.Buffer
		// A fault may have stopped the node.
		if busiest.Admin().Call(ctx, http.MethodGet, fmt.Sprint("/debug/pprof/profile?seconds=", profileSeconds), nil, &profile) == nil {
			_ = os.MkdirAll(directory, 0o755) // The write reports the error.
			if err := os.WriteFile(filepath.Join(directory, name), profile.Bytes(), 0o644); err != nil {
				r.printf("warning: save a profile: %v", err)
			}
		}
	}
}
