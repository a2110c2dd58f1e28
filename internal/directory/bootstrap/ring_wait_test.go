package bootstrap_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
)

// The seeds start last, when the other nodes dial them only once a second, and init is repeated from that moment.
func TestInitPlacesHomeShardsOnEveryRunningSite(t *testing.T) {
	const siteCount = 10
	for seed := range uint64(5) {
		shardIndexes := make([]int, 128)
		for index := range shardIndexes {
			shardIndexes[index] = 8 * index
		}
		c := testbed.New(testbed.Config{
			World: world.Config{Seed: seed}, Sites: testbed.NewSites(siteCount),
			SiteRTT: func(int, int) time.Duration { return 2 * time.Millisecond },
			NewProgram: testbed.NewFabricFactory(fabric.Config{
				Overlay: overlay.Config{Seeds: []string{"node7", "node8", "node9"}}, InitialShards: shardIndexes,
			}),
		})
		var last *world.Node
		for index := range siteCount {
			if index == 7 {
				c.RunFor(10 * time.Second)
			}
			last = c.StartNode(fmt.Sprint("node", index), testbed.FormatSiteName(index))
		}
		for outcome := errors.New("init has not run"); outcome != nil; {
			require.Less(t, c.Now(), time.Minute, outcome)
			c.RunFor(50 * time.Millisecond)
			isAnswered := false
			last.Do(func() {
				testbed.GetFabric(last).InitializeOnCompleteRing(func(err error) { outcome, isAnswered = err, true })
			})
			require.True(t, c.RunUntil(time.Minute, func() bool { return isAnswered }))
		}
		for _, node := range c.Nodes() {
			require.Positive(t, testbed.GetFabric(node).Engine().Statistics().StoredReplicas, "seed %d, node %s", seed, node)
		}
	}
}
