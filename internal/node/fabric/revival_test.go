package fabric_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations"
)

func (c *cluster) startInspection(key string, revive bool, done func(*wire.Diagnosis)) {
	node := c.getOperatorNode()
	call := &wire.MaintenanceCall{Key: key, Operation: &wire.MaintenanceCall_Inspection{Inspection: &wire.Inspection{Revive: revive}}}
	node.Do(func() {
		getFabric(node).Maintenance().Execute(call, func(result *wire.MaintenanceResult) { done(result.Diagnosis) })
	})
}

func (c *cluster) inspectGroup(key string, revive bool) (diagnosis *wire.Diagnosis) {
	c.startInspection(key, revive, func(result *wire.Diagnosis) { diagnosis = result })
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return diagnosis != nil }))
	return diagnosis
}

func (c *cluster) declareNodesLost(lost []*world.Node) {
	node := c.getOperatorNode()
	for _, target := range lost {
		node.Do(func() { getFabric(node).Membership().DeclareLost(target.Self.Site, target.Self.Name, func() {}) })
	}
	c.RunFor(3 * time.Second)
}

func TestSplitIsRevivedOnlyAfterItsQuorumIsDeclaredLost(t *testing.T) {
	c, key := newCluster(t), location.DocumentKey(documentID)
	epoch := c.appendEdits(0, 1, "a", "b")[0].Epoch
	c.RunFor(time.Second)
	require.Equal(t, wire.Condition_CONDITION_INTACT, c.inspectGroup(key, true).Condition)

	lost, survivor := c.listHolders()[:2], c.listHolders()[2]
	survivor.Crash()
	c.appendEdits(0, 3, "only on the lost replicas")
	for _, node := range lost {
		node.Crash()
	}
	survivor.Start()
	require.Equal(t, wire.Condition_CONDITION_UNDECIDED, c.inspectGroup(key, true).Condition)

	c.declareNodesLost(lost)
	c.inspectGroup(location.HomeShardKey(key), true) // It may have had replicas on the same nodes.
	require.Equal(t, wire.Condition_CONDITION_REVIVABLE, c.inspectGroup(key, false).Condition)
	require.True(t, c.submitRead(7, 0).Error.IsRetryable())
	diagnosis := c.inspectGroup(key, true)
	require.Equal(t, wire.Condition_CONDITION_REVIVED, diagnosis.Condition)
	require.EqualValues(t, 2, diagnosis.Seq)
	require.Len(t, diagnosis.LostNodes, 2)

	survivor.Crash()
	survivor.Start()
	c.RunFor(10 * time.Second)
	require.Len(t, c.listHolders(), 3, "repair finishes without a request, also after a restart")
	require.EqualValues(t, 2, c.appendEdits(7, 2, "b")[0].FirstSeq)
	ack := c.appendEdits(7, 3, "c")[0]
	require.Greater(t, ack.Epoch, epoch)
	require.EqualValues(t, 1000, c.locateRecord(7).Configuration.Generation, "the first generation after one revival of the home shard")
	require.GreaterOrEqual(t, len(ack.StoredAt), 2)
	require.Equal(t, []string{"a", "b", "c"}, c.readEdits(6, 0))
}

func (c *cluster) listShardHolders(key string) (holders []*world.Node) {
	for _, node := range c.Nodes() {
		if node.IsRunning() && getFabric(node).Engine().Catalog().FindState(key) != nil {
			holders = append(holders, node)
		}
	}
	require.Len(c.t, holders, 5)
	return holders
}

func TestHomeShardIsNotIntactWhileASecondWipedNodeIsStillStarting(t *testing.T) {
	c, key := newCluster(t), location.HomeShardKey(location.DocumentKey(documentID))
	holders := c.listShardHolders(key)
	for _, node := range holders[:3] {
		node.Crash()
	}
	holders[0].Disk.Wipe()
	holders[1].Disk.Wipe()
	holders[1].Start()
	holders[2].Start()
	c.RunFor(10 * time.Second)

	var diagnosis *wire.Diagnosis
	c.startInspection(key, true, func(result *wire.Diagnosis) { diagnosis = result })
	c.RunFor(time.Second)
	holders[0].Start()
	require.True(t, c.RunUntil(time.Minute, func() bool { return diagnosis != nil }))
	require.Equal(t, wire.Condition_CONDITION_REVIVED, diagnosis.Condition)
}

