package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLostPacketsMarkALinkButCauseNoSuspicion(t *testing.T) {
	w := newLinkWorld(t)
	sender, near := w.nodes[0], w.nodes[1]
	w.startCalls(sender, near, 20*time.Millisecond)
	w.startCalls(sender, w.nodes[2], 500*time.Millisecond)
	w.startCalls(sender, w.nodes[nearNodeCount], time.Second)
	w.RunFor(10 * time.Second)
	require.False(t, sender.getPeer(near).IsLossy())
	w.PacketLoss = 0.01
	w.RunFor(2 * time.Minute)
	require.True(t, sender.getPeer(near).IsLossy())
	w.requireNoSuspicion()
	w.PacketLoss = 0
	w.RunFor(2 * time.Minute)
	require.False(t, sender.getPeer(near).IsLossy())
}
