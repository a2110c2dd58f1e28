package fabric_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/baseline"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
)

const (
	crowdedDocumentCount = 1000
	// The documents would need more than twice crowdedCapacityBytes if they were all loaded.
	crowdedCapacityBytes = 3 << 20
	crowdedShardCount    = 4
	crowdedEditInterval  = 4 * time.Millisecond
)

// crowdedCluster has one node at each site. The first owns more documents than fit in its memory.
type crowdedCluster struct {
	*testbed.Cluster
	t           *testing.T
	meter       *testbed.MemoryMeter
	documentIDs []string
	editCount   uint64
	// follower has a replica of every document.
	owner, follower *world.Node
}

func startCrowdedCluster(t *testing.T, siteCount int) *crowdedCluster {
	c := startWithoutMemoryLimit(t, siteCount)
	c.meter = c.LimitMemory(crowdedCapacityBytes)
	return c
}

func startWithoutMemoryLimit(t *testing.T, siteCount int) *crowdedCluster {
	t.Parallel()
	config := fabric.Config{Overlay: overlay.Config{Seeds: []string{"site0", "site1"}}, Placement: placement.Config{Policy: baseline.Static{}}}
	for index := range crowdedShardCount {
		config.InitialShards = append(config.InitialShards, index)
	}
	c := &crowdedCluster{t: t, Cluster: testbed.New(testbed.Config{
		World: world.Config{Seed: 1, SyncDuration: time.Millisecond}, Sites: testbed.NewSites(siteCount), NewProgram: testbed.NewFabricFactory(config),
		SiteRTT: func(a, b int) time.Duration { return time.Duration(a+b) * nearRTT },
	})}
	for index := range siteCount {
		c.StartNode(getSiteName(index), getSiteName(index))
	}
	c.RunFor(5 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(5 * time.Second)
	for number := 0; len(c.documentIDs) < crowdedDocumentCount; number++ {
		if id := fmt.Sprint(number); location.HomeShardIndex(location.DocumentKey(id)) < crowdedShardCount {
			c.documentIDs = append(c.documentIDs, id)
		}
	}
	c.owner, c.follower = c.Nodes()[0], c.Nodes()[2]
	c.editAllDocuments(c.owner)
	c.RunFor(time.Minute)
	require.Equal(t, crowdedDocumentCount, countDocumentReplicas(c.follower))
	return c
}

// editAllDocuments appends one edit to each document, and repeats it like a client until it is acknowledged.
func (c *crowdedCluster) editAllDocuments(entry *world.Node) {
	c.editCount++
	ackCount := 0
	var submitEdit func(id string)
	submitEdit = func(id string) {
		testbed.ConnectTo(entry).Submit(id, newAppendRequest(newAppend(c.editCount, "a")), func(response *wire.Response) {
			if response.Error != nil {
				require.True(c.t, response.Error.IsRetryable(), "%v", response.Error)
				c.AfterFunc(time.Second, func() { submitEdit(id) })
				return
			}
			require.Equal(c.t, c.editCount, response.Acks[0].FirstSeq)
			ackCount++
		})
	}
	for _, id := range c.documentIDs {
		submitEdit(id)
		c.RunFor(crowdedEditInterval)
	}
	require.True(c.t, c.RunUntil(10*time.Second, func() bool { return ackCount == crowdedDocumentCount }), "%d acks", ackCount)
}

// requireReads reads documents through a node that has to pass the requests to the owner's admission.
func (c *crowdedCluster) requireReads() {
	for index := 0; index < crowdedDocumentCount; index += crowdedDocumentCount / 10 {
		response := c.Submit(c.Nodes()[1], c.documentIDs[index], &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}})
		require.Nil(c.t, response.Error)
		require.Len(c.t, response.Page.Edits, int(c.editCount))
	}
}

// checkReplicas returns an error unless three nodes other than absent, which may be nil, have the same settled log of each document.
func (c *crowdedCluster) checkReplicas(absent *world.Node) error {
	for _, id := range c.documentIDs {
		var indexes []uint64
		for _, node := range c.Nodes() {
			if node == absent {
				continue
			}
			engine, key := getFabric(node).Engine(), location.DocumentKey(id)
			if state := engine.Catalog().FindState(key); state != nil && !location.IsMoving(state.Record.Configuration) {
				last, _ := engine.InspectLog(key, state)
				indexes = append(indexes, last.Index)
			}
		}
		if len(indexes) != 3 || slices.Min(indexes) != slices.Max(indexes) {
			return fmt.Errorf("the replicas of document %s end at the indexes %v", id, indexes)
		}
	}
	return nil
}

