package fabric_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
)

func TestMoveTransfersNoReplacedSnapshot(t *testing.T) {
	const snapshotCount, snapshotBytes = 8, 1 << 20
	c, _ := startTransferCluster(t, 16<<20, 2, 1)
	owner := c.listRankedReplicas()[0]
	for seed := range byte(snapshotCount) {
		snapshot := makeLargeSnapshot(1, seed)
		snapshot.Data = snapshot.Data[:snapshotBytes]
		c.startSnapshots(0, snapshot)()
	}
	c.RunFor(time.Minute)
	c.startDistantMove()
	require.True(t, c.RunUntil(time.Minute, c.hasMoved))
	var symptom error
	if sentBytes := getFabric(owner).Statistics().Migration.SentBytes; sentBytes > 4*snapshotBytes {
		symptom = fmt.Errorf("the move of a snapshot of %d bytes sent %d bytes", snapshotBytes, sentBytes)
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestDocumentIsWritableWhileBothFollowersAwaitATransfer(t *testing.T) {
	c, _ := startTransferCluster(t, 512<<10, 1, 1)
	replicas := c.listRankedReplicas()
	replicas[1].Crash()
	c.appendEdits(0, 2, "b")
	c.appendEdits(0, 3, "c")
	c.startSnapshots(0, makeLargeSnapshot(3, 1))()
	c.RunFor(5 * time.Second)
	restartOnEmptyDisk(replicas[2])
	replicas[1].Start()
	var symptom error
	for healedAt := c.Now(); c.submitAppend(0, newAppend(4, "d")).Error != nil; c.RunFor(100 * time.Millisecond) {
		require.Less(t, c.Now()-healedAt, 2*time.Minute)
		if c.Now()-healedAt > 10*time.Second {
			symptom = errors.New("an edit failed more than 10 s after the last fault")
		}
	}
	knownbug.ExpectFailure(t, symptom)
}
