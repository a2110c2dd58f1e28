// Package replay runs a scenario's editors and their moves on the simulator. It shows what placement
// does over hours, or on hundreds of sites, without the noise of a shared machine.
//
// It models distance, syncs and handshakes, but not CPU time, and it limits bandwidth for each
// connection and not for each node. It has no reads, no initial_edits and no fault that stops a node.
package replay

import (
	"context"
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/baseline"
	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
)

const (
	setupTimeout = 10 * time.Minute
	drainTime    = 10 * time.Second
	// maxTimelineDuration is the longest run whose report has a timeline.
	maxTimelineDuration = 6 * time.Hour
)

type run struct {
	*testbed.Cluster
	plan         *workload.Plan
	siteNodes    [][]*world.Node
	documents    map[string]*document
	checker      *checker.Checker
	measurements result.Measurements
	sessionCount int
	members      []*member
	faults       []*activeFault
	// isolationCounts is indexed by site.
	isolationCounts map[int]int
	// origin is the simulated time at which warmup ends.
	origin time.Duration
}

// Run replays a valid scenario.
func Run(ctx context.Context, s *scenario.Scenario, placementName string) (*result.Result, error) {
	if err := checkFaultKinds(s); err != nil {
		return nil, err
	}
	plan, err := workload.NewPlan(s)
	if err != nil {
		return nil, err
	}
	r := newRun(plan, placementName)
	if err := r.Initialize(); err != nil {
		return nil, err
	}
	r.RunFor(drainTime)
	documents, err := r.loadDocuments(ctx)
	if err != nil {
		return nil, err
	}
	r.origin = r.Now() + drainTime + s.Warmup.Duration
	for _, d := range documents {
		d.scheduleWorkload()
	}
	for _, injection := range faults.BuildSchedule(plan) {
		r.scheduleAt(injection.Start, func() { r.injectFault(injection) })
	}
	r.scheduleAt(0, r.measureTraffic)
	r.scheduleAt(s.Duration.Duration, r.measureTraffic)
	if err := r.waitUntil(ctx, workload.Never, func() bool { return r.getTime() > s.Duration.Duration+drainTime }); err != nil {
		return nil, err
	}
	for _, d := range documents {
		d.finishWorkload()
	}
	setup := result.Setup{Scenario: *s, Disk: "simulated", Placement: placementName, HostCount: 1, Sites: plan.Sites}
	return &result.Result{Setup: setup, HostIndexes: []int{0}, Measurements: r.measurements}, nil
}

func newRun(plan *workload.Plan, placementName string) *run {
	s := plan.Scenario
	r := &run{plan: plan, documents: map[string]*document{}, isolationCounts: map[int]int{}, origin: workload.Never}
	r.measurements.Groups = make([]result.Group, len(s.Documents))
	if s.Duration.Duration <= maxTimelineDuration {
		r.measurements.Timeline = result.NewTimeline(s.Duration.Duration)
	}
	r.checker = &checker.Checker{FailureDomains: plan.FailureDomains, Report: func(violation checker.Violation) {
		r.measurements.RecordViolation(violation, r.getTime())
	}}
	policy := placement.Config{Policy: baseline.FindPolicy(placementName, plan.Sites[0].Name)}
	config := fabric.Config{Placement: policy, Observer: fabric.Observer{OnOwnership: r.observeOwnership}}
	config.Overlay.Seeds = []string{plan.Sites[0].FormatNodeName(0)}
	r.Cluster = testbed.New(testbed.Config{
		World: world.Config{Seed: uint64(s.Seed), Jitter: s.Topology.Jitter, BytesPerSecond: int(s.Topology.NodeMbit * 1e6 / 8)},
		Sites: plan.Sites, SiteRTT: plan.RTT, ExtraRTT: r.getLinkDelay, NewProgram: testbed.NewFabricFactory(config),
	})
	r.siteNodes = make([][]*world.Node, len(plan.Sites))
	for index, site := range plan.Sites {
		for number := range plan.NodeCounts[index] {
			r.siteNodes[index] = append(r.siteNodes[index], r.StartNode(site.FormatNodeName(number), site.Name))
		}
	}
	r.measurements.Nodes = len(r.Nodes())
	return r
}

// getTime returns the time since the end of warmup.
func (r *run) getTime() time.Duration { return r.Now() - r.origin }

func (r *run) scheduleAt(at time.Duration, action func()) {
	if at <= r.plan.Scenario.Duration.Duration {
		r.AfterFunc(max(0, at-r.getTime()), action)
	}
}

func (r *run) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) error {
	for start := r.Now(); ctx.Err() == nil && !condition(); r.RunFor(100 * time.Millisecond) {
		if r.Now()-start > timeout {
			return fmt.Errorf("the simulated cluster is not set up after %v", timeout)
		}
	}
	return ctx.Err()
}

func (r *run) loadDocuments(ctx context.Context) (documents []*document, err error) {
	const maxLoadingCount = 1000
	var loadingCount int
	for plan := range r.plan.ListDocuments(func(int, string, int) bool { return true }) {
		d := newDocument(r, plan)
		documents, r.documents[location.DocumentKey(plan.ID)] = append(documents, d), d
		loadingCount++
		d.loadContent(plan.InitialBytes, func() { loadingCount-- })
		if err := r.waitUntil(ctx, setupTimeout, func() bool { return loadingCount < maxLoadingCount }); err != nil {
			return nil, err
		}
	}
	r.measurements.Documents = len(documents)
	return documents, r.waitUntil(ctx, setupTimeout, func() bool { return loadingCount == 0 })
}

func (r *run) observeOwnership(key string, record *wire.Record, cause, previousSite string) {
	d, site := r.documents[key], location.Owner(record).Site
	if d == nil {
		return
	}
	d.owner = r.plan.SiteIndexes[site]
	if cause != fabric.CauseMove || r.getTime() < 0 {
		return
	}
	d.movedAt = r.getTime()
	d.handoverPath = r.plan.Floor.GetHandoverPath(r.plan.SiteIndexes[previousSite], d.owner)
	r.measurements.RecordMove(d.plan.GroupIndex, d.plan.ID, previousSite, site, r.getTime())
}

// measureTraffic leaves, after its second call, the bytes that were sent since the first.
func (r *run) measureTraffic() {
	cost := &r.measurements.Cost
	var total, maintenance uint64
	for _, node := range r.Nodes() {
		statistics := testbed.GetFabric(node).Links().Statistics()
		total, maintenance = total+statistics.InterSiteBytes, maintenance+statistics.MaintenanceBytes
	}
	cost.InterSiteBytes = total - cost.InterSiteBytes
	cost.MaintenanceBytes = maintenance - cost.MaintenanceBytes
}