func (c *crowdedCluster) requireRepair(absent *world.Node) {
	c.t.Helper()
	require.NoError(c.t, c.WaitUntil(3*time.Minute, func() error { return c.checkReplicas(absent) }))
}

type nodeFault struct {
	// inject returns the function that ends the fault, or nil if the node serves again at once.
	inject func(c *crowdedCluster, node *world.Node) (heal func())
	// needsHealing is set if a spare node does not take the replicas.
	needsHealing bool
}

var nodeFaults = map[string]nodeFault{
	"crash": {inject: func(_ *crowdedCluster, node *world.Node) func() {
		node.Crash()
		return node.Start
	}},
	"pause": {inject: func(_ *crowdedCluster, node *world.Node) func() {
		node.Pause()
		return node.Resume
	}},
	"hung disk": {inject: func(_ *crowdedCluster, node *world.Node) func() {
		node.Disk.SetHung(true)
		return func() { node.Disk.SetHung(false) }
	}},
	"full disk": {needsHealing: true, inject: func(_ *crowdedCluster, node *world.Node) func() {
		testbed.SetDiskPressure(node, host.PressureExhausted)
		return func() { testbed.SetDiskPressure(node, host.PressureNone) }
	}},
	"empty disk": {inject: func(_ *crowdedCluster, node *world.Node) func() {
		restartOnEmptyDisk(node)
		return nil
	}},
}

func TestNodeWithMoreDocumentsThanMemoryServesAndIsRepairedAfterAnyFault(t *testing.T) {
	t.Parallel()
	for name, fault := range nodeFaults {
		for _, layout := range []struct {
			siteCount int
			role      string
		}{{3, "follower"}, {4, "follower"}, {4, "owner"}} {
			t.Run(fmt.Sprintf("%s of the %s among %d sites", name, layout.role, layout.siteCount), func(t *testing.T) {
				c := startCrowdedCluster(t, layout.siteCount)
				faulty, entry := c.follower, c.owner
				if layout.role == "owner" {
					faulty, entry = c.owner, c.Nodes()[1]
				}
				heal := fault.inject(c, faulty)
				c.RunFor(6 * time.Second)
				c.editAllDocuments(entry)
				c.RunFor(time.Second)
				c.requireReads()
				if heal != nil && layout.siteCount > 3 && !fault.needsHealing {
					c.requireRepair(faulty)
				} else if heal != nil {
					c.RunFor(time.Minute)
					require.Less(t, getFabric(entry).Engine().Statistics().LoadedReplicas*testbed.LoadedReplicaBytes, crowdedCapacityBytes*3/4)
					c.requireReads()
					heal()
					c.requireRepair(nil)
				} else {
					c.requireRepair(nil)
				}
				c.requireReads()
				require.LessOrEqual(t, c.meter.PeakBytes, crowdedCapacityBytes)
			})
		}
	}
}

func TestRepairEndsOnNodesThatOtherWorkKeepsFull(t *testing.T) {
	c := startCrowdedCluster(t, 4)
	c.meter.OtherBytes = crowdedCapacityBytes
	restartOnEmptyDisk(c.follower)
	c.requireRepair(nil)
	require.Negative(t, c.owner.Environment().Admission.GetFreeBytes(admission.Control))
	require.Less(t, c.meter.PeakBytes, crowdedCapacityBytes*3/2)
}

func TestDocumentsThatNoNodeCanRepairAreNotLoaded(t *testing.T) {
	c := startCrowdedCluster(t, 3)
	c.follower.Crash()
	for range 90 {
		c.RunFor(time.Second)
		require.LessOrEqual(t, getFabric(c.owner).Engine().Statistics().LoadedReplicas, crowdedShardCount)
	}
}

func TestOwnersThatCannotPublishTheirRecordsLeaveMemory(t *testing.T) {
	c := startCrowdedCluster(t, 4)
	c.dropEntries(true)
	c.owner.Crash()
	c.editAllDocuments(c.Nodes()[1])
	c.RunFor(30 * time.Second)
	c.requireReads()
	c.OnReceive = nil
	c.requireRepair(c.owner)
	require.LessOrEqual(t, c.meter.PeakBytes, crowdedCapacityBytes)
}

// queueingWorker keeps each task in a queue for ever.
type queueingWorker struct{ queue *[]func() }

