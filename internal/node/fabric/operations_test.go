package fabric_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/operations"
	"github.com/bivane/fabric/internal/operations/backup"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

// getOperatorNode returns the last running node, which takes the operator's commands.
func (c *cluster) getOperatorNode() *world.Node {
	running := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool { return !node.IsRunning() })
	return running[len(running)-1]
}

// runOperation starts an operator's command and returns its result.
func runOperation[T any](c *cluster, start func(manager *operations.Manager, done func(T))) (result T) {
	c.t.Helper()
	node, isDone := c.getOperatorNode(), false
	node.Do(func() { start(getFabric(node).Operations(), func(value T) { result, isDone = value, true }) })
	require.True(c.t, c.RunUntil(10*time.Second, func() bool { return isDone }))
	return result
}

func (c *cluster) collectStatus() *wire.ClusterStatus {
	return runOperation(c, func(manager *operations.Manager, done func(*wire.ClusterStatus)) { manager.CollectStatus(true, done) })
}

func (c *cluster) setDraining(target *wire.Target, isDraining bool) error {
	return runOperation(c, func(manager *operations.Manager, done func(error)) {
		manager.SetDraining(target, isDraining, func(_ *wire.Target, err error) { done(err) })
	})
}

func (c *cluster) removeTarget(target *wire.Target, mode operations.RemovalMode) error {
	return runOperation(c, func(manager *operations.Manager, done func(error)) { manager.Remove(target, mode, done) })
}

func findNodeStatus(status *wire.ClusterStatus, name string) *wire.NodeStatus {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.Name == name })]
}

func TestStatusFollowsFailures(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(4, 1, "a")
	c.moveDocument(0)
	c.RunFor(2 * time.Second)
	status := c.collectStatus()
	require.Len(t, status.Sites, 8)
	require.Len(t, status.Nodes, 16)
	require.Equal(t, []uint32{1, 0, 0}, []uint32{status.Splits, status.UnderReplicatedSplits, status.UnavailableSplits})
	require.False(t, slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool { return !node.SafeToStop }))
	require.Len(t, status.RecentMoves, 1)
	require.Equal(t, []string{"site4", "site0", "move"}, []string{
		status.RecentMoves[0].FromSite, status.RecentMoves[0].ToSite, status.RecentMoves[0].Cause,
	})

	holders := c.listHolders()
	holders[0].Crash()
	status = c.collectStatus()
	require.Equal(t, operations.StateDegraded, status.Sites[0].State)
	require.Equal(t, operations.StateUnreachable, findNodeStatus(status, holders[0].Self.Name).State)
	require.False(t, findNodeStatus(status, holders[1].Self.Name).SafeToStop)
	require.Equal(t, []uint32{1, 0}, []uint32{status.Splits, status.UnavailableSplits})
	require.Positive(t, status.UnderReplicatedSplits)

	for _, node := range c.getSiteNodes(holders[1].Index / nodesPerSite) {
		node.Pause()
	}
	require.EqualValues(t, 3, c.collectStatus().UnreachableNodes)
	c.RunFor(4 * time.Second)
	status = c.collectStatus()
	require.Equal(t, operations.StateUnreachable, status.Sites[holders[1].Index/nodesPerSite].State)
	require.EqualValues(t, 1, status.UnavailableSplits)
}

func TestRemovalRequiresDrainedOrUnreachableTarget(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	site, node := &wire.Target{Site: "site0"}, &wire.Target{Node: "site1-1"}
	require.ErrorContains(t, c.removeTarget(site, operations.RemoveDrained), "is not drained")
	require.ErrorContains(t, c.removeTarget(node, operations.RemoveLost), "is running")
	require.ErrorContains(t, c.removeTarget(&wire.Target{Site: "missing"}, operations.RemoveLost), "no reachable node knows")

	require.NoError(t, c.setDraining(site, true))
	c.RunFor(20 * time.Second)
	require.NoError(t, c.removeTarget(site, operations.RemoveDrained))
	require.NoError(t, c.removeTarget(site, operations.RemoveDrained), "a repeated removal")

	c.getSiteNodes(1)[1].CutPower()
	require.ErrorContains(t, c.setDraining(node, true), "did not answer")
	require.NoError(t, c.removeTarget(node, operations.RemoveLost))
	c.RunFor(40 * time.Second)
	status := c.collectStatus()
	require.Len(t, status.Nodes, 13)
	require.Zero(t, status.UnderReplicatedSplits+status.UnreachableNodes)
	require.Equal(t, []string{"a"}, c.readEdits(5, 0))
}

