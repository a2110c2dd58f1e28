package bootstrap_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
)

// Start travels on the bulk connection, where it can overtake the hello with the cluster ID.
func TestInitSurvivesDiskLossOfArbiterWhoseStartOvertookTheClusterID(t *testing.T) {
	c := testbed.New(testbed.Config{
		World: world.Config{Seed: 1}, Sites: testbed.NewSites(3), SiteRTT: func(int, int) time.Duration { return 2 * time.Millisecond },
		NewProgram: testbed.NewFabricFactory(fabric.Config{Overlay: overlay.Config{Seeds: []string{"node0", "node1", "node2"}}}),
	})
	for index := range 3 {
		c.StartNode(fmt.Sprint("node", index), testbed.FormatSiteName(index))
	}
	c.RunFor(3 * time.Second)
	hasClusterID := func(node *world.Node) bool { return testbed.GetFabric(node).Membership().ClusterID() != 0 }
	var arbiter *world.Node
	c.OnSend = func(from, _ *world.Node, frame *wire.Frame) bool {
		if frame.Hello == nil && slices.ContainsFunc(frame.Messages, func(message *wire.Message) bool { return message.GetStart() != nil }) {
			arbiter = from
			return true
		}
		return !hasClusterID(from)
	}
	first := c.Nodes()[0]
	first.Do(func() { testbed.GetFabric(first).Initialize(func(error) {}) })
	require.True(t, c.RunUntil(10*time.Second, func() bool { return arbiter != nil }))
	c.RunFor(50 * time.Millisecond)
	arbiter.Disk.Wipe()
	c.OnSend = nil
	arbiter.Start()
	c.RunFor(10 * time.Second)
	require.False(t, slices.ContainsFunc(c.Nodes(), hasClusterID))

	require.NoError(t, c.Initialize())
	edit := &wire.Append{ClientId: "writer", FirstClientSeq: 1, Edits: [][]byte{{1}}}
	require.Nil(t, c.Submit(first, "notes", &wire.Request{Operation: &wire.Request_Append{Append: edit}}).Error)
}
