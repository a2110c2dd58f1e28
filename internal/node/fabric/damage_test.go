package fabric_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

var damagedKey = location.DocumentKey(documentID)

func (c *cluster) findNodeByName(name string) *world.Node {
	return c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *world.Node) bool { return node.Self.Name == name })]
}

// listRankedHolders returns the nodes of the group of key, its owner first.
func (c *cluster) listRankedHolders(key string) (holders []*world.Node) {
	var record *wire.Record
	for _, node := range c.Nodes() {
		if node.IsRunning() {
			record = location.Newest(record, getFabric(node).Engine().Catalog().FindState(key).GetRecord())
		}
	}
	for _, member := range location.RankMembers(record) {
		holders = append(holders, c.findNodeByName(member.Node.Name))
	}
	return holders
}

func getDataRange(node *world.Node, key string) disk.KeyRange {
	storageID := getFabric(node).Engine().Catalog().FindState(key).StorageId
	return disk.KeyRange{Start: disk.TableReplicaData.NumericKey(storageID), End: disk.TableReplicaData.NumericKey(storageID + 1)}
}

func listStoredKeys(node *world.Node, bounds disk.KeyRange) (keys [][]byte) {
	node.Disk.Synced().Scan(bounds.Start, bounds.End, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	return keys
}

func (c *cluster) syncDisk(node *world.Node) {
	isSynced := false
	node.Do(func() { node.Environment().Disk.AfterSync(func() { isSynced = true }) })
	require.True(c.t, c.RunUntil(time.Second, func() bool { return isSynced }))
}

func countQuarantined(node *world.Node) int {
	return getFabric(node).Engine().Statistics().QuarantinedReplicas
}

// requireRepair waits until the group of key is settled with voterCount stored replicas, and damaged has none in quarantine.
func (c *cluster) requireRepair(key string, damaged *world.Node, voterCount int) {
	c.t.Helper()
	c.RunFor(100 * time.Millisecond)
	require.True(c.t, c.RunUntil(20*time.Second, func() bool {
		holders := c.listRankedHolders(key)
		return countQuarantined(damaged) == 0 && len(holders) == voterCount && !slices.ContainsFunc(holders, func(node *world.Node) bool {
			state := getFabric(node).Engine().Catalog().FindState(key)
			return state == nil || location.IsMoving(state.Record.Configuration)
		})
	}), "the group was not repaired")
}

func TestDamageInAnyKeyOfAReplicaGivesNoWrongAnswerAndNoRestart(t *testing.T) {
	for _, idleDuration := range []time.Duration{time.Second, 30 * time.Second} {
		for rank := range 2 {
			t.Run(fmt.Sprintf("rank %d idle for %v", rank, idleDuration), func(t *testing.T) {
				c, expected := newCluster(t), []string{"state at 1", "b", "c"}
				for index, edit := range []string{"a", "b", "c"} {
					c.appendEdits(0, uint64(index+1), edit)
				}
				snapshot := &wire.Snapshot{Seq: 1, Data: []byte(expected[0])}
				require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
				c.RunFor(30 * time.Second)
				first := c.listRankedHolders(damagedKey)[0]
				c.syncDisk(first)
				prefixLength := len(getDataRange(first, damagedKey).Start)
				for _, original := range listStoredKeys(first, getDataRange(first, damagedKey)) {
					c.readEdits(0, 0)
					c.RunFor(idleDuration)
					node := c.listRankedHolders(damagedKey)[rank]
					boot, bounds := node.Environment(), getDataRange(node, damagedKey)
					node.Disk.InjectDamage(disk.NewPointRange(slices.Concat(bounds.Start, original[prefixLength:])))

					startedAt := c.Now()
					require.Equal(t, expected, c.readEdits(1, 0))
					require.EqualValues(t, 2, c.appendEdits(1, 2, "b")[0].FirstSeq)
					require.Less(t, c.Now()-startedAt, 2*time.Second)
					node.Disk.Scrub()
					c.requireRepair(damagedKey, node, 3)
					require.Same(t, boot, node.Environment())
					c.syncDisk(node)
					require.Empty(t, listStoredKeys(node, bounds))
				}
			})
		}
	}
}

func TestOwnerThatMeetsDamageInAMoveTransfersNoPartialState(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.appendEdits(0, 2, "b")
	owner := c.listRankedHolders(damagedKey)[0]
	boot := owner.Environment()
	owner.Disk.InjectDamage(disk.NewPointRange(listStoredKeys(owner, getDataRange(owner, damagedKey))[1]))
	c.moveDocument(5)
	require.Equal(t, []string{"a", "b"}, c.readEdits(5, 0))
	c.requireRepair(damagedKey, owner, 3)
	require.Same(t, boot, owner.Environment())
}

func TestDamagedHomeShardNeverDeniesADocument(t *testing.T) {
	c, shardKey := newCluster(t), location.HomeShardKey(damagedKey)
	c.appendEdits(0, 1, "a")
	for range 3 {
		c.RunFor(10 * time.Second)
		owner := c.listRankedHolders(shardKey)[0]
		boot := owner.Environment()
		owner.Disk.InjectDamage(getDataRange(owner, shardKey))
		var response *wire.MaintenanceResult
		call := &wire.MaintenanceCall{Key: damagedKey, Operation: &wire.MaintenanceCall_Inspection{Inspection: &wire.Inspection{}}}
		owner.Do(func() {
			getFabric(owner).Maintenance().Execute(call, func(result *wire.MaintenanceResult) { response = result })
		})
		require.True(t, c.RunUntil(time.Minute, func() bool { return response != nil }))
		require.Equal(t, []string{"a"}, c.readEdits(6, 0))
		require.NotSame(t, owner, c.listRankedHolders(shardKey)[0])
		c.requireRepair(shardKey, owner, 5)
		require.Same(t, boot, owner.Environment())
	}
}

func TestQuarantinedReplicaNeitherVotesNorLosesItsBytesUntilItIsRepaired(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	holders := c.listRankedHolders(damagedKey)
	owner, damaged, lagging := holders[0], holders[1], holders[2]
	lagging.Crash()
	c.appendEdits(3, 2, "b")
	bounds := getDataRange(damaged, damagedKey)
	keys := listStoredKeys(damaged, bounds)
	owner.Pause()
	damaged.Disk.InjectDamage(disk.NewPointRange(keys[2]))
	damaged.Disk.Scrub()
	lagging.Start()
	for range 2 {
		c.RunFor(10 * time.Second)
		require.True(t, c.submitRead(3, 0).Error.IsRetryable(), "only the paused owner has the second edit")
		require.Equal(t, 1, countQuarantined(damaged))
		require.Len(t, listStoredKeys(damaged, bounds), len(keys)-1)
		damaged.CutPower()
		damaged.Start()
	}
	owner.Resume()
	c.requireRepair(damagedKey, damaged, 3)
	require.Equal(t, []string{"a", "b"}, c.readEdits(3, 0))
}

func TestDocumentWithOneIntactReplicaIsRevivedFromIt(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b")
	c.RunFor(time.Second)
	holders := c.listRankedHolders(damagedKey)
	for _, node := range holders[:2] {
		node.Disk.InjectDamage(getDataRange(node, damagedKey))
		node.Disk.Scrub()
	}
	c.RunFor(time.Second)
	require.True(t, c.submitRead(3, 0).Error.IsRetryable())
	status := c.collectStatus()
	require.EqualValues(t, 1, status.UnavailableSplits)
	for _, node := range status.Nodes {
		isDamaged := slices.Contains(listNames(holders[:2]), node.Name)
		require.Equal(t, isDamaged, node.QuarantinedReplicas == 1 && node.DamagedRanges == 1, node.Name)
	}
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(damagedKey, true).Condition)
	require.Equal(t, []string{"a", "b"}, c.readEdits(3, 0))
	c.requireRepair(damagedKey, holders[0], 3)
	c.requireRepair(damagedKey, holders[1], 3)
}

