package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// reviveOwnerWithTail has a cut-off owner log request, which the other voters replace with an acknowledged edit before they are lost.
func reviveOwnerWithTail(t *testing.T, request *wire.Request) (*cluster, *wire.Diagnosis) {
	c, key := newCluster(t), location.DocumentKey(documentID)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute) // The close stores the commit index.
	voters := c.listRankedReplicas()
	owner, others := voters[0], voters[1:]
	partition := c.Isolate(owner)
	owner.Do(func() { getFabric(owner).Service().Submit(documentID, request, func(*wire.Response) {}) })
	c.RunFor(time.Second)
	owner.Crash()
	partition.Heal()
	require.Nil(t, c.Submit(others[0], documentID, newAppendRequest(newAppend(2, "acknowledged"))).Error)
	lost := slices.DeleteFunc(c.listHolders(), func(node *world.Node) bool { return node == owner })
	for _, node := range lost {
		node.Crash()
	}
	owner.Start()
	c.declareNodesLost(lost)
	c.inspectGroup(location.HomeShardKey(key), true) // It may have had replicas on the same nodes.
	diagnosis := c.inspectGroup(key, true)
	require.Equal(t, wire.Condition_CONDITION_REVIVED, diagnosis.Condition)
	return c, diagnosis
}

func TestRevivalReportsTheSeqThatItsSurvivorKnewToBeCommitted(t *testing.T) {
	c, diagnosis := reviveOwnerWithTail(t, newAppendRequest(&wire.Append{ClientId: "other", FirstClientSeq: 1, Edits: [][]byte{[]byte("b"), []byte("c")}}))
	require.Equal(t, []string{"a", "b", "c"}, c.readEdits(6, 0))
	require.EqualValues(t, 3, diagnosis.Seq)
	require.EqualValues(t, 1, diagnosis.CommittedSeq, "the acknowledged edit at seq 2 is lost")
}

func TestRevivalDropsAnUncommittedDeletion(t *testing.T) {
	c, _ := reviveOwnerWithTail(t, newDeleteRequest())
	require.Equal(t, []string{"a"}, c.readEdits(6, 0))
}

func TestDeletionOfALostDocumentHeedsItsConditions(t *testing.T) {
	c := newCluster(t)
	holders, lost := c.crashAllHolders()
	c.declareNodesLost(holders)
	otherHistory, otherLabel := newDeleteRequest(), newDeleteRequest()
	otherHistory.HistoryId, otherLabel.Residency = location.GetHistoryID(lost.Configuration)+1, &wire.Residency{Label: insideLabel, IsRequired: true}
	require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, c.submitRequest(0, otherHistory).Error.GetCode())
	require.Equal(t, wire.ErrorCode_ERROR_CODE_RESIDENCY_CONFLICT, c.submitRequest(0, otherLabel).Error.GetCode())
	require.True(t, c.submitRequest(0, newAppendRequest(newAppend(2, "b"))).Error.GetIsDocumentLost())
	matching := newDeleteRequest()
	matching.HistoryId = location.GetHistoryID(lost.Configuration)
	require.Nil(t, c.submitRequest(0, matching).Error)
}

func TestRefusedDeletionOfALostDocumentFailsNoConcurrentRequest(t *testing.T) {
	c := newCluster(t)
	holders, lost := c.crashAllHolders()
	c.declareNodesLost(holders)
	gateway := c.Nodes()[slices.IndexFunc(c.Nodes(), (*world.Node).IsRunning)]
	otherHistory := newDeleteRequest()
	otherHistory.HistoryId = location.GetHistoryID(lost.Configuration) + 1
	var refusal *wire.Error
	gateway.Do(func() {
		getFabric(gateway).Service().Submit(documentID, otherHistory, func(response *wire.Response) { refusal = response.Error })
	})
	require.Nil(t, c.Submit(gateway, documentID, newDeleteRequest()).Error)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, refusal.GetCode())
}

func TestRevivedOpenDocumentIsListedWithItsSeq(t *testing.T) {
	c, key := newCluster(t), location.DocumentKey(documentID)
	c.appendEdits(0, 1, "a", "b")
	for range 8 { // The document stays open until the feed has its edits.
		c.RunFor(5 * time.Second)
		c.readEdits(0, 0)
	}
	lost := c.listRankedReplicas()[1:]
	for _, node := range lost {
		node.Crash()
	}
	c.declareNodesLost(lost)
	c.inspectGroup(location.HomeShardKey(key), true)
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(key, true).Condition)
	c.RunFor(time.Minute)
	seq, _ := c.readChanges("")
	require.EqualValues(t, 2, seq)
}
