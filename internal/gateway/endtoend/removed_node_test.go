package endtoend

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovedNodeEndsTheWaitAndGivesNoStatus(t *testing.T) {
	cluster := startCluster(t, 4)
	node := cluster.Nodes()[0]
	for _, arguments := range [][]string{{"site", "remove", node.Site, "--lost", "--force", "--wait"}, {"status"}} {
		_, err := cluster.RunCommand(newContext(t), append(arguments, "--admin-url", node.AdminURL)...)
		require.ErrorContains(t, err, "run the command at another node")
	}
}
