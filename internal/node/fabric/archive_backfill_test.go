package fabric_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestBackfillOfOneNodeIsPacedAndDelaysNoLiveUpload(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.checkBackfill(c.getSiteNodes(0)[:1], 1500)
}

func TestArchiverRefusesBackfillBeforeLiveUploads(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	for _, node := range slices.Concat(c.getSiteNodes(archiverSiteIndexes[0])[1:], c.getSiteNodes(archiverSiteIndexes[1])) {
		node.Crash()
	}
	for range 4 {
		c.addSite()
	}
	c.RunFor(time.Minute)
	c.checkBackfill(slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool { return !node.IsRunning() }), 2500)
}

// checkBackfill closes documentCount documents at gateways during an outage, and then makes the store slow.
func (c *cluster) checkBackfill(gateways []*world.Node, documentCount int) {
	c.Objects.Faults.Lost = 1
	for index := range documentCount {
		node := gateways[index%len(gateways)]
		node.Do(func() {
			request := &wire.Request{Operation: &wire.Request_Append{Append: newAppend(1, "old")}}
			getFabric(node).Service().Submit(fmt.Sprint("closed-", index), request, func(response *wire.Response) { require.Nil(c.t, response.Error) })
		})
		c.RunFor(5 * time.Millisecond)
	}
	c.RunFor(3 * time.Minute)
	countArchived := func() int {
		return len(slices.DeleteFunc(c.Objects.ListKeys(), func(key string) bool { return !strings.Contains(key, "closed-") }))
	}

	c.Objects.Faults = world.ObjectFaults{Slow: 1, MaxDelay: 9 * time.Second}
	for seq := 1; seq <= 3; seq++ {
		c.appendEdits(0, uint64(seq), "live")
		c.RunFor(archiveInterval + 20*time.Second)
		require.Equal(c.t, seq, c.countObjects(""))
		loaded := getFabric(gateways[0]).Engine().ListLoaded()
		require.Less(c.t, len(slices.DeleteFunc(loaded, func(replica *replication.Replica) bool { return location.IsShardKey(replica.Key()) })), 300)
	}
	require.Less(c.t, countArchived(), documentCount)

	c.Objects.Faults = world.ObjectFaults{}
	c.RunFor(2 * time.Minute)
	require.GreaterOrEqual(c.t, countArchived(), documentCount)
}