func TestDocumentWithDamageInEveryReplicaIsCountedAndCanBeRestored(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b")
	c.RunFor(time.Second)
	holders := c.listRankedHolders(damagedKey)
	for _, node := range holders {
		node.Disk.InjectDamage(getDataRange(node, damagedKey))
		node.Disk.Scrub()
	}
	c.RunFor(10 * time.Second)
	require.EqualValues(t, 1, c.collectStatus().UnavailableSplits)
	require.NotNil(t, c.submitAppend(3, newAppend(1, "again")).Error)
	require.Equal(t, 1, countQuarantined(holders[0]))
	require.Nil(t, c.submitRequest(3, newRestoreRequest(1, "a")).Error)
	require.Equal(t, []string{"a"}, c.readEdits(3, 0))
	for _, node := range holders {
		c.requireRepair(damagedKey, node, 3)
	}
}

func TestDamageInTheCatalogStartsANewBootThatIsRepaired(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute)
	node := c.listRankedHolders(damagedKey)[0]
	boot, bounds := node.Environment(), getDataRange(node, damagedKey)
	c.syncDisk(node)
	otherKeyCount := len(listStoredKeys(node, disk.ReplicaData)) - len(listStoredKeys(node, bounds))
	storedCount := getFabric(node).Engine().Statistics().StoredReplicas
	node.Disk.InjectDamage(disk.NewPointRange(disk.TableReplicaState.Key(damagedKey)))
	// The catalog is resident, so only the scrub reads the block.
	node.Disk.Scrub()
	require.Equal(t, []string{"a"}, c.readEdits(3, 0))
	require.NotSame(t, boot, node.Environment())
	c.requireRepair(damagedKey, node, 3)
	require.GreaterOrEqual(t, getFabric(node).Engine().Statistics().StoredReplicas, storedCount-1)

	// Once the replica is replaced, its data alone is erased.
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(listStoredKeys(node, bounds)) == 0 }))
	require.GreaterOrEqual(t, len(listStoredKeys(node, disk.ReplicaData)), otherKeyCount)
}

