package fabric_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

// journal/bugs/slow-move-blocks-repair.md
func TestRepairPreemptsAnInheritedMove(t *testing.T) {
	// The repair of a closed document starts 25 s into an outage, and its transfer takes 3 s.
	const repairTimeout = 40 * time.Second
	c, edits := startTransferCluster(t, 4<<20, 12, 1<<20)
	c.transferBytesPerSecond = 64 << 10
	for _, node := range c.getSiteNodes(targetSiteIndex) {
		node.Crash()
		node.Start()
	}
	c.RunFor(10 * time.Second)
	owner := c.listRankedReplicas()[0]
	c.startDistantMove()
	require.Len(t, c.awaitLearners(), learnerCount)
	c.RunFor(3 * time.Second)

	owner.Crash()
	crashedAt := c.Now()
	isOwnerMember := func(member *wire.Member) bool { return member.Node.Name == owner.Self.Name }
	for slices.ContainsFunc(c.getHeldConfiguration().Members, isOwnerMember) {
		require.Less(t, c.Now()-crashedAt, 10*time.Minute)
		c.RunFor(time.Second)
	}
	var symptom error
	if elapsed := c.Now() - crashedAt; elapsed > repairTimeout {
		symptom = fmt.Errorf("the crashed owner was replaced after %v, expected at most %v", elapsed, repairTimeout)
	}
	c.requireEdits(edits)
	require.NoError(t, symptom)
}
