package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/bivane/fabric/internal/harness/baseline"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/invariant"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
)

// Result is the outcome of one seed.
type Result struct {
	Seed uint64
	// Violation is the first one, or nil.
	Violation *invariant.Violation
	Counters  Counters
	// Fingerprint is a hash of every frame and its time.
	Fingerprint       uint64
	SimulatedDuration time.Duration
	// Load is set by OverloadConfig.RunSeed.
	Load *LoadReport
}

// RunSeed draws a cluster, a workload and rounds of faults from seed, and runs them. After each
// round it heals every fault and checks that the cluster recovers. trace, if not nil, receives every
// message and fault.
func RunSeed(seed uint64, trace io.Writer) Result {
	config := drawClusterConfig(seed)
	config.trace = trace
	config.hasArchive = seed%archiveSeedInterval == 0
	config.drawLabels()
	c := newCluster(config)
	return c.runToEnd(c.runRounds)
}

func (c *cluster) runToEnd(run func()) Result {
	defer c.Close()
	c.catchPanic(run)
	c.traceNodes()
	return Result{
		Seed: c.config.world.Seed, Violation: c.violation, Counters: c.counters, Fingerprint: c.Fingerprint(), SimulatedDuration: c.Now(),
	}
}

func (c *cluster) catchPanic(run func()) {
	defer func() {
		if cause := recover(); cause != nil {
			c.reportf("panic", "%v\n%s", cause, debug.Stack())
		}
	}()
	run()
}

func drawClusterConfig(seed uint64) clusterConfig {
	random := rand.New(rand.NewPCG(seed, 0))
	config := clusterConfig{
		world: world.Config{
			Seed: seed, Jitter: []float64{0, 0.05, 0.5}[random.IntN(3)], BytesPerSecond: 25 << 20,
			SyncDuration: []time.Duration{100 * time.Microsecond, time.Millisecond, 10 * time.Millisecond}[random.IntN(3)],
			MaxTurnDelay: []time.Duration{0, 200 * time.Microsecond, 3 * time.Millisecond}[random.IntN(3)],
		},
		fabric: fabric.Config{
			ReplicaCount:      []int{3, 3, 3, 5}[random.IntN(4)],
			StartsUnfinalized: seed%4 == 0,
			EvictionCount:     int(seed % 5 / 3),
			Placement:         placement.Config{Policy: []placement.Policy{nil, baseline.Static{}}[random.IntN(2)]},
		},
	}
	config.fabric.Overlay.SiteCacheSize = -random.IntN(2)
	domainCount := config.fabric.ReplicaCount + []int{0, 0, 1, 1, 2, 3, 3, 4, 5, 10}[random.IntN(10)]
	areaCount, maxNodeCount := 1+random.IntN(3), []int{1, 1, 2, 3, 3}[random.IntN(5)]
	var sites []geography.Site
	for index := range domainCount + random.IntN(2) {
		centre := geography.Point{Latitude: 40, Longitude: 60 * float64(random.IntN(areaCount))}
		sites = append(sites, geography.Site{
			Name: getSiteName(index), FailureDomain: getSiteName(index % domainCount),
			Point: centre.Displace(600*random.Float64(), 6*random.Float64()),
		})
		config.nodeCounts = append(config.nodeCounts, 1+random.IntN(maxNodeCount))
	}
	config.sites = geography.NewMap(sites)
	for index := range 1 + random.IntN(4) {
		config.documentIDs = append(config.documentIDs, fmt.Sprintf("%d-%d", index, random.IntN(1000)))
	}
	return config
}

func getSiteName(index int) string { return string(rune('A' + index)) }

func (c *cluster) runRounds() {
	c.initializeCluster()
	clients, injected := newWorkload(c), newInjector(c)
	injected.enableRandomFaults()
	injected.onFault = clients.scheduleWrites
	c.repeatEvery(time.Second, func() { clients.checkSubscribers(injected) })
	for _, key := range c.listKeys() {
		c.watchMoveRate(key)
	}
	for range 1 + c.Random.IntN(4) {
		if !c.hasEnded() {
			c.runRound(clients, injected)
		}
	}
	if c.config.world.Seed%closedRoundInterval == 1 && !c.hasEnded() {
		c.runClosedRound(clients, injected)
	}
	if c.config.world.Seed%repairRoundInterval == 2 && !c.hasEnded() {
		c.runRepairRound(clients, injected)
	}
	clients.closeClients()
	c.checkWritable(c.documents...)
	c.checkContents()
	c.waitForConvergence()
	c.checkArchive()
	c.waitUntil("leak", convergenceTimeout, c.checkIdle)
}

func (c *cluster) checkIdle() error {
	for _, node := range c.listNodes((*world.Node).IsRunning) {
		statistics := getFabric(node).Statistics()
		if statistics.Sessions+statistics.Routing.PendingRequests+statistics.Migration.ActiveMoves > 0 {
			return fmt.Errorf("node %s is not idle: %+v", node, statistics)
		}
		if sizeBytes := testbed.CountReservedBytes(node); sizeBytes < 0 || sizeBytes > statistics.Cache.SizeBytes {
			return fmt.Errorf("node %s has reserved %d bytes, and its cache holds %d", node, sizeBytes, statistics.Cache.SizeBytes)
		}
	}
	return nil
}

func (c *cluster) runRound(clients *workload, injected *injector) {
	switch choice := c.Random.Float64(); {
	case choice < 0.3:
		injected.runSequence(clients)
	case choice < 0.5:
		injected.runDegradedBurst(clients)
	default:
		injected.runBurst(clients)
	}
	if c.hasEnded() {
		return
	}
	injected.healAll()
	// A request elects an owner, which would hide a failure to repair a closed document.
	if c.DrawBool(0.3) {
		clients.closeClients()
	} else {
		c.checkWritable(c.documents[:1+c.Random.IntN(len(c.documents))]...)
		c.waitUntil("P5 client is stuck", checker.MaxRecoveryTime, clients.checkCaughtUp)
	}
	c.waitForConvergence()
	if c.DrawBool(0.15) {
		clients.closeClients()
		c.advanceTime(30 * time.Second)
		c.waitForConvergence()
	}
}
