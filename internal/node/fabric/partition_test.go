package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// listReplicaSiteNodes returns every node of the sites, other than site 0, that hold the document.
func (c *cluster) listReplicaSiteNodes() (nodes []*world.Node) {
	for _, holder := range c.listHolders()[1:] {
		nodes = append(nodes, c.getSiteNodes(holder.Index/nodesPerSite)...)
	}
	return nodes
}

func TestSiteThatIsCutFromTheQuorumRefersClientsToAnother(t *testing.T) {
	for name, entrySite := range map[string]int{"owner site": 0, "other site": 6} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.appendEdits(0, 1, "first")
			c.appendEdits(entrySite, 2, "second")
			entry, replicas := c.getSiteNodes(entrySite), c.listReplicaSiteNodes()
			if entrySite != 0 {
				replicas = append(replicas, c.getSiteNodes(0)...)
			}
			c.Block(func(from, to *world.Node) bool {
				return slices.Contains(entry, from) && slices.Contains(replicas, to) ||
					slices.Contains(entry, to) && slices.Contains(replicas, from)
			})
			startedAt := c.Now()
			require.Equal(t, wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, c.submitAppend(entrySite, newAppend(3, "third")).Error.GetCode())
			require.Less(t, c.Now()-startedAt, 3*time.Second)
			require.EqualValues(t, 3, c.appendEdits(5, 3, "third")[0].FirstSeq)
		})
	}
}

func TestLostQuorumDoesNotReferClientsToAnotherSite(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	c.Isolate(c.listReplicaSiteNodes()...)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, c.submitAppend(0, newAppend(2, "second")).Error.GetCode())
}
