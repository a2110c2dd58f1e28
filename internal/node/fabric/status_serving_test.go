package fabric_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations"
)

const labelShortage = `with the label "inside"`

func TestStatusCountsARevivedDocumentUntilItServes(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: []int{1, 4, 5}})
	c.createResident()
	c.RunFor(time.Second)
	lost := slices.Concat(c.getSiteNodes(4), c.getSiteNodes(5))
	for _, node := range lost {
		node.Crash()
	}
	c.declareNodesLost(lost)
	c.RunFor(time.Minute)
	require.Equal(t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(location.DocumentKey(documentID), true).Condition)
	require.True(t, c.submitRead(0, 0).Error.IsRetryable())
	status := c.collectStatus()
	require.EqualValues(t, 1, status.UnavailableSplits)
	require.Equal(t, documentID, status.Unavailable[0].GetDocumentId())
	require.Contains(t, strings.Join(status.Problems, "\n"), labelShortage)

	c.relabelNodes(slices.Concat(c.getSiteNodes(2), c.getSiteNodes(3)), insideLabel)
	c.RunFor(time.Minute)
	require.Equal(t, []string{residentText}, c.readEdits(0, 0))
	require.Zero(t, c.collectStatus().UnavailableSplits)
}

func TestStatusNamesTheLabelThatADrainOrARepairWaitsFor(t *testing.T) {
	for name, isLost := range map[string]bool{"drain": false, "repair": true} {
		t.Run(name, func(t *testing.T) {
			c := newLabelledCluster(t, cluster{labelledSiteIndexes: []int{1, 4, 5}})
			c.createResident()
			c.RunFor(5 * time.Second)
			require.Empty(t, c.collectStatus().Problems)
			if isLost {
				for _, node := range c.getSiteNodes(1) {
					node.Crash()
				}
				c.declareNodesLost(c.getSiteNodes(1))
			} else {
				require.NoError(t, c.setDraining(&wire.Target{Site: getSiteName(1)}, true))
			}
			c.RunFor(30 * time.Second)
			require.Contains(t, operations.DescribeShardShortage(c.collectStatus()), labelShortage)

			c.relabelNodes(c.getSiteNodes(2), insideLabel)
			c.RunFor(time.Minute)
			require.Empty(t, c.collectStatus().Problems)
		})
	}
}

func TestInspectionReportsADocumentWhoseRecoveryIsBlocked(t *testing.T) {
	c, key := newCluster(t), location.DocumentKey(documentID)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	down, restarted := c.listHolders()[0], c.listHolders()[1]
	down.Crash()
	restarted.Crash()
	restarted.Start()
	c.RunFor(10 * time.Second)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_RECOVERY_BLOCKED, c.submitRead(7, 0).Error.GetCode())
	diagnosis := c.inspectGroup(key, true)
	require.Equal(t, wire.Condition_CONDITION_UNDECIDED, diagnosis.Condition)
	require.Contains(t, diagnosis.Reason, down.Self.Name)

	down.Start()
	require.Equal(t, wire.Condition_CONDITION_INTACT, c.inspectGroup(key, true).Condition)
}

func TestStatusCountsNoHomeShardThatServesAfterAPowerFailure(t *testing.T) {
	c := newSizedCluster(t, 5, 3)
	c.storeClosedDocuments(50)
	for _, node := range c.Nodes() {
		node.CutPower()
	}
	absentSite := c.getSiteNodes(0)
	for _, node := range c.Nodes() {
		if !slices.Contains(absentSite, node) {
			node.Start()
		}
	}
	c.RunFor(20 * time.Second)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, c.submitRead(1, 0).Error.GetCode())
	status := c.collectStatus()
	require.Equal(t, []uint32{0, 50}, []uint32{status.UnavailableHomeShards, status.UnavailableSplits})
}

func TestStatusCountsEveryBlockedHomeShardOfThreeVoters(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	for _, node := range slices.Concat(c.getSiteNodes(1), c.getSiteNodes(2)) {
		node.Crash()
	}
	for _, node := range c.getSiteNodes(1) {
		node.Start()
	}
	c.RunFor(20 * time.Second)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_RECOVERY_BLOCKED, c.submitRead(0, 0).Error.GetCode())
	require.EqualValues(t, location.ShardCount, c.collectStatus().UnavailableHomeShards)
}

func TestStatusCountsNoFinishedRestoreAfterACrash(t *testing.T) {
	c := newCluster(t)
	part := &wire.DocumentPart{Edits: []*wire.Edit{{Seq: 1, ClientId: "writer", ClientSeq: 1, Data: []byte("a")}}}
	restore := &wire.Restore{RestoreId: 1, PartCount: 1, Part: part}
	request := &wire.Request{Operation: &wire.Request_Restore{Restore: restore}}
	call := &wire.MaintenanceCall{Key: location.DocumentKey(documentID), Operation: &wire.MaintenanceCall_Request{Request: request}}
	require.Nil(t, c.executeCall(call).Response.Error)
	c.RunFor(2 * time.Second)
	owner := c.listRankedReplicas()[0]
	owner.Crash()
	owner.Start()
	for _, delay := range []time.Duration{time.Second, time.Minute} {
		c.RunFor(delay)
		require.Zero(t, c.collectStatus().RestoringDocuments)
	}
	require.Equal(t, []string{"a"}, c.readEdits(0, 0))
}

func TestFinalizationRefusesAnOldNodeThatOnlyOtherSitesReach(t *testing.T) {
	t.Parallel()
	c := startSites(&cluster{t: t, startsUnfinalized: true}, 6, farRTT)
	operatorSite, old := c.getOperatorNode().Self.Site, c.getSiteNodes(1)
	require.NoError(t, c.setDraining(&wire.Target{Site: operatorSite}, true))
	for _, node := range old {
		node.MaxClusterVersion = version.MinCluster
	}
	c.restartNodes(old)
	c.RunFor(time.Minute)
	isCut := func(a, b *world.Node) bool { return a.Self.Site == operatorSite && slices.Contains(old, b) }
	c.Block(func(from, to *world.Node) bool { return isCut(from, to) || isCut(to, from) })
	c.RunFor(10 * time.Second)
	require.ErrorContains(t, runOperation(c, (*operations.Manager).FinalizeUpgrade), "upgrade "+old[0].Self.Name)
}