func (queueingWorker) GetPolicy(string) duty.Policy { return duty.Policy{Interval: time.Second} }

func (w queueingWorker) Run(task duty.Task, done func(*wire.DutyMark)) {
	suspended := task.Suspend()
	*w.queue = append(*w.queue, func() {
		if _, isOwned := suspended.Resume(); !isOwned {
			done(nil)
		}
	})
}

func TestQueuedDutyDoesNotRetainAnUnloadedReplica(t *testing.T) {
	t.Parallel()
	var queue []func()
	c := startSites(&cluster{t: t, prepareFabric: func(started *fabric.Fabric, _ *host.Environment) {
		started.Duties().SetWorker(wire.Duty_DUTY_FEED, queueingWorker{&queue})
	}}, 3, farRTT)
	c.appendEdits(0, 1, "a")
	c.RunFor(2 * time.Second)
	require.Len(t, queue, 1)
	owner, key := c.findLastOwner(), location.DocumentKey(documentID)
	replica := weak.Make(getFabric(owner).Engine().Find(key))
	owner.Environment().Admission.SetMemory(1<<30, 1<<30)
	c.RunFor(time.Minute)
	runtime.GC()
	require.True(t, replica.Value() == nil, "the unloaded replica is still reachable")
	owner.Do(queue[0])
}

func TestFullNodeKeepsAnOwnerThatWorksForARequest(t *testing.T) {
	t.Parallel()
	var queue []func()
	c := startSites(&cluster{t: t, prepareFabric: func(started *fabric.Fabric, _ *host.Environment) {
		started.Duties().SetWorker(wire.Duty_DUTY_FEED, queueingWorker{&queue})
	}}, 3, farRTT)
	c.appendEdits(0, 1, "a")
	owner := c.findLastOwner()
	replica := getFabric(owner).Engine().Find(location.DocumentKey(documentID))
	owner.Environment().Admission.SetMemory(1<<30, 1<<30)
	for range 50 {
		owner.Do(func() { replica.TryRead(func() {}) })
		c.RunFor(100 * time.Millisecond)
	}
	require.True(t, replica.IsOwner(), "a large write or read takes its steps in TryRead")
	owner.Do(func() { getFabric(owner).Duties().RunNow(replica, wire.Duty_DUTY_FEED, func(*wire.DutyMark) {}) })
	c.RunFor(timeouts.RequestDeadline)
	require.True(t, replica.IsOwner(), "a request waits for the duty")
	c.RunFor(time.Second)
	require.False(t, replica.IsOwner())
}

func TestFollowerOfAClosedDocumentCatchesUpSoonAfterItsDiskHasSpace(t *testing.T) {
	t.Parallel()
	c := startSites(&cluster{t: t}, 3, farRTT)
	c.appendEdits(0, 1, "a")
	c.RunFor(2 * time.Second)
	owner, follower, key := c.findLastOwner(), c.findSiteHolder(2), location.DocumentKey(documentID)
	setSitePressure := func(pressure host.DiskPressure) {
		for _, node := range c.Nodes() {
			if node.Self.Site == follower.Self.Site {
				testbed.SetDiskPressure(node, pressure)
			}
		}
	}
	isBehind := func() bool {
		getLastIndex := func(node *world.Node) uint64 {
			engine := getFabric(node).Engine()
			last, _ := engine.InspectLog(key, engine.Catalog().FindState(key))
			return last.Index
		}
		return getLastIndex(follower) < getLastIndex(owner)
	}
	// The durations end at different phases of the comparison's backoff.
	for index, fullDuration := range []time.Duration{70 * time.Second, 80 * time.Second, 90 * time.Second} {
		clientSeq := uint64(2 + 2*index)
		c.appendEdits(0, clientSeq, "b")
		setSitePressure(host.PressureExhausted)
		c.RunFor(2 * time.Second)
		c.appendEdits(0, clientSeq+1, "c")
		owner.Environment().Admission.SetMemory(1<<30, 3<<28)
		c.RunFor(fullDuration)
		require.True(t, getFabric(owner).Engine().Find(key) == nil, "the held append keeps the owner loaded")
		require.True(t, isBehind())
		setSitePressure(host.PressureNone)
		require.True(t, c.RunUntil(5*time.Second, func() bool { return !isBehind() }), "the disk was full for %v", fullDuration)
		owner.Environment().Admission.SetMemory(1<<30, 0)
	}
}
