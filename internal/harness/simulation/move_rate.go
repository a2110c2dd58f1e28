package simulation

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// A group that abandons more than maxAbandonedMoves in moveRateInterval retries without a backoff.
const (
	moveRateInterval  = 10 * time.Second
	maxAbandonedMoves = 50
)

// watchMoveRate checks that no fault makes the group of key start and abandon moves in a loop.
// Such a loop breaks no promise, but each turn of it copies the group's state.
func (c *cluster) watchMoveRate(key string) {
	group, checkedCount := c.monitor.GetGroup(key), 1
	c.repeatEvery(moveRateInterval, func() {
		configurations, abandonedCount := group.Configurations(), 0
		for ; checkedCount < len(configurations); checkedCount++ {
			if location.HasRole(configurations[checkedCount-1], wire.Role_ROLE_LEARNER) && !location.IsJoint(configurations[checkedCount]) {
				abandonedCount++
			}
		}
		if abandonedCount > maxAbandonedMoves {
			c.reportf("move loop", "%s abandoned %d moves in %v", key, abandonedCount, moveRateInterval)
		}
	})
}