func TestRemovalOutlivesTheNodeThatTookTheCommand(t *testing.T) {
	for _, site := range []string{"site0", "site7"} {
		t.Run(site, func(t *testing.T) {
			c := newCluster(t)
			require.NoError(t, c.removeTarget(&wire.Target{Site: site}, operations.RemoveForced))
			for _, node := range c.getSiteNodes(7) {
				node.CutPower()
			}
			c.RunFor(2 * time.Second)
			require.True(t, getFabric(c.getSiteNodes(2)[0]).Membership().IsLost(&wire.Node{Site: site}))
		})
	}
}

func TestDrainKeepsEnoughFailureDomains(t *testing.T) {
	c := newCluster(t)
	for siteIndex := range 5 {
		require.NoError(t, c.setDraining(&wire.Target{Site: getSiteName(siteIndex)}, true))
	}
	require.NoError(t, c.setDraining(&wire.Target{Node: "site5-0"}, true))
	require.ErrorContains(t, c.setDraining(&wire.Target{Node: "site5-1"}, true), "would have 2 failure domains")
	require.NoError(t, c.setDraining(&wire.Target{Site: "site0"}, false))
	require.NoError(t, c.setDraining(&wire.Target{Node: "site5-1"}, true))
}

func TestStatusCountsClosedSplitsOfWipedNode(t *testing.T) {
	const documentCount = 3000
	for name, nodeRange := range map[string][2]int{"owner": {0, nodesPerSite}, "follower": {nodesPerSite, sitesPerArea * nodesPerSite}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.storeClosedDocuments(documentCount)
			countReplicas := func() (count int) {
				for _, node := range c.Nodes() {
					count += getFabric(node).Statistics().Replication.StoredReplicas
				}
				return count
			}
			expectedCount := countReplicas()
			wiped := slices.MaxFunc(c.Nodes()[nodeRange[0]:nodeRange[1]], func(a, b *world.Node) int {
				return getFabric(a).Statistics().Replication.StoredReplicas - getFabric(b).Statistics().Replication.StoredReplicas
			})
			wiped.Disk.Wipe()
			wiped.Start()
			c.RunFor(200 * time.Millisecond)
			require.True(t, slices.ContainsFunc(c.collectStatus().Nodes, func(node *wire.NodeStatus) bool {
				return node.Name != wiped.Self.Name && !node.SafeToStop
			}))
			for deadline := c.Now() + time.Minute; c.collectStatus().UnderReplicatedSplits > 0; {
				require.Less(t, c.Now(), deadline)
			}
			require.GreaterOrEqual(t, countReplicas(), expectedCount)
		})
	}
}

func TestOverloadedNodeAnswersStatusWithItsLastCensus(t *testing.T) {
	const documentCount = 3000
	c := newCluster(t)
	t.Cleanup(c.Close)
	c.storeClosedDocuments(documentCount)
	require.EqualValues(t, documentCount, c.collectStatus().Splits)
	busy := slices.MaxFunc(c.Nodes(), func(a, b *world.Node) int {
		return getFabric(a).Statistics().Replication.StoredReplicas - getFabric(b).Statistics().Replication.StoredReplicas
	})
	busy.SetCPUSlowdown(1)
	// Each slice of the census waits behind one of these events.
	var runEvent func()
	runEvent = func() {
		busy.ChargeCPU(250 * time.Millisecond)
		busy.Environment().Admission.Post(admission.Repair, runEvent)
	}
	busy.Do(runEvent)
	busy.Environment().Admission.SetClientDelay(admission.Read, admission.MaxDelay)
	startedAt := c.Now()
	status := c.collectStatus()
	require.Less(t, c.Now()-startedAt, 5*time.Second)
	require.EqualValues(t, documentCount, status.Splits)
	require.False(t, findNodeStatus(status, busy.Self.Name).SafeToStop)
}

