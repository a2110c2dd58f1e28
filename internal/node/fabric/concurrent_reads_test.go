package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/baseline"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
)

const slowLinkBytesPerSecond = 512 << 10

// startSlowLinks returns three neighbouring nodes and a distant one, which gets no replicas.
func startSlowLinks(t *testing.T) *testbed.Cluster {
	const siteCount = 4
	c := testbed.New(testbed.Config{
		World: world.Config{Seed: 1, BytesPerSecond: slowLinkBytesPerSecond}, Sites: testbed.NewSites(siteCount),
		SiteRTT: func(a, b int) time.Duration {
			if max(a, b) == siteCount-1 {
				return farRTT
			}
			return nearRTT
		},
		NewProgram: testbed.NewFabricFactory(fabric.Config{
			Overlay: overlay.Config{Seeds: []string{"site0"}}, Placement: placement.Config{Policy: baseline.Static{}},
		}),
	})
	for index := range siteCount {
		c.StartNode(getSiteName(index), getSiteName(index))
	}
	c.RunFor(5 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(10 * time.Second)
	return c
}

// All documents cross one link, so most of them wait for longer than a request's timeout.
func TestConcurrentColdReadsFinishOnASlowLink(t *testing.T) {
	for name, load := range map[string]struct{ documentCount, documentBytes int }{
		"queued streams":        {60, 512 << 10},
		"late first responses":  {600, 32 << 10},
		"one response for each": {1500, 10 << 10},
		"too small to cache":    {4000, 3 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startSlowLinks(t)
			owner, reader := c.Nodes()[0], c.Nodes()[3]
			for index := range load.documentCount {
				edit := &wire.Append{ClientId: "writer", FirstClientSeq: 1, Edits: [][]byte{make([]byte, load.documentBytes)}}
				require.Nil(t, c.Submit(owner, fmt.Sprint(index), &wire.Request{Operation: &wire.Request_Append{Append: edit}}).Error)
			}
			c.RunFor(time.Minute)
			finishedCount := 0
			for index := range load.documentCount {
				readDocument := func(done func(*wire.Response)) {
					getFabric(reader).Service().Submit(fmt.Sprint(index), &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}, done)
				}
				reader.Do(func() { retryRequest(reader, readDocument, func() { finishedCount++ }) })
			}
			transferDuration := time.Duration(load.documentCount*load.documentBytes) * time.Second / slowLinkBytesPerSecond
			c.RunUntil(3*transferDuration, func() bool { return finishedCount == load.documentCount })
			require.Equal(t, load.documentCount, finishedCount)
		})
	}
}
