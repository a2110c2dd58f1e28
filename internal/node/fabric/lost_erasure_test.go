package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
)

// listUnerasedNodes returns the running nodes whose files may still hold bytes of a former replica of the document.
func (c *cluster) listUnerasedNodes() (names []string) {
	key := location.DocumentKey(documentID)
	for _, node := range c.Nodes() {
		_, hasReleased := node.Disk.Written().Get(disk.TableReleasedStorage.Key(key))
		_, hasCopy := node.Disk.Written().Get(disk.TableRetainedCopy.Key(key))
		if node.IsRunning() && (hasReleased || hasCopy) {
			names = append(names, node.Self.Name)
		}
	}
	return names
}

func TestDeletionOfALostDocumentErasesItAtEveryFormerHolder(t *testing.T) {
	for name, isRestored := range map[string]bool{"while it is lost": false, "after its restore": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			holders, _ := c.crashAllHolders()
			c.declareNodesLost(holders)
			if isRestored {
				require.Nil(t, c.submitRequest(5, newRestoreRequest(1, "a")).Error)
			}
			require.Len(t, c.listUnerasedNodes(), 3, "the first owner and its two followers")
			require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
			c.RunFor(10 * time.Second)
			require.Empty(t, c.listUnerasedNodes())
		})
	}
}
