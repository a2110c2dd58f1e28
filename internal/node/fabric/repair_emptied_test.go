package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
)

// countSingleTransfers returns the number of documents whose state is sent outside a batch from now on.
func (c *crowdedCluster) countSingleTransfers() *int {
	count := 0
	c.OnSend = func(_, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if message.GetChunk().GetHeader() != nil && !location.IsShardKey(message.Key) {
				count++
			}
		}
		return true
	}
	return &count
}

func TestEmptiedDiskIsRefilledInBatches(t *testing.T) {
	t.Parallel()
	for name, index := range map[string]int{"of the owner": 0, "of a follower": 2} {
		t.Run(name, func(t *testing.T) {
			c := startWithoutMemoryLimit(t, 3)
			singleCount := c.countSingleTransfers()
			restartOnEmptyDisk(c.Nodes()[index])
			c.RunFor(8 * time.Second)
			require.NoError(t, c.checkReplicas(nil))
			require.Less(t, *singleCount, crowdedDocumentCount/20)
			c.editAllDocuments(c.owner)
			c.requireReads()
		})
	}
}

func TestIdleOwnersCloseForABatchWhileRepairsAreSlow(t *testing.T) {
	c := startWithoutMemoryLimit(t, 3)
	c.editAllDocuments(c.owner)
	c.RunFor(3 * time.Second)
	singleCount := c.countSingleTransfers()
	// This gives repairs their slowest pace, and delays no request.
	c.owner.Do(func() { c.owner.Environment().Admission.SetClientDelay(admission.Repair, admission.MaxDelay) })
	restartOnEmptyDisk(c.follower)
	c.requireRepair(nil)
	require.Less(t, *singleCount, crowdedDocumentCount/2)
	c.requireReads()
}

func TestVoterThatReturnsWithItsDiskIsNoLongerMissing(t *testing.T) {
	c := startWithoutMemoryLimit(t, 3)
	c.follower.Crash()
	image := c.follower.Disk.CopyImage()
	isMissing := func() bool {
		_, isFound := getFabric(c.owner).Recovery().FindMissingVoter(location.DocumentKey(c.documentIDs[0]))
		return isFound
	}
	c.follower.Disk.Wipe()
	c.follower.Start()
	require.True(t, c.RunUntil(10*time.Second, isMissing))
	c.follower.Crash()
	c.follower.Disk.RollBack(image)
	c.follower.Start()
	c.RunFor(time.Second)
	require.False(t, isMissing())
	c.requireRepair(nil)
	c.requireReads()
}
