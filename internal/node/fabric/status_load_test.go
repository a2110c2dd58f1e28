package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The slowdown makes the census and the audit last as long as those of 200,000 documents.
func TestStatusOfManyDocumentsDoesNotStallEdits(t *testing.T) {
	const documentCount, slowdown = 10_000, 20
	c := newCluster(t)
	c.storeClosedDocuments(documentCount)
	var statusDuration time.Duration
	longestWait := c.typeDuring(0, func() {
		for _, node := range c.Nodes() {
			node.SetCPUSlowdown(slowdown)
		}
		startedAt := c.Now()
		require.EqualValues(t, documentCount+1, c.collectStatus().Splits)
		statusDuration = c.Now() - startedAt
	})
	require.Less(t, longestWait, 50*time.Millisecond, "status took %v", statusDuration)
}
