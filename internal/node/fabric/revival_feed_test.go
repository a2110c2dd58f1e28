package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/convert"
)

// readChanges returns the last seq that the feed reports after cursor, or 0, and the next cursor.
func (c *cluster) readChanges(cursor string) (seq uint64, nextCursor string) {
	for page := (&wire.SummaryPage{More: true}); page.More; cursor = page.Cursor {
		request, _ := convert.NewChangesRequest("", cursor)
		response := c.submitRequest(0, request)
		require.Nil(c.t, response.Error)
		page = response.SummaryPage
		for _, summary := range page.Summaries {
			seq = summary.Seq
		}
	}
	return seq, cursor
}

func TestFeedMissesNoChangeThatARevivedHomeShardHasLost(t *testing.T) {
	c := startClusterForShardLoss(t)
	area := c.listAreasWithoutShard()[0]
	c.appendEdits(area, 1, "a")
	c.RunFor(time.Minute)
	rollBackShard := c.prepareShardRollback()
	_, earlyCursor := c.readChanges("")
	for clientSeq := uint64(2); clientSeq <= 20; clientSeq++ {
		c.appendEdits(area, clientSeq, "a")
		c.RunFor(25 * time.Second)
	}
	c.RunFor(time.Minute)
	seq, lateCursor := c.readChanges("")
	require.EqualValues(t, 20, seq)
	rollBackShard()
	c.reviveHomeShard()
	request, _ := convert.NewChangesRequest("", "")
	require.True(t, c.submitRequest(0, request).Error.IsRetryable(), "the shard may lack documents")
	c.RunFor(time.Minute)
	seq, _ = c.readChanges(earlyCursor)
	require.EqualValues(t, 20, seq, "the document counts this change as published")

	c.appendEdits(area, 21, "a")
	c.RunFor(30 * time.Second)
	seq, _ = c.readChanges(lateCursor)
	require.EqualValues(t, 21, seq, "the shard has used the cursor's positions again")
}
