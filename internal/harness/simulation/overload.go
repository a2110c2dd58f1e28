package simulation

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

const (
	// drainTimeout ends a run whose backlog does not shrink.
	drainTimeout = 3 * time.Minute
	// maxConnectionCount is about what a real node's default memory holds. A run divides it by its slowdown.
	maxConnectionCount = 20_000
)

// OverloadConfig describes the runs that check I10.
type OverloadConfig struct {
	// Load is one of ListLoads. If it is empty, consecutive seeds take the loads in turn.
	Load     string
	Duration time.Duration
	// CPUSlowdown scales the nodes down, so that few users saturate them. With 0, each seed draws one.
	CPUSlowdown float64
}

// overloadRun measures the capacity of a site for one load, exceeds it, and watches the recovery. The resource
// is short only during a measurement, so the setup and the final verification take little time.
type overloadRun struct {
	*injector
	load                 load
	duration             time.Duration
	cpuSlowdown          float64
	uplinkBytesPerSecond int
	// targets holds the nodes of the first site, and homes the nodes of new users.
	targets, homes []*world.Node
	// failedSite is that of the incident's outage, if there is one.
	failedSite string
	// pauseDuration is that of the outage if it is a pause, which lengthens every wait at the site.
	pauseDuration time.Duration

	userStarts                   []func()
	editors                      workload
	startedCount, completedCount int
	report                       LoadReport
}

// RunSeed draws a cluster from seed and overloads it. trace is as for the function RunSeed.
func (config OverloadConfig) RunSeed(seed uint64, trace io.Writer) Result {
	index := slices.Index(ListLoads(), config.Load)
	if index < 0 {
		index = int(seed % uint64(len(loads)))
	}
	layout := drawOverloadCluster(seed)
	layout.trace = trace
	c := newCluster(layout)
	r := &overloadRun{
		injector: newInjector(c), load: loads[index], duration: config.Duration, editors: workload{cluster: c},
		cpuSlowdown: cmp.Or(config.CPUSlowdown, drawOne(c, 20.0, 30, 40)), uplinkBytesPerSecond: drawOne(c, 1, 2, 4) << 20,
		targets: c.Nodes()[:layout.nodeCounts[0]], homes: c.Nodes()[:layout.nodeCounts[0]],
	}
	r.report = LoadReport{Load: r.load.name, CPUSlowdown: r.cpuSlowdown, MayLeaveSite: c.DrawBool(0.5)}
	result := c.runToEnd(r.runPhases)
	result.Load = &r.report
	return result
}

// drawOverloadCluster returns five neighbouring sites and two on another continent.
func drawOverloadCluster(seed uint64) clusterConfig {
	random := rand.New(rand.NewPCG(seed, 0))
	config := clusterConfig{
		world:      world.Config{Seed: seed, Jitter: 0.05, BytesPerSecond: 100 << 20, SyncDuration: time.Millisecond},
		nodeCounts: []int{1 + random.IntN(4)/3, 1, 1, 1, 1, 1, 1}, documentIDs: []string{fmt.Sprint("popular", seed), fmt.Sprint("probe", seed)},
	}
	var sites []geography.Site
	for index := range config.nodeCounts {
		centre := geography.Point{Latitude: 40, Longitude: 90 * float64(index/5)}
		sites = append(sites, geography.Site{
			Name: getSiteName(index), FailureDomain: getSiteName(index), Point: centre.Displace(600*random.Float64(), 6*random.Float64()),
		})
	}
	config.sites, config.fabric.ReplicaCount = geography.NewMap(sites), 3
	return config
}

