package endtoend

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

func TestSelectNodeIndexMatchesTheFabric(t *testing.T) {
	cluster := launchertest.Start(t, launcher.Config{NodeCounts: []int{3, 1, 1, 1}})
	nodes := cluster.SiteNodes(0)
	c := newClient(t, nodes[0])
	for index := range 10 {
		id := fmt.Sprint("notes", index)
		_, err := c.Create(newContext(t), id)
		require.NoError(t, err)
		location, err := c.Locate(newContext(t), id)
		require.NoError(t, err)
		require.Equal(t, nodes[protocol.SelectNodeIndex(id, len(nodes))].Name, location.Replicas[0].Node)
	}
}
