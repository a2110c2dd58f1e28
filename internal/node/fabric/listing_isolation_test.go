package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// journal/bugs/isolated-node-refuses-listing.md
func TestIsolatedNodeListsThroughItsSite(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	isolated := c.getSiteNodes(6)[0]
	c.Block(func(from, to *world.Node) bool {
		return (from == isolated || to == isolated) && c.GetSiteIndex(from) != c.GetSiteIndex(to)
	})
	c.RunFor(10 * time.Second)
	for _, request := range []*wire.Request{
		{Operation: &wire.Request_ListDocuments{ListDocuments: &wire.ListDocuments{Filter: &wire.IDFilter{}, Limit: 10}}},
		{Operation: &wire.Request_ReadChanges{ReadChanges: &wire.ReadChanges{Filter: &wire.IDFilter{}}}},
	} {
		response := c.Submit(isolated, "", request)
		require.Nil(t, response.Error)
		require.Len(t, response.SummaryPage.Summaries, 1)
	}
}