func TestMalformedMaintenanceCallsAreRefused(t *testing.T) {
	newInspection := func(key string, record *wire.Record) *wire.MaintenanceCall {
		return &wire.MaintenanceCall{Key: key, Operation: &wire.MaintenanceCall_Inspection{Inspection: &wire.Inspection{Record: record}}}
	}
	newRestore := func(key string) *wire.MaintenanceCall {
		request := &wire.Request{Operation: &wire.Request_Restore{Restore: &wire.Restore{PartCount: 1}}}
		return &wire.MaintenanceCall{Key: key, Operation: &wire.MaintenanceCall_Request{Request: request}}
	}
	c, key := newCluster(t), location.DocumentKey(documentID)
	node := c.Nodes()[0]
	for _, call := range []*wire.MaintenanceCall{
		newInspection(key, location.NewRecord(1, []*wire.Member{{}})),
		newInspection(key, &wire.Record{}),
		newInspection("s1024", nil),
		newRestore(""),
		newRestore("d"),
		newRestore(documentID),
		{Key: key},
	} {
		var result *wire.MaintenanceResult
		node.Do(func() {
			getFabric(node).Maintenance().Execute(call, func(actual *wire.MaintenanceResult) { result = actual })
		})
		require.True(t, c.RunUntil(time.Minute, func() bool { return result != nil }))
		require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, result.Response.GetError().GetCode(), "call %v", call)
	}
}

func TestDocumentThatARestoreCreatesServesNoClientBeforeItsFirstPart(t *testing.T) {
	c := newCluster(t)
	part := &wire.DocumentPart{Edits: []*wire.Edit{{Seq: 1, ClientId: "other", ClientSeq: 1, Data: []byte("a")}}}
	restorePart := func(partIndex uint32) *wire.Error {
		restore := &wire.Restore{RestoreId: 1, PartIndex: partIndex, PartCount: 1, Part: part}
		return c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: restore}}).Error
	}
	// A refused part leaves what an interruption after the creation does.
	require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, restorePart(1).GetCode())
	require.Contains(t, c.submitRead(4, 0).Error.GetMessage(), "being restored")
	c.moveDocument(4)
	require.Contains(t, c.submitAppend(4, newAppend(1, "b")).Error.GetMessage(), "being restored")

	require.Nil(t, restorePart(0))
	c.appendEdits(4, 1, "b")
	require.Equal(t, []string{"a", "b"}, c.readEdits(0, 0))
}

// copyThroughBackup backs the document up, and restores it under the prefix "copy/".
func (c *cluster) copyThroughBackup() { c.copyDuringActivity(func() {}) }

// copyDuringActivity is copyThroughBackup with a call of runActivity before each further page of client windows.
func (c *cluster) copyDuringActivity(runActivity func()) {
	t := c.t
	var worldMutex sync.Mutex
	callNode := func(_ context.Context, call *wire.MaintenanceCall) (result *wire.MaintenanceResult, _ error) {
		worldMutex.Lock()
		defer worldMutex.Unlock()
		if windows := call.GetRequest().GetRead().GetBackup(); windows != nil && windows.AfterClientId != nil {
			runActivity()
		}
		node := c.getOperatorNode()
		node.Do(func() {
			getFabric(node).Maintenance().Execute(call, func(actual *wire.MaintenanceResult) { result = actual })
		})
		c.RunUntil(time.Minute, func() bool { return result != nil })
		return result, nil
	}
	var file bytes.Buffer
	commands := &backup.Cluster{Call: callNode, Concurrency: 1}
	partition := backup.Partition{Index: location.HomeShardIndex(location.DocumentKey(documentID)), Count: location.ShardCount}
	require.NoError(t, commands.WriteBackup(t.Context(), archive.NewWriter(&file), partition))
	require.NoError(t, commands.RestoreBackup(t.Context(), &file, backup.RestoreOptions{AddedPrefix: "copy/"}))
	require.Empty(t, commands.ListFailures())
}

func TestRestoredSnapshotStaysOpaque(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "a")
	c.startSnapshots(0, &wire.Snapshot{Seq: 1, Data: []byte("opaque"), IsOpaque: true})()
	c.copyThroughBackup()

	for _, skipsOpaque := range []bool{false, true} {
		read := &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{SkipOpaque: skipsOpaque}}}
		require.Equal(t, skipsOpaque, c.Submit(c.Nodes()[0], "copy/"+documentID, read).Page.Snapshot == nil)
	}
}

