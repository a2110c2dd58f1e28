package generator

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
)

const ballastBytes = 256 << 20

// A ballast of untouched memory counts as live heap, so that at least as much is allocated between
// garbage collections. Each of those delays all of the generator's clients.
const (
	ballastBytesPerProcessor = 768 << 20
	maxBallastProcessors     = 8
)

// generator is the state of one generator process. Times count from the end of warmup.
type generator struct {
	// ballast is never touched. It spaces the garbage collections of a small heap through which gigabytes of pages pass.
	ballast     []byte
	job         *Job
	plan        *workload.Plan
	world       *workload.World
	checker     *checker.Checker
	stored      *storedSet
	documents   []*document
	recorder    *recorder
	connections *connectionPool
	faults      *faultTracker
	scheduler   scheduler
	commands    chan Command
	origin      atomic.Pointer[time.Time]

	// ctx ends the requests that run beside the edits: reads, probes and location queries.
	ctx context.Context
	// requests tracks reads and probe writes, and repairs the documents that wait for a new replica.
	requests, repairs *taskGroup
}

func newGenerator(ctx context.Context, job *Job) (*generator, error) {
	plan, err := workload.NewPlan(&job.Scenario)
	if err != nil {
		return nil, err
	}
	g := &generator{
		job: job, plan: plan, world: plan.World, recorder: newRecorder(job),
		commands: make(chan Command, 2), ctx: ctx, requests: newTaskGroup(ctx), repairs: newTaskGroup(ctx),
	}
	g.faults, g.connections = newFaultTracker(g), newConnectionPool(g)
	g.stored = &storedSet{generator: g, probed: map[workload.StoredDocument]*document{}}
	g.checker = &checker.Checker{
		FailureDomains: plan.FailureDomains,
		Report: func(violation checker.Violation) {
			if ctx.Err() == nil { // An interrupt fails every request.
				g.recorder.recordViolation(violation, g.getTime())
			}
		},
	}
	if job.Index >= job.Count-len(job.DedicatedDocuments) {
		g.ballast = make([]byte, ballastBytes)
	}
	isOwn := func(number int, documentID string, centre int) bool {
		return job.NodeHosts.FindDocumentHost(documentID, centre) == job.HostIndex && job.findGenerator(number, documentID) == job.Index
	}
	for documentPlan := range plan.ListDocuments(isOwn) {
		g.documents = append(g.documents, newDocument(g, documentPlan))
	}
	return g, nil
}

// getTime returns the time since the end of warmup. Until the run starts it is just before warmup.
func (g *generator) getTime() time.Duration {
	if origin := g.origin.Load(); origin != nil {
		return time.Since(*origin)
	}
	return -g.job.Scenario.Warmup.Duration - time.Second
}

func (g *generator) runStages(ctx context.Context, setStage func(Stage)) error {
	ballast := make([]byte, ballastBytesPerProcessor*min(g.job.Processors, maxBallastProcessors))
	defer runtime.KeepAlive(ballast)
	if err := g.preloadDocuments(ctx); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	setStage(Opening)
	g.assignConnections()
	if err := g.prepareDocuments(ctx, (*document).openBeforeWarmup); err != nil {
		return fmt.Errorf("open sessions: %w", err)
	}
	for _, document := range g.documents {
		document.scheduleWorkload()
	}
	runtime.GC() // The garbage of the preload must not cause a collection in the run.
	setStage(Ready)
	start, err := g.waitForCommand(ctx)
	if err != nil {
		return err
	}
	g.origin.Store(new(time.Now().Add(time.Until(start.Origin)))) // The sum has a monotonic reading.
	setStage(Running)
	g.runLoad(ctx)
	setStage(Drained)
	if _, err := g.waitForCommand(ctx); err != nil {
		return err
	}
	setStage(Verifying)
	g.verifyDocuments(ctx)
	if ctx.Err() == nil {
		setStage(Finished)
	}
	return context.Cause(ctx)
}

// preloadDocuments loads the stored documents last, so that the nodes have closed the others when their sessions start.
func (g *generator) preloadDocuments(ctx context.Context) error {
	if err := g.prepareDocuments(ctx, (*document).preloadContent); err != nil {
		return err
	}
	err := g.runConcurrently(ctx, g.stored.listDocuments(g.stored.buildEmpty), g.job.StoredConcurrency, preloadTimeout, (*document).preloadContent)
	count := g.recorder.getProgress().PreloadedDocuments
	g.recorder.updateMeasurements(func(m *result.Measurements) { m.Documents = count })
	return err
}

func (g *generator) waitForCommand(ctx context.Context) (Command, error) {
	select {
	case command := <-g.commands:
		return command, nil
	case <-ctx.Done():
		return Command{}, context.Cause(ctx)
	}
}

// assignConnections creates the clients that exist before warmup. It gives them connections in a
// random order, so that the clients of one document do not all share one.
func (g *generator) assignConnections() {
	var members []*member
	for _, document := range g.documents {
		if document.plan.OpenTime == workload.BeforeWarmup {
			members = append(members, document.addMembers()...)
		}
	}
	for _, index := range g.world.NewRandom("connections", g.job.Index).Perm(len(members)) {
		members[index].connection = g.connections.acquireConnection(members[index])
	}
}

// runLoad offers the load, and returns when every fault has healed and every request has ended.
func (g *generator) runLoad(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { g.faults.trackFaults(ctx) })
	group.Go(func() { g.measureOwnCPU(ctx) })
	g.scheduler.runUntil(ctx, g.job.Scenario.Duration.Duration, g.getTime)
	for _, document := range g.documents {
		document.withLock(document.confirmYjsEdits)
	}
	group.Wait()

	waitWhileProgressing(ctx, drainTimeout, func() int {
		progress := g.recorder.getProgress()
		return progress.OfferedEdits - progress.AcknowledgedEdits + g.requests.countTasks()
	})
	g.requests.cancelTasks()
	for _, document := range g.documents {
		document.finishEdits()
	}
	g.finishFollowing(ctx)
	waitWhileProgressing(ctx, repairTimeout, g.repairs.countTasks)
	g.repairs.cancelTasks()
}

// finishFollowing finds the final owner of each document that had not followed its users at its
// last ack. Users who arrived in the run's last moment first get the time that a move takes.
func (g *generator) finishFollowing(ctx context.Context) {
	if slices.ContainsFunc(g.documents, (*document).isBehindUsers) {
		sleepFor(ctx, g.job.Scenario.Duration.Duration+settleTime-g.getTime())
	}
	_ = g.forEachDocument(ctx, func(d *document, ctx context.Context) error {
		d.finishPhase(ctx, d.phase)
		return nil
	})
}
