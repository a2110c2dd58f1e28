package fabric_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations"
)

// journal/bugs/status-after-rollbacks.md
func TestErasedDocumentThatASlowClockCreatedIsListed(t *testing.T) {
	c, images := newCluster(t), map[*world.Node]world.Image{}
	c.storeClosedDocuments(50)
	for _, node := range c.Nodes() {
		images[node] = node.Disk.CopyImage()
		node.SetClockOffset(-time.Hour)
	}
	c.appendEdits(0, 1, "first")
	c.RunFor(5 * time.Second)
	holders := c.listHolders()
	for _, node := range holders {
		node.Crash()
		node.Disk.RollBack(images[node])
	}
	for _, node := range holders {
		node.Start()
	}
	c.RunFor(30 * time.Second)
	require.True(t, c.submitRead(7, 0).Error.IsRetryable())
	var symptom error
	if c.collectStatus().UnavailableSplits == 0 {
		symptom = errors.New("status counts no unavailable split")
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/unregistered-replica-blocks-drain.md
func TestDrainMovesAnUnregisteredReplica(t *testing.T) {
	c := startClusterForShardLoss(t)
	c.reviveShardWithoutDocumentDisks(c.listAreasWithoutShard()[0])()
	node := c.listUnregisteredHolders()[0]
	target := &wire.Target{Site: node.Self.Site, Node: node.Self.Name}
	require.NoError(t, c.setDraining(target, true))
	c.RunFor(2 * time.Minute)
	knownbug.ExpectFailure(t, c.removeTarget(target, operations.RemoveDrained))
}

// journal/decisions/void-disks.md
func TestDocumentWhoseDisksReturnAfterAShardRevivalServesByItself(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.reviveShardWithoutDocumentDisks(areas[0])()
	c.RunFor(time.Minute)
	var symptom error
	if failure := c.submitRead(areas[1], 0).Error; failure != nil {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, failure.Code)
		symptom = errors.New(failure.Message)
	}
	knownbug.ExpectFailure(t, symptom)
}