func TestHomeShardIsRevivedAfterMostOfItsDisksAreWiped(t *testing.T) {
	c, key := newCluster(t), location.HomeShardKey(location.DocumentKey(documentID))
	holders := c.listShardHolders(key)
	for _, node := range holders[:3] {
		node.Crash()
		node.Disk.Wipe()
		node.Start()
	}
	c.RunFor(10 * time.Second)
	require.True(t, c.submitAppend(0, newAppend(1, "a")).Error.IsRetryable())
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(key, true).Condition)
	c.RunFor(20 * time.Second)
	c.appendEdits(0, 1, "a")
	holderCount := 0
	for _, node := range c.Nodes() {
		if state := getFabric(node).Engine().Catalog().FindState(key); state != nil {
			require.Greater(t, state.Term, uint64(1000), "the other survivor gives up its old replica")
			holderCount++
		}
	}
	require.Equal(t, 5, holderCount)
}

func TestInspectionWaitsUntilWipedSiteReachesItsNeighbours(t *testing.T) {
	// The operator's site has no record of some home shards at this site's ring positions.
	const siteIndex = 5
	c := newCluster(t)
	wiped, operatorSite := c.Nodes()[siteIndex*nodesPerSite:][:nodesPerSite], c.getOperatorNode().Self.Site
	for _, node := range wiped {
		node.Crash()
		node.Disk.Wipe()
		node.Start()
	}
	require.True(t, c.RunUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(wiped, func(node *world.Node) bool { return !getFabric(node).IsReady() })
	}))
	partition := c.Block(func(from, to *world.Node) bool {
		return slices.Contains(wiped, from) && !slices.Contains(wiped, to) && to.Self.Site != operatorSite
	})
	var diagnoses []*wire.Diagnosis
	for index := range location.ShardCount {
		c.startInspection(location.ShardKey(index), true, func(diagnosis *wire.Diagnosis) { diagnoses = append(diagnoses, diagnosis) })
	}
	c.RunFor(3 * time.Second)
	partition.Heal()
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(diagnoses) == location.ShardCount }))
	for _, diagnosis := range diagnoses {
		require.Equal(t, wire.Condition_CONDITION_INTACT, diagnosis.Condition, diagnosis.Reason)
	}
}

func TestHomeShardWithoutAnyRecordIsUndecided(t *testing.T) {
	c, key := newCluster(t), location.HomeShardKey(location.DocumentKey(documentID))
	for _, node := range c.Nodes() {
		hasRecord := false
		node.Do(func() {
			getFabric(node).Maintenance().Router.HandleLookup(wire.NewLookupMessage(key, false), func(reply *wire.Message) {
				hasRecord = reply.GetLookupResult().ShardRecord != nil
			})
		})
		if hasRecord {
			node.Crash()
		}
	}
	diagnosis := c.inspectGroup(key, true)
	require.Equal(t, wire.Condition_CONDITION_UNDECIDED, diagnosis.Condition)
	require.Contains(t, diagnosis.Reason, "no location record")
}

// The survivor commits the joint configuration alone, so that does not prove a second copy.
func TestRevivedSplitAcknowledgesRetryOnlyWithSecondCopy(t *testing.T) {
	c, key := newCluster(t), location.DocumentKey(documentID)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	lost, survivor := c.listHolders()[:2], c.listHolders()[2]
	for _, node := range lost {
		node.Crash()
	}
	c.declareNodesLost(lost)
	c.inspectGroup(location.HomeShardKey(key), true)
	c.startInspection(key, true, func(*wire.Diagnosis) {})
	require.True(t, c.RunUntil(time.Minute, func() bool {
		return location.IsJoint(getFabric(survivor).Engine().Catalog().FindRecord(key).Configuration)
	}))
	var response *wire.Response
	retry := &wire.Request{Operation: &wire.Request_Append{Append: newAppend(1, "a")}}
	survivor.Do(func() {
		getFabric(survivor).Service().Submit(documentID, retry, func(result *wire.Response) { response = result })
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return response != nil }))
	require.Nil(t, response.Error)
	require.GreaterOrEqual(t, len(response.Acks[0].StoredAt), 2)
}