func (r *overloadRun) runPhases() {
	r.initializeCluster()
	r.advanceTime(20 * time.Second)
	// These two sessions keep their documents open.
	r.documents[0].addReleasedClient(editorClient, r.targets).submitEdits(1, popularDocumentBytes)
	probe := r.documents[1].addClient(editorClient, func() *world.Node { return r.targets[0] })
	r.repeatEvery(pollInterval, func() {
		probe.CheckConnection()
		r.editors.checkConnections()
	})
	r.advanceTime(2 * time.Second)
	undoLimit := r.load.limit(r)
	r.report.NormalLatency = r.measureLatency(probe)
	undoLimit()

	saturatingCount, startIncident := r.measureCapacity(), func() {}
	// The first seconds go into operations that are still unfinished at the end. An incident counts from its start.
	warmUp := 5 * time.Second
	if r.load.prepareIncident != nil {
		startIncident, warmUp = r.load.prepareIncident(r), 0
	}
	// The caches have grown without a budget so far, and need a second to shrink to it.
	for _, node := range r.Nodes() {
		node.Environment().Admission.SetMemory(memoryBudgetBytes, 0)
	}
	r.setUserCount(int(math.Ceil(min(r.load.factor*saturatingCount, maxConnectionCount/r.cpuSlowdown))))
	undoLimit = r.load.limit(r)
	finishReport := r.watchLoad(probe)
	startIncident()
	r.report.Goodput, r.report.DrainDuration = r.runUsers(warmUp, r.duration)
	r.advanceTime(latencyRecoveryTime)
	r.report.FinalLatency = r.measureLatency(probe)
	finishReport()
	undoLimit()

	r.editors.closeClients()
	r.checkContents()
	r.waitForConvergence()
}

// measureCapacity doubles the users until that gains little, and returns the number that saturates the target.
func (r *overloadRun) measureCapacity() (userCount float64) {
	userRate := math.SmallestNonzeroFloat64
	for count := 4; !r.hasEnded(); count *= 2 {
		r.setUserCount(count)
		undoLimit := r.load.limit(r)
		// Few users need longer for a stable rate.
		goodput, _ := r.runUsers(time.Second, max(4*time.Second, time.Minute/time.Duration(count)))
		undoLimit()
		userRate, r.report.Capacity = max(userRate, goodput/float64(count)), max(r.report.Capacity, goodput)
		if goodput <= 0.6*userRate*float64(count) {
			break
		}
	}
	return r.report.Capacity / userRate
}

func (r *overloadRun) setUserCount(count int) {
	for len(r.userStarts) < count {
		r.userStarts = append(r.userStarts, r.load.addUser(r))
	}
	r.report.UserCount = count
	r.waitUntil("P5 client is stuck", checker.MaxRecoveryTime, r.editors.checkCaughtUp)
	r.advanceTime(3 * time.Second)
}

// runUsers returns the operations a second after warmUp, and the time that the backlog then takes.
func (r *overloadRun) runUsers(warmUp, duration time.Duration) (goodput float64, drainDuration time.Duration) {
	r.tracef("FAULT %s by %d users", r.load.name, r.report.UserCount)
	for _, start := range r.userStarts[:r.report.UserCount] {
		start()
	}
	r.advanceTime(warmUp)
	completedCount := r.completedCount
	r.advanceTime(duration)
	goodput, r.report.Backlog = float64(r.completedCount-completedCount)/duration.Seconds(), r.startedCount-r.completedCount
	r.healOthers(nil)
	r.tracef("HEAL %s at %.0f operations a second, with a backlog of %d", r.load.name, goodput, r.report.Backlog)
	endedAt := r.Now()
	r.RunUntil(drainTimeout, func() bool { return r.hasEnded() || r.completedCount == r.startedCount })
	return goodput, r.Now() - endedAt
}

// measureLatency returns the median of a few edits, less the round trips to wherever their replicas now are.
func (r *overloadRun) measureLatency(probe *client) time.Duration {
	latencies := make([]time.Duration, 9)
	for index := range latencies {
		startedAt := r.Now()
		probe.submitEdits(1, 0)
		r.RunUntil(time.Second, func() bool { return probe.PendingCount() == 0 })
		latencies[index] = r.Now() - startedAt - r.getPathLatency(probe.document)
		r.advanceTime(pollInterval)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

func (r *overloadRun) getPathLatency(d *document) time.Duration {
	var rtts []time.Duration
	owner := r.owners[d.key]
	for _, member := range d.group.Configuration().Members {
		rtts = append(rtts, r.GetRTT(owner, r.getNamedNode(member.Node.Name)))
	}
	slices.Sort(rtts)
	return r.GetRTT(r.targets[0], owner) + rtts[1]
}
