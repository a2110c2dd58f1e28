// Package runner runs a scenario on one host: it starts the nodes and the generators, injects the
// faults, and collects the measurements.
package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/generator"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/launcher"
)

// The values of Options.Disk.
const (
	DiskReal     = "real"
	DiskEmulated = "emulated"
)

// placementRegional is the Options.Placement in which the best core site owns each document.
const placementRegional = "regional"

// startDelay gives the generators time to receive the command that starts the run.
const startDelay = 200 * time.Millisecond

// Options holds what a scenario does not specify.
type Options struct {
	Disk, Placement string
	// ArchiveURL, unless it is empty, makes archivers of the core sites, or of the first site if there is none.
	ArchiveURL string
	// DefersArchive configures ArchiveURL only at the start of warmup, so that the loaded documents are added in the background.
	DefersArchive bool
	// MemoryMB is the memory_mb of each node, or 0 for its default.
	MemoryMB int
	// SavesProfiles saves CPU profiles of the host's busiest nodes in OutputDirectory.
	SavesProfiles bool
	ReplicaCount  int
	// Processors is the GOMAXPROCS of each node.
	Processors      int
	OutputDirectory string
	// WorkDirectory holds the nodes' files while they run. It defaults to OutputDirectory.
	WorkDirectory string
	// KeepFiles keeps the nodes' configuration and complete logs.
	KeepFiles bool
	// NodeBinary is the bivane executable. If it is empty, it is built.
	NodeBinary string
	// GeneratorCommand starts a process that calls generator.Serve.
	GeneratorCommand []string
	// BasePort is the first port. 0 selects free ports, on one host only.
	BasePort int

	Hosts      []string
	HostIndex  int
	HostLayout workload.HostLayout
	// StartAt is the earliest start of warmup.
	StartAt time.Time
	// Secret, which all hosts share, derives the cluster's keys.
	Secret string

	Progress io.Writer
}

func (o *Options) countHosts() int { return max(1, len(o.Hosts)) }

// runner is the state of one run.
type runner struct {
	Options
	plan       *workload.Plan
	injections []faults.Injection
	nodeHosts  workload.NodeHosts
	hostRTT    time.Duration
	cluster    *launcher.Cluster
	nodes      []*node
	generators *generatorSet
	// origin is the end of warmup.
	origin time.Time
	// healTimes holds when each injection healed.
	healTimes []time.Duration
	phases    []result.HostPhase
	// phaseStart and progressSample are from the start of the current phase and from the last line of progress.
	phaseStart, progressSample usageSample

	// mutex guards Progress and failures.
	mutex    sync.Mutex
	failures []string
}

