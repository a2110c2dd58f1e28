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

// awaitLearners returns the nodes of the document's learners, the target of the move first.
func (c *cluster) awaitLearners() (learners []*world.Node) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(time.Minute, func() bool {
		for _, member := range c.getHeldConfiguration().Members {
			if member.Role == wire.Role_ROLE_LEARNER {
				index := slices.IndexFunc(c.Nodes(), func(node *world.Node) bool { return node.Self.Name == member.Node.Name })
				learners = append(learners, c.Nodes()[index])
			}
		}
		return len(learners) > 0
	}))
	return learners
}

func (c *cluster) getHeldConfiguration() *wire.Configuration {
	return getFabric(c.listHolders()[0]).Engine().Catalog().FindRecord(location.DocumentKey(documentID)).Configuration
}

func TestNodeThatStartsDrainingDuringATransferGetsNoReplica(t *testing.T) {
	startRepair := func(c *cluster) { setLocalDraining(c.listHolders()[1], true) }
	for name, test := range map[string]struct {
		startMove    func(*cluster)
		learnerIndex int
		drainDelay   time.Duration
	}{
		"reserved target":  {(*cluster).startDistantMove, 0, 0},
		"receiving target": {(*cluster).startDistantMove, 0, 3 * time.Second},
		"relayed follower": {(*cluster).startDistantMove, 1, 3 * time.Second},
		"repair":           {startRepair, 0, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, edits := startTransferCluster(t, 100<<10, 10, 100<<10)
			test.startMove(c)
			node := c.awaitLearners()[test.learnerIndex]
			c.RunFor(test.drainDelay)
			hasReplica := func() bool { return slices.Contains(c.listHolders(), node) }
			require.False(t, hasReplica())
			setLocalDraining(node, true)
			require.False(t, c.RunUntil(90*time.Second, hasReplica), "the draining node has installed a replica")

			require.False(t, location.IsMoving(c.getHeldConfiguration()))
			require.Len(t, c.listHolders(), 3)
			for _, holder := range c.listHolders() {
				c.requireDraining(holder, false)
			}
			sentBytes := c.countSentBytes()
			c.RunFor(30 * time.Second)
			require.Equal(t, sentBytes, c.countSentBytes())
			c.requireEdits(edits)
		})
	}
}

func TestVoterOnADrainingNodeCatchesUpByTransfer(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	c.appendEdits(0, 1, "first")
	holders := c.listHolders()
	voter := holders[2]
	// No node can take the voter's replica.
	for _, node := range c.Nodes() {
		if node.Self.Site != holders[0].Self.Site && node.Self.Site != holders[1].Self.Site && node != voter {
			node.Crash()
		}
	}
	setLocalDraining(voter, true)
	c.RunFor(10 * time.Second)
	voter.Crash()
	c.appendEdits(0, 2, "second")
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 2, Data: []byte("both")}}}).Error)
	c.RunFor(time.Minute)
	voter.Start()
	c.appendEdits(0, 3, "third")
	c.RunFor(time.Minute)
	c.requireDraining(voter, true)
	require.NotZero(t, getFabric(voter).Statistics().Migration.ReceivedBytes)
	holders[1].Crash()
	c.appendEdits(0, 4, "fourth")
}