func TestBackupLearnsTheSizeFirstAndLeavesNothingInTheCache(t *testing.T) {
	c := newCluster(t)
	snapshot := makeLargeSnapshot(1, 1)
	c.appendEdits(0, 1, "a")
	c.startSnapshots(0, snapshot)()
	for _, node := range c.getSiteNodes(0) {
		readDocument := func(maxSizeBytes uint64) (response *wire.Response) {
			request := &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Backup: &wire.Backup{MaxSizeBytes: maxSizeBytes}}}}
			call := &wire.MaintenanceCall{Key: location.DocumentKey(documentID), Operation: &wire.MaintenanceCall_Request{Request: request}}
			node.Do(func() {
				getFabric(node).Maintenance().Execute(call, func(result *wire.MaintenanceResult) { response = result.Response })
			})
			require.True(t, c.RunUntil(10*time.Second, func() bool { return response != nil }))
			require.Zero(t, getFabric(node).Statistics().Cache.SizeBytes)
			return response
		}
		require.InEpsilon(t, len(snapshot.Data), readDocument(1<<20).Error.GetSizeBytes(), 0.01)
		require.Len(t, readDocument(0).Page.Snapshot.Data, len(snapshot.Data))
		c.RunFor(65 * time.Second)
	}
}

func TestBrokenLinkInsideASiteMakesNoNodeUnreachableOrRemovable(t *testing.T) {
	for name, siteIndex := range map[string]int{"another site": 1, "the operator's site": 3} {
		t.Run(name, func(t *testing.T) {
			c := newSizedCluster(t, 4, 3)
			site := getSiteName(siteIndex)
			c.Block(func(from, to *world.Node) bool { return from != to && from.Self.Site == site && to.Self.Site == site })
			c.RunFor(10 * time.Second)
			status := c.collectStatus()
			require.Len(t, status.Nodes, 4*nodesPerSite)
			require.Zero(t, status.UnreachableNodes)
			for _, node := range c.getSiteNodes(siteIndex) {
				require.ErrorContains(t, c.removeTarget(&wire.Target{Node: node.Self.Name}, operations.RemoveLost), "is running")
			}
		})
	}
}

func TestSiteThatOnlyOtherSitesReachIsNotRemovedAsLost(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	isCut := func(a, b *world.Node) bool { return a.Self.Site == getSiteName(1) && b.Self.Site == getSiteName(3) }
	c.Block(func(from, to *world.Node) bool { return isCut(from, to) || isCut(to, from) })
	c.RunFor(10 * time.Second)
	for _, target := range []*wire.Target{{Site: getSiteName(1)}, {Node: c.getSiteNodes(1)[0].Self.Name}} {
		require.ErrorContains(t, c.removeTarget(target, operations.RemoveLost), "is running")
	}
}

// The operator's site sees what the last survivor of a disaster sees.
func TestCutOffSiteDoesNotRemoveARunningSiteAsLost(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	operatorSite := c.getOperatorNode().Self.Site
	c.Block(func(from, to *world.Node) bool {
		return (from.Self.Site == operatorSite) != (to.Self.Site == operatorSite)
	})
	c.RunFor(10 * time.Second)
	require.ErrorContains(t, c.removeTarget(&wire.Target{Site: getSiteName(1)}, operations.RemoveLost), "reaches only 1 of 4 sites")
}

func TestRemovalAsLostNeedsAMajorityOfSites(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	for _, node := range slices.Concat(c.getSiteNodes(1), c.getSiteNodes(2)) {
		node.Crash()
	}
	c.RunFor(10 * time.Second)
	require.ErrorContains(t, c.removeTarget(&wire.Target{Site: getSiteName(1)}, operations.RemoveLost), "reaches only 2 of 4 sites")
	require.NoError(t, c.removeTarget(&wire.Target{Site: getSiteName(1)}, operations.RemoveForced))
	require.NoError(t, c.removeTarget(&wire.Target{Site: getSiteName(2)}, operations.RemoveLost))
}

