package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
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
