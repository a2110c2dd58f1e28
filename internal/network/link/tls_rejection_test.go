package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host"
)

func TestTLSRejectionCountsAsARefusalUntilThePeerStops(t *testing.T) {
	n := newNetwork(t, 1)
	a, b := n.startNode("a"), n.startNode("b")
	b.rejectsTLS = true
	peer := a.getLink(b)
	a.runTurn(peer.Watch)
	for range 30 {
		n.runFor(time.Second)
		require.ErrorIs(t, peer.GetRefusal(), host.ErrTLSRejected)
	}
	b.crash()
	n.runFor(11 * time.Second)
	require.NoError(t, peer.GetRefusal())
}
