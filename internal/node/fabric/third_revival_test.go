package fabric_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// journal/bug-third-revival-erases-serving-document.md
func TestReturnedTombstoneOrRestoreDoesNotEraseAServingDocument(t *testing.T) {
	for name, missedRequests := range map[string][]*wire.Request{
		"tombstone": {newAppendRequest(newAppend(1, "new")), newDeleteRequest()},
		"restore":   {newRestoreRequest(1, "restored")},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterForShardLoss(t)
			areas := c.listAreasWithoutShard()
			older := c.missCreation(areas[0], "old")
			newer := c.reviveShardWithout(func() (holders []*world.Node) {
				for index, request := range missedRequests {
					require.Nil(t, c.submitRequest(areas[1], request).Error)
					c.RunFor(time.Minute)
					if index == 0 {
						holders = c.listHolders()
					}
				}
				return holders
			})
			rollBack := c.prepareShardRollback()
			older.mountDisks(3)
			c.appendEdits(areas[0], 2, "second")

			holders := c.listHolders()
			partition := c.Block(func(from, to *world.Node) bool {
				return slices.Contains(holders, from) != slices.Contains(holders, to)
			})
			rollBack()
			c.RunFor(10 * time.Second)
			c.reviveHomeShard()
			for _, node := range newer.nodes {
				node.Crash()
			}
			newer.mountDisks(3)
			require.Nil(t, c.Submit(holders[0], documentID, newAppendRequest(newAppend(3, "third"))).Error)
			partition.Heal()
			c.RunFor(time.Minute)

			var symptom error
			response := c.submitRead(areas[0], 0)
			if response.Error != nil || !slices.Equal([]string{"old", "second", "third"}, listContents(response.Page)) {
				allHolders := append(c.listHolders(), c.listUnregisteredHolders()...)
				remaining := slices.DeleteFunc(holders, func(node *world.Node) bool { return !slices.Contains(allHolders, node) })
				symptom = fmt.Errorf("%d replicas of the serving document remain, and a read returns %v", len(remaining), response)
			}
			knownbug.ExpectFailure(t, symptom)
		})
	}
}