func TestNodeThatRefusesEveryConnectionIsNotRemovedAsLost(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	node := c.getSiteNodes(1)[0]
	node.Do(func() {
		getFabric(node).Links().SetAdmission(func(*wire.Node) error { return errors.New("another wire version") })
	})
	c.RunFor(time.Minute)
	target := &wire.Target{Node: node.Self.Name}
	require.ErrorContains(t, c.removeTarget(target, operations.RemoveLost), "another wire version")

	node.Crash()
	c.RunFor(11 * time.Second)
	require.NoError(t, c.removeTarget(target, operations.RemoveLost))
}

func TestLastNodeRemovesLostSitesAfterItsRestart(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	c.RunFor(time.Minute)
	for _, node := range c.Nodes() {
		node.Crash()
	}
	c.Nodes()[0].Start()
	c.RunFor(10 * time.Second)
	require.True(t, c.collectStatus().Partial)
	require.ErrorContains(t, c.removeTarget(&wire.Target{Site: getSiteName(2)}, operations.RemoveLost), "--lost --force")
	require.NoError(t, c.removeTarget(&wire.Target{Site: getSiteName(2)}, operations.RemoveForced))
}

func TestLastNodeNamesForceForASiteThatItDoesNotKnow(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	c.RunFor(time.Minute)
	for _, node := range c.Nodes() {
		node.Crash()
	}
	c.Nodes()[0].Start()
	c.RunFor(10 * time.Second)
	for siteIndex := 1; siteIndex < 4; siteIndex++ {
		require.NoError(t, c.removeTarget(&wire.Target{Site: getSiteName(siteIndex)}, operations.RemoveForced))
	}
	require.ErrorContains(t, c.removeTarget(&wire.Target{Site: "unknown"}, operations.RemoveLost), "--lost --force")
}

// startClusterWithOneSeed returns four sites whose only seed is the node that takes the operator's commands.
func startClusterWithOneSeed(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{t: t}
	c.Cluster = testbed.New(testbed.Config{
		World: world.Config{Seed: 1}, Sites: testbed.NewSites(4), SiteRTT: func(int, int) time.Duration { return nearRTT },
		NewProgram: func(_ *world.Node, env *host.Environment) world.Program {
			return fabric.New(env, fabric.Config{Overlay: overlay.Config{Seeds: []string{"site3-1"}}})
		},
	})
	for range 4 {
		c.addSite()
	}
	c.RunFor(5 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(5 * time.Second)
	return c
}

func TestWipedOnlySeedReportsNoPartialViewAsTheClusters(t *testing.T) {
	target := &wire.Target{Site: getSiteName(3)}
	for name, isFinished := range map[string]func(*cluster) bool{
		"readiness": func(c *cluster) bool {
			seed := getFabric(c.getOperatorNode())
			require.True(c.t, !seed.IsReady() || len(seed.Overlay().LocalSite().Nodes()) == nodesPerSite && len(seed.Overlay().KnownSites()) > 1)
			return seed.IsReady()
		},
		"status": func(c *cluster) bool {
			status := c.collectStatus()
			require.True(c.t, status.Partial || len(status.Nodes) == 4*nodesPerSite, "%d nodes", len(status.Nodes))
			return !status.Partial
		},
		"cancellation": func(c *cluster) bool {
			if c.setDraining(target, false) != nil {
				return false
			}
			c.RunFor(10 * time.Second)
			for _, node := range c.getSiteNodes(3) {
				c.requireDraining(node, false)
			}
			return true
		},
		"removal": func(c *cluster) bool {
			err := c.removeTarget(target, operations.RemoveLost)
			require.Error(c.t, err)
			if !getFabric(c.getOperatorNode()).IsReady() {
				require.Regexp(c.t, "still joining|refuses this one|reaches only", err.Error())
			}
			return getFabric(c.getOperatorNode()).IsReady()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithOneSeed(t)
			require.NoError(t, c.setDraining(target, true))
			c.RunFor(time.Second)
			seed := c.getOperatorNode()
			seed.Disk.Wipe()
			seed.Start()
			for deadline := c.Now() + time.Minute; !isFinished(c); c.RunFor(time.Millisecond) {
				require.Less(t, c.Now(), deadline)
			}
		})
	}
}
