package fabric_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

func TestNodeThatFillsDuringATransferGetsNoReplica(t *testing.T) {
	for learnerIndex, name := range []string{"target", "relayed follower"} {
		t.Run(name, func(t *testing.T) {
			c, edits := startTransferCluster(t, 100<<10, 10, 100<<10)
			c.startDistantMove()
			node := c.awaitLearners()[learnerIndex]
			c.RunFor(3 * time.Second)
			node.Do(func() { getFabric(node).SetDiskLow(true) })
			require.False(t, c.RunUntil(90*time.Second, func() bool { return slices.Contains(c.listHolders(), node) }))
			require.False(t, location.IsMoving(c.getHeldConfiguration()))
			c.requireEdits(edits)
		})
	}
}

func TestRepairAddsNoReplicaToADiskThatHasBecomeLow(t *testing.T) {
	c, _ := startTransferCluster(t, 100<<10, 10, 100<<10)
	setLocalDraining(c.listHolders()[1], true)
	node := c.awaitLearners()[0]
	c.RunFor(3 * time.Second)
	node.Do(func() { getFabric(node).SetDiskLow(true) })
	var symptom error
	if c.RunUntil(90*time.Second, func() bool { return slices.Contains(c.listHolders(), node) }) {
		symptom = errors.New("the node with a low disk has installed a replica")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestHomeShardsSettleBesideANodeWithMaxReplicas(t *testing.T) {
	c := newCluster(t)
	node := c.listShardHolders(location.ShardKey(0))[0]
	countReplicas := func() int { return getFabric(node).Engine().Statistics().StoredReplicas }
	c.maxReplicas = countReplicas()
	node.Crash()
	node.Start()
	c.RunFor(12 * time.Minute)
	var symptom error
	if settledCount := countReplicas(); c.RunUntil(6*time.Minute, func() bool { return countReplicas() != settledCount }) {
		symptom = errors.New("the idle node still gains or loses home shards after 12 minutes")
	}
	require.NoError(t, symptom)
}
