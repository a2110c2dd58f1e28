package fabric_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/wire"
)

func TestOnlyAReadWithinAKnownSeqSkipsTheQuorum(t *testing.T) {
	c, edits := newCluster(t), []string{"a", "b", "c", "d", "e"}
	c.appendEdits(0, 1, edits[:3]...)
	c.startSnapshots(0, makeLargeSnapshot(1, 1))()
	c.appendEdits(0, 4, edits[3:]...)
	for _, knownSeq := range []uint64{0, 5, 6} {
		for after := uint64(1); after < 5; after++ {
			read, startedAt := &wire.Read{After: after, Limit: new(uint32(1)), KnownSeq: knownSeq}, c.Now()
			page := c.submitRequest(0, &wire.Request{Operation: &wire.Request_Read{Read: read}}).Page
			require.Equal(t, edits[after:after+1], listContents(page))
			require.Equal(t, knownSeq == 5, (c.Now()-startedAt).Milliseconds() == 0, "no other site is within 1 ms")
		}
	}
}