// RunScenario runs this host's part of a valid scenario. It leaves no process behind.
func RunScenario(ctx context.Context, s *scenario.Scenario, options Options) (*result.Result, error) {
	r, err := newRunner(s, options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	directory, err := r.createClusterDirectory()
	if err != nil {
		return nil, err
	}
	if !r.KeepFiles {
		defer os.RemoveAll(directory)
	}
	defer r.stopCluster()
	r.phaseStart = r.sampleUsage()
	if err := r.startCluster(ctx, directory); err != nil {
		return nil, errors.Join(context.Cause(ctx), fmt.Errorf("start the cluster: %w", err))
	}
	r.finishPhase("start")
	if err := r.waitForOtherStarts(ctx); err != nil {
		return nil, err
	}
	r.phaseStart = r.sampleUsage()
	r.generators, r.progressSample = newGeneratorSet(cancel), r.phaseStart
	defer r.generators.stopAll()
	if err := r.startGenerators(); err != nil {
		return nil, err
	}
	if r.SavesProfiles {
		go r.profileBusiestNodes(ctx)
	}
	return r.measureRun(ctx)
}

func newRunner(s *scenario.Scenario, options Options) (*runner, error) {
	plan, err := workload.NewPlan(s)
	if err != nil {
		return nil, err
	}
	hostCount := options.countHosts()
	if hostCount > len(plan.Sites) {
		return nil, fmt.Errorf("--hosts names %d hosts, but the scenario has only %d sites", hostCount, len(plan.Sites))
	}
	if groupSize := plan.CountHostsPerRegion(); options.HostLayout == workload.Ranges && hostCount%groupSize != 0 {
		return nil, fmt.Errorf("--host-layout ranges needs a multiple of %d hosts, but has %d", groupSize, hostCount)
	}
	if (options.Placement == "central" || options.Placement == placementRegional) && !plan.Sites[0].IsCore {
		return nil, fmt.Errorf("--placement %s needs a core site, but topology.core_sites is 0", options.Placement)
	}
	r := &runner{
		Options: options, plan: plan, injections: faults.BuildSchedule(plan), nodeHosts: plan.AssignHosts(hostCount, options.HostLayout),
	}
	r.printf("%s: %d sites, %d documents, %d sessions, %.0f edits/s, %d faults",
		s.Name, len(plan.Sites), plan.DocumentCount, plan.SessionCount, plan.EditsPerSecond, len(r.injections))
	requestedRate := 0.0
	for _, group := range s.Documents {
		requestedRate += group.EditsPerSecond
	}
	if plan.EditsPerSecond < 0.99*requestedRate {
		r.printf("warning: the editors cannot type the requested %.0f edits/s at max_editor_rate", requestedRate)
	}
	return r, nil
}

func (r *runner) measureRun(ctx context.Context) (*result.Result, error) {
	if err := r.waitForStage(ctx, generator.Opening); err != nil {
		return nil, err
	}
	r.finishPhase("load")
	if err := r.waitForStage(ctx, generator.Ready); err != nil {
		return nil, err
	}
	r.finishPhase("open")
	start, err := r.agreeOnStart(ctx)
	if err != nil {
		return nil, err
	}
	r.phaseStart, r.origin = r.sampleUsage(), start.Add(r.plan.Scenario.Warmup.Duration)
	r.generators.sendToAll(generator.Command{Origin: r.origin})

	s := r.plan.Scenario
	nodeMeasurements := &result.Measurements{
		Nodes: len(r.nodes), Groups: make([]result.Group, len(s.Documents)), Faults: make([]result.Fault, len(r.injections)),
		Timeline: result.NewTimeline(s.Duration.Duration),
	}
	var group sync.WaitGroup
	group.Go(func() { r.injectFaults(ctx) })
	group.Go(func() { r.enableDeferredArchive(ctx) })
	group.Go(func() { nodeMeasurements.Cost = r.measureCost(ctx) })
	var load result.HostLoad
	group.Go(func() { load = r.measureHostLoad(ctx) })
	group.Go(func() { r.measureUnavailableSplits(ctx, nodeMeasurements) })
	err = r.waitForStage(ctx, generator.Drained)
	group.Wait()
	nodeMeasurements.Cost.Hosts = []result.HostLoad{load}
	if err != nil {
		return nil, err
	}
	r.finishPhase("run")
	r.countOwnerChanges(nodeMeasurements)
	// Verifying a large run takes minutes, and an interruption must not discard what it has measured.
	if err := r.buildResult(nodeMeasurements, "the final verification did not finish").Write(r.OutputDirectory); err != nil {
		return nil, err
	}
	r.generators.sendToAll(generator.Command{Verify: true})
	if err := r.waitForStage(ctx, generator.Finished); err != nil {
		return nil, err
	}
	r.finishPhase("verify")
	r.waitForOtherHosts(ctx)
	return r.buildResult(nodeMeasurements), context.Cause(ctx)
}

// buildResult combines the measurements of the nodes with the latest ones of the generators.
func (r *runner) buildResult(nodeMeasurements *result.Measurements, otherFailures ...string) *result.Result {
	measured := &result.Measurements{Phases: slices.Clone(r.phases)}
	measured.Merge(nodeMeasurements)
	r.generators.mergeMeasurements(measured)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	measured.Failures = slices.Concat(r.failures, otherFailures)
	return &result.Result{
		Setup: result.Setup{
			Scenario: *r.plan.Scenario, Disk: r.Disk, Placement: r.Placement, Sites: r.plan.Sites,
			HostCount: r.countHosts(), HostLayout: r.HostLayout, Injections: r.injections,
		},
		Origin: r.origin, HostIndexes: []int{r.HostIndex}, HostRTTsMs: []float64{result.ToMilliseconds(r.hostRTT)}, Measurements: *measured,
	}
}

// getTime returns the time since the end of warmup.
func (r *runner) getTime() time.Duration { return time.Since(r.origin) }

// sleepUntil waits for a time since the end of warmup, and reports whether ctx is still active.
func (r *runner) sleepUntil(ctx context.Context, at time.Duration) bool {
	return emulation.Sleep(ctx, at-r.getTime()) == nil && ctx.Err() == nil
}

// recordFailure makes the run fail for a reason other than a violation.
func (r *runner) recordFailure(err error) {
	r.printf("error: %v", err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.failures) < result.MaxSampleCount {
		r.failures = append(r.failures, err.Error())
	}
}
