package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
)

// writeDocuments appends to each of ids, with a bounded number in flight, and returns how long that took.
func writeDocuments(t *testing.T, c *testbed.Cluster, ids []string, clientID string) time.Duration {
	const concurrency = 1024
	startedAt, acknowledgedCount := c.Now(), 0
	var writeFrom func(index int)
	writeFrom = func(index int) {
		edit := &wire.Append{ClientId: clientID, FirstClientSeq: 1, Edits: [][]byte{{1}}}
		request := &wire.Request{Operation: &wire.Request_Append{Append: edit}}
		testbed.ConnectTo(c.Nodes()[index%len(c.Nodes())]).Submit(ids[index], request, func(response *wire.Response) {
			if response.Error != nil {
				c.AfterFunc(100*time.Millisecond, func() { writeFrom(index) })
				return
			}
			if nextIndex := concurrency + acknowledgedCount; nextIndex < len(ids) {
				c.AfterFunc(0, func() { writeFrom(nextIndex) })
			}
			acknowledgedCount++
		})
	}
	for index := range concurrency {
		writeFrom(index)
	}
	require.True(t, c.RunUntil(5*time.Minute, func() bool { return acknowledgedCount == len(ids) }))
	return c.Now() - startedAt
}

func TestEveryStoredDocumentIsWritableSoonAfterARestart(t *testing.T) {
	t.Parallel()
	require.LessOrEqual(t, measureStoredRestart(t, 200_000), checker.MaxRecoveryTime)
}

func TestEveryDocumentOfALargerNodeIsWritableSoonAfterARestart(t *testing.T) {
	t.Parallel()
	var symptom error
	if duration := measureStoredRestart(t, 300_000); duration > checker.MaxRecoveryTime {
		symptom = fmt.Errorf("the last document was written %v after the heal", duration)
	}
	knownbug.ExpectFailure(t, symptom)
}

// measureStoredRestart is scenarios/faults/restart-stored.toml with a twentieth of documentCount, its home shards and its processor speed.
func measureStoredRestart(t *testing.T, documentCount int) time.Duration {
	const scaleDivisor = 20
	config := fabric.Config{Overlay: overlay.Config{Seeds: []string{"node0"}}}
	for index := 0; index < location.ShardCount; index += scaleDivisor {
		config.InitialShards = append(config.InitialShards, index)
	}
	var ids []string
	for number := 0; len(ids) < documentCount/scaleDivisor; number++ {
		if id := fmt.Sprint("document", number); location.HomeShardIndex(location.DocumentKey(id))%scaleDivisor == 0 {
			ids = append(ids, id)
		}
	}
	c := testbed.New(testbed.Config{
		World: world.Config{Seed: 1}, Sites: testbed.NewSites(3), NewProgram: testbed.NewFabricFactory(config),
		SiteRTT: func(int, int) time.Duration { return 10 * time.Millisecond },
	})
	t.Cleanup(c.Close)
	for index := range 3 {
		c.StartNode(fmt.Sprint("node", index), testbed.FormatSiteName(index))
	}
	c.RunFor(3 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(10 * time.Second)
	writeDocuments(t, c, ids, "creator")
	c.RunFor(time.Minute)
	for _, node := range c.Nodes() {
		node.SetCPUSlowdown(scaleDivisor)
	}

	c.Nodes()[0].CutPower()
	c.RunFor(2 * time.Second)
	c.Nodes()[0].Start()
	duration := writeDocuments(t, c, ids, "probe")
	t.Logf("the last document was written %v after the heal", duration)
	return duration
}
