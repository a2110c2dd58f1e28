package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeletionBeforeAShardRevivalErasesTheDocumentAtFormerHolders(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "a")
	c.moveDocument(areas[1])
	c.RunFor(time.Minute)
	c.prepareShardRollback()()
	require.Nil(t, c.Submit(c.listHolders()[0], documentID, newDeleteRequest()).Error)
	c.RunFor(time.Minute)
	require.Len(t, c.listUnerasedNodes(), 3, "the first owner and its two followers")
	// After a restart the document has no owner, so each replica reads the tombstone from the revived shard.
	c.restartAllNodes()
	c.reviveHomeShard()
	c.RunFor(time.Minute)
	c.requireDeletedAtAllNodes()
	require.Empty(t, c.listUnerasedNodes())
}