func TestRevivalAcceptsALogThatHasGrownOnlyIfNoNewEntryHasCommitted(t *testing.T) {
	for name, hasQuorum := range map[string]bool{"with a quorum": true, "without a quorum": false} {
		t.Run(name, func(t *testing.T) {
			c, shardKey := startClusterForShardLoss(t), location.HomeShardKey(location.DocumentKey(documentID))
			holders := c.listShardHolders(shardKey)
			leader := holders[slices.IndexFunc(holders, func(node *world.Node) bool {
				replica := getFabric(node).Engine().Find(shardKey)
				return replica != nil && replica.IsOwner()
			})]
			for _, node := range holders {
				if node != leader && !hasQuorum {
					node.Crash()
				}
			}
			engine := getFabric(leader).Engine()
			state := engine.Catalog().FindState(shardKey)
			inspected, _ := engine.InspectLog(shardKey, state)
			leader.Do(func() {
				abort := &wire.KeyedRecord{Key: location.DocumentKey("unused"), Record: &wire.Record{Configuration: &wire.Configuration{GroupId: 1}}}
				engine.Find(shardKey).StateMachine().(*directory.Shard).Write(&wire.ShardCommand{Abort: abort}, func(*wire.Response) {})
			})
			c.RunFor(time.Second)
			last, _ := engine.InspectLog(shardKey, state)
			require.Greater(t, last.Index, inspected.Index)

			var err error
			leader.Do(func() {
				_, err = engine.Revive(shardKey, &wire.Revive{
					GroupId: state.Record.Configuration.GroupId, ReplicaId: state.ReplicaId, LastTerm: inspected.Term, LastIndex: inspected.Index,
					Generation: 1, Term: state.Term + 1000, NextReplicaId: state.Record.Configuration.NextReplicaId + location.ReplicaIDGap,
				})
			})
			if hasQuorum {
				require.ErrorContains(t, err, "has changed since it was inspected")
				return
			}
			require.NoError(t, err)
			for _, node := range holders {
				if node != leader {
					node.Start()
				}
			}
			c.RunFor(time.Minute)
			c.appendEdits(c.GetSiteIndex(leader), 1, "a")
		})
	}
}

// reviveAsFirstRelease revives the group of key from node without a new generation.
func (c *cluster) reviveAsFirstRelease(node *world.Node, key string) {
	node.Do(func() {
		engine := getFabric(node).Engine()
		state := engine.Catalog().FindState(key)
		last, _ := engine.InspectLog(key, state)
		_, err := engine.Revive(key, &wire.Revive{
			GroupId: state.Record.Configuration.GroupId, ReplicaId: state.ReplicaId, LastTerm: last.Term, LastIndex: last.Index,
			Term: state.Term + 1000, NextReplicaId: state.Record.Configuration.NextReplicaId + location.ReplicaIDGap,
		})
		require.NoError(c.t, err)
	})
}

func TestRevivalByTheFirstReleaseSupersedesAConfigurationWithAHigherIndex(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "a")
	c.RunFor(time.Second)
	survivor := c.listHolders()[0]
	survivorImage := survivor.Disk.CopyImage()
	for clientSeq := range uint64(30) {
		c.appendEdits(areas[0], clientSeq+2, "lost")
	}
	c.moveDocument(areas[1])
	c.RunFor(time.Minute)
	holders := c.listHolders()
	for _, node := range append(holders, survivor) {
		node.Crash()
	}
	survivor.Disk.RollBack(survivorImage)
	survivor.Start()
	c.reviveAsFirstRelease(survivor, location.DocumentKey(documentID))
	c.RunFor(20 * time.Second)
	c.appendEdits(areas[0], 2, "b")

	for _, node := range holders {
		node.Start()
	}
	c.RunFor(20 * time.Second)
	for _, siteIndex := range areas[:2] {
		require.Equal(t, []string{"a", "b"}, c.readEdits(siteIndex, 0))
	}
}

// A replica that the revival had superseded was still stored at the upgrade, and its node announced its position.
func TestHomeShardRecoversBelowTheInheritedIndexOfAnEarlierTerm(t *testing.T) {
	c, shardKey := startClusterForShardLoss(t), location.HomeShardKey(location.DocumentKey(documentID))
	survivor := c.listShardHolders(shardKey)[0]
	c.reviveAsFirstRelease(survivor, shardKey)
	c.RunFor(time.Minute)
	const supersededIndex, supersededTerm = 5000, 2
	survivor.Do(func() {
		getFabric(survivor).Membership().MergeEntries(&wire.ClusterEntry{
			Key:   fmt.Sprintf("inherited-shard/%d", location.HomeShardIndex(shardKey)),
			Value: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, supersededIndex), supersededTerm),
		})
	})
	c.RunFor(time.Second)
	c.restartAllNodes()
	c.appendEdits(0, 1, "a")
}

func TestRevivalWaitsForTheFinalizationOfAnUpgrade(t *testing.T) {
	t.Parallel()
	c, key := startSites(&cluster{t: t, startsUnfinalized: true}, 2*sitesPerArea, farRTT), location.DocumentKey(documentID)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	lost := c.listHolders()[:2]
	c.detachDisks(lost)
	c.declareNodesLost(lost)
	require.Contains(t, c.inspectGroup(key, true).Reason, "bivane upgrade finalize")
	require.NoError(t, runOperation(c, func(manager *operations.Manager, done func(error)) { manager.FinalizeUpgrade(done) }))
	c.RunFor(5 * time.Second)
	c.inspectGroup(location.HomeShardKey(key), true)
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(key, true).Condition)
	require.Equal(t, []string{"a"}, c.readEdits(6, 0))
}
