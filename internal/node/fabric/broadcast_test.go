package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

func (r *recorder) sendBroadcast(text string) {
	r.node.Do(func() { r.Broadcast(&wire.Broadcast{Data: []byte(text)}) })
}

func TestBroadcastReachesEachOtherSessionOnce(t *testing.T) {
	c := newCluster(t)
	var receivers []*recorder
	for index, siteIndex := range []int{0, 0, 1, 5} {
		receivers = append(receivers, c.openSession(siteIndex, service.OpenOptions{ClientID: fmt.Sprint(index), Editor: true}))
	}
	sender := c.openSession(5, service.OpenOptions{ClientID: "sender"})
	sender.sendBroadcast("first")
	sender.sendBroadcast("second")
	c.RunFor(time.Second)
	c.moveDocument(5)
	c.RunFor(5 * time.Second)
	sender.sendBroadcast("moved")
	c.RunFor(time.Second)
	for _, receiver := range receivers {
		require.Equal(t, []string{"sender: first", "sender: second", "sender: moved"}, receiver.broadcasts)
	}
	require.Empty(t, sender.broadcasts)
}

// A feed that changes its upstream can get a broadcast from both, or its own from the new one.
func TestBroadcastThatReachesAFeedAgainIsNotRepeated(t *testing.T) {
	c := newCluster(t)
	receiver := c.openSession(0, service.OpenOptions{ClientID: "receiver", Editor: true})
	sender, neighbour := c.openSession(5, service.OpenOptions{ClientID: "sender"}), c.openSession(5, service.OpenOptions{ClientID: "neighbour"})
	c.RunFor(time.Second)
	var first *wire.Broadcast
	repeatedCount := 0
	c.OnReceive = func(_, _ *world.Node, frame *wire.Frame) {
		for _, message := range frame.Messages {
			if relay := message.GetBroadcastRelay(); relay != nil && first == nil {
				first = relay.Broadcast
			} else if string(relay.GetBroadcast().GetData()) == "replaced" {
				relay.Broadcast = first.CloneVT()
				repeatedCount++
			}
		}
	}
	sender.sendBroadcast("once")
	c.RunFor(time.Second)
	receiver.sendBroadcast("replaced")
	c.RunFor(time.Second)
	require.Positive(t, repeatedCount)
	require.Equal(t, []string{"sender: once"}, receiver.broadcasts)
	require.Equal(t, []string{"sender: once"}, neighbour.broadcasts)
	require.Empty(t, sender.broadcasts)
}

func TestFloodOfBroadcastsLeavesOtherSessionsTheirShare(t *testing.T) {
	c := newCluster(t)
	receiver := c.openSession(0, service.OpenOptions{ClientID: "receiver", Editor: true})
	flooder, other := c.openSession(1, service.OpenOptions{ClientID: "flooder"}), c.openSession(1, service.OpenOptions{ClientID: "other"})
	for range 5000 {
		flooder.sendBroadcast("")
	}
	other.sendBroadcast("heard")
	c.RunFor(time.Second)
	require.InDelta(t, service.BroadcastBurstBytes>>10, len(receiver.broadcasts), 100)
	require.Contains(t, receiver.broadcasts, "other: heard")
}
