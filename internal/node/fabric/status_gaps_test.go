package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations"
)

func TestStatusShowsAHalfRestoredDocument(t *testing.T) {
	c := newCluster(t)
	part := &wire.DocumentPart{Edits: []*wire.Edit{{Seq: 1, ClientId: "writer", ClientSeq: 1, Data: []byte("a")}}}
	restore := &wire.Restore{RestoreId: 1, PartCount: 2, Part: part}
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: restore}}).Error)
	c.RunFor(time.Minute)
	require.Contains(t, c.submitRead(0, 0).Error.GetMessage(), "being restored")
	for range 2 {
		status := c.collectStatus()
		require.EqualValues(t, 1, status.RestoringDocuments)
		require.Equal(t, []any{documentID, "restoring"}, []any{status.Unavailable[0].GetDocumentId(), status.Unavailable[0].Condition})
		require.Contains(t, status.Problems[0], "run it again")
		c.RunFor(time.Minute) // The document closes.
	}

	restore = &wire.Restore{RestoreId: 1, PartIndex: 1, PartCount: 2}
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: restore}}).Error)
	for range 2 {
		require.Empty(t, c.collectStatus().Problems)
		c.RunFor(time.Minute)
	}
}

func TestStatusCountsADocumentThatWaitsForItsHomeShard(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	voters, shardKey := c.listRankedReplicas(), location.HomeShardKey(location.DocumentKey(documentID))
	absent := c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *world.Node) bool {
		return !slices.Contains(voters, node) && node != c.getOperatorNode() && getFabric(node).Engine().Catalog().FindState(shardKey) != nil
	})]
	for _, node := range c.Nodes() {
		node.CutPower()
	}
	for _, node := range c.Nodes() {
		if node != absent {
			node.Start()
		}
	}
	c.RunFor(20 * time.Second)
	require.Contains(t, c.submitRead(0, 0).Error.GetMessage(), "home shard")
	status := c.collectStatus()
	require.EqualValues(t, 1, status.UnavailableSplits-status.UnavailableHomeShards)
	require.Equal(t, []any{documentID, "recovery_blocked"}, []any{status.Unavailable[0].GetDocumentId(), status.Unavailable[0].Condition})
}

func TestStatusBlamesNoHealthyNodeForANodeThatReachesOnlyItsSite(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(1, 1, "first")
	cutOff := c.listRankedReplicas()[0]
	c.Block(func(from, to *world.Node) bool {
		return (from == cutOff || to == cutOff) && from.Self.Site != to.Self.Site
	})
	c.RunFor(20 * time.Second)
	status := c.collectStatus()
	require.Empty(t, status.Unavailable)
	require.Zero(t, status.UnavailableSplits)
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0], cutOff.Self.Name)
}

func TestStatusCountsTheMovesOfTheLastMinute(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	c.moveDocument(1)
	for _, expected := range []float32{1, 1, 1, 1, 0} {
		require.Equal(t, expected, c.collectStatus().Sites[1].MovesPerMinute)
		c.RunFor(16 * time.Second)
	}
}

// journal/bugs/drain-waits-for-full-site.md
func TestDrainEndsOrStatusExplainsItWhileAnotherSiteIsFull(t *testing.T) {
	c := newCluster(t)
	target, domainsWithSpace := &wire.Target{Site: c.Nodes()[0].Self.Site}, map[string]bool{}
	for _, node := range c.Nodes() {
		if len(domainsWithSpace) < 5 {
			domainsWithSpace[node.Self.FailureDomain] = true
		}
		node.Do(func() { getFabric(node).SetDiskLow(!domainsWithSpace[node.Self.FailureDomain]) })
	}
	c.RunFor(5 * time.Second)
	earlierProblems := c.collectStatus().Problems
	require.NoError(t, c.setDraining(target, true))
	c.RunFor(2 * time.Minute)
	symptom := c.removeTarget(target, operations.RemoveDrained)
	if symptom != nil && len(c.collectStatus().Problems) > len(earlierProblems) {
		symptom = nil
	}
	knownbug.ExpectFailure(t, symptom)
}
