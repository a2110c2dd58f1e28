package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
)

// journal/bugs/status-omits-blocked-small-shards.md
func TestStatusCountsNoServingHomeShardOfThreeVoters(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	restarted := c.getSiteNodes(1)[0]
	// The shards that restarted shares with site 2 stay blocked, so it keeps recovering replicas. Its other shards recover.
	for _, node := range c.getSiteNodes(2) {
		node.Crash()
	}
	restarted.Crash()
	restarted.Start()
	c.RunFor(20 * time.Second)
	for _, node := range c.getSiteNodes(3) {
		node.Crash()
	}
	c.RunFor(20 * time.Second)
	servingCount := c.countServingHomeShards()
	require.Positive(t, servingCount)
	var symptom error
	if count := int(c.collectStatus().UnavailableHomeShards); count > location.ShardCount-servingCount {
		symptom = fmt.Errorf("status counts %d unavailable home shards, although %d of %d serve", count, servingCount, location.ShardCount)
	}
	knownbug.ExpectFailure(t, symptom)
}

// countServingHomeShards reads one missing document of each home shard, and counts the answers not_found.
func (c *cluster) countServingHomeShards() (servingCount int) {
	gateway, isShardRead := testbed.ConnectTo(c.getSiteNodes(0)[0]), map[string]bool{}
	for index := 0; len(isShardRead) < location.ShardCount; index++ {
		id := fmt.Sprint(index)
		if shardKey := location.HomeShardKey(location.DocumentKey(id)); !isShardRead[shardKey] {
			isShardRead[shardKey] = true
			gateway.Submit(id, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}, func(response *wire.Response) {
				if response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_NOT_FOUND {
					servingCount++
				}
			})
		}
	}
	c.RunFor(5 * time.Second)
	return servingCount
}

// journal/bugs/status-advises-restore-for-a-copy.md
func TestStatusAdvisesNoRestoreForAnAbandonedCopy(t *testing.T) {
	c := newCluster(t)
	first := c.interruptLargeCopy()
	c.RunFor(time.Minute)
	var symptom error
	if problems := strings.Join(c.collectStatus().Problems, "; "); strings.Contains(problems, "bivane restore") {
		symptom = fmt.Errorf("no restore has run, and status says: %s", problems)
	}
	first.finish()
	knownbug.ExpectFailure(t, symptom)
}
