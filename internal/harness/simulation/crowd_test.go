package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/serving/service"
)

// The idle clients stand for 9,000 that have no standby connection, and whose reconnects arrive faster than the neighbours serve them.
func TestTypistFailsOverAheadOfACrowdWithoutStandbys(t *testing.T) {
	t.Parallel()
	const slowdown, maxFailoverDuration = 30, time.Second
	c := testbed.New(testbed.Config{
		World: world.Config{Seed: 1}, Sites: testbed.NewSites(3),
		NewProgram: testbed.NewFabricFactory(fabric.Config{Overlay: overlay.Config{Seeds: []string{"node0"}}}),
		SiteRTT:    func(int, int) time.Duration { return 10 * time.Millisecond },
	})
	t.Cleanup(c.Close)
	for index := range 3 {
		c.StartNode(fmt.Sprint("node", index), testbed.FormatSiteName(index))
	}
	c.RunFor(3 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(10 * time.Second)
	var clients []*testbed.Client
	for index := range 9000 / slowdown {
		options := service.OpenOptions{DocumentID: fmt.Sprint("document", index), ClientID: "editor", Editor: true}
		clients = append(clients, c.NewClient(testbed.ClientConfig{Options: options, HasSession: true, Nodes: c.Nodes()}))
		clients[index].Connect()
	}
	c.RunFor(10 * time.Second)
	for _, node := range c.Nodes() {
		node.SetCPUSlowdown(slowdown)
	}

	c.Nodes()[0].Crash()
	typist := clients[0]
	for _, idle := range clients[1:] {
		idle.Reconnect()
	}
	c.RunFor(200 * time.Millisecond)
	typedAt := c.Now()
	typist.Reconnect()
	typist.SubmitEdits(func(*wire.Response) {}, []byte("x"))
	require.True(t, c.RunUntil(time.Minute, func() bool { return typist.AckedCount() == 1 }))
	var symptom error
	if duration := c.Now() - typedAt; duration > maxFailoverDuration {
		symptom = fmt.Errorf("the typist's ack took %v", duration)
	}
	knownbug.ExpectFailure(t, symptom)
}
