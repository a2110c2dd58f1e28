package fabric_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestEmptyDiskIsRefilledWhileAFifthFailureDomainIsMissing(t *testing.T) {
	c := newSizedCluster(t, 5, 5)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	require.Len(t, c.listHolders(), 5)
	for _, node := range c.getSiteNodes(4) {
		node.Crash()
	}
	c.RunFor(10 * time.Second)
	c.declareNodesLost(c.getSiteNodes(4))
	holders := c.listHolders()
	wiped := holders[slices.IndexFunc(holders, func(node *world.Node) bool { return c.GetSiteIndex(node) == 1 })]
	wiped.Crash()
	wiped.Disk.Wipe()
	wiped.Start()
	c.RunFor(2 * time.Minute)
	c.appendEdits(0, 2, "b")
	var symptom error
	if len(c.listHolders()) < len(holders) {
		symptom = errors.New("the site of the wiped node has no replica after 2 minutes")
	}
	knownbug.ExpectFailure(t, symptom)
}
