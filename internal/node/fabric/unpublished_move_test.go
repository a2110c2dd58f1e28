package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestStatusCountsADocumentThatIsLostBeforeItsMoveIsPublished(t *testing.T) {
	c, _ := startTransferCluster(t, 1<<20, 1, 1)
	c.startDistantMove()
	learners := c.awaitLearners()
	require.True(t, c.RunUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(c.listHolders(), func(node *world.Node) bool { return !slices.Contains(learners, node) })
	}))
	for _, node := range learners {
		node.Crash()
	}
	c.RunFor(35 * time.Second)
	require.EqualValues(t, 1, c.collectStatus().UnreachableDocuments)
	c.declareNodesLost(learners)
	c.RunFor(10 * time.Second)
	status := c.collectStatus()
	require.EqualValues(t, 1, status.LostDocuments)
	require.EqualValues(t, 1, status.Splits)
}
