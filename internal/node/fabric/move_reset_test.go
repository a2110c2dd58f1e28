package fabric_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestMoveIsNotRefusedAfterItsReservationMeetsAReset(t *testing.T) {
	for senderName, senderSiteIndex := range map[string]int{"owner": 0, "target": targetSiteIndex} {
		t.Run(senderName, func(t *testing.T) {
			c, hasReset := newCluster(t), false
			c.appendEdits(0, 1, "a")
			c.submitRead(targetSiteIndex, 0)
			c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
				hasReserve := slices.ContainsFunc(frame.Messages, func(message *wire.Message) bool { return message.GetReserve() != nil })
				if !hasReset && hasReserve && c.GetSiteIndex(from) == senderSiteIndex {
					hasReset = true
					c.AfterFunc(0, func() { from.ResetConnections(to) })
				}
				return true
			}
			require.Nil(t, c.submitRequest(0, newFencedMove(targetSiteIndex, 0, false)).Error)
			require.True(t, hasReset)
		})
	}
}