func TestForgottenReplicasKeepTheirDataAndAreCountedUntilTheyAreReplaced(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute)
	holders, dataRanges := c.listRankedHolders(damagedKey), []disk.KeyRange{}
	for _, node := range holders {
		dataRanges = append(dataRanges, getDataRange(node, damagedKey))
		node.Disk.InjectDamage(disk.NewPointRange(disk.TableReplicaState.Key(damagedKey)))
		node.Disk.Scrub()
	}
	for range 2 {
		c.RunFor(time.Minute)
		require.EqualValues(t, 1, c.collectStatus().UnavailableSplits)
		for index, node := range holders {
			require.Equal(t, 1, countQuarantined(node))
			require.NotEmpty(t, listStoredKeys(node, dataRanges[index]))
			node.SetClockOffset(365 * 24 * time.Hour)
			node.Crash()
			node.Start()
		}
	}
	c.RunFor(20 * time.Second)
	require.Nil(t, c.submitRequest(3, newRestoreRequest(1, "a")).Error)
	for index, node := range holders {
		require.True(t, c.RunUntil(time.Minute, func() bool { return len(listStoredKeys(node, dataRanges[index])) == 0 }))
	}
}

func TestForgottenReplicaKeepsItsDataWhileARevivedHomeShardLacksItsDocument(t *testing.T) {
	c := startClusterForShardLoss(t)
	rollBack := c.prepareShardRollback()
	c.appendEdits(c.listAreasWithoutShard()[0], 1, "a")
	c.RunFor(time.Minute)
	holders := c.listHolders()
	node, dataRange := holders[0], getDataRange(holders[0], damagedKey)
	rollBack()
	for _, other := range holders[1:] {
		other.Crash()
	}
	node.Disk.InjectDamage(disk.NewPointRange(disk.TableReplicaState.Key(damagedKey)))
	node.Disk.Scrub()
	c.RunFor(10 * time.Second)
	c.reviveHomeShard()
	c.RunFor(time.Minute)
	require.NotEmpty(t, listStoredKeys(node, dataRange))

	for _, other := range holders[1:] {
		other.Start()
	}
	require.True(t, c.RunUntil(2*time.Minute, func() bool { return len(listStoredKeys(node, dataRange)) == 0 }))
	c.requireEditsAtAllNodes("a")
}

func TestDamagedForwardingPointersReviveNoDeletedDocument(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	holders := c.listRankedHolders(damagedKey)
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	for _, node := range holders {
		c.RunFor(10 * time.Second)
		boot := node.Environment()
		start, end := disk.TableForwarding.Bounds()
		node.Disk.InjectDamage(disk.KeyRange{Start: start, End: end})
		node.Disk.Scrub()
		require.NotSame(t, boot, node.Environment())
	}
	c.RunFor(10 * time.Second)
	for siteIndex := range sitesPerArea {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitAppend(siteIndex, newAppend(1, "again")).Error.GetCode())
	}
}
