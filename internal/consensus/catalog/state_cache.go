package catalog

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// stateCacheLifetime keeps the cache small, and out of an idle node's memory.
const stateCacheLifetime = 50 * time.Millisecond

// stateCache holds the states that were decoded or written just now. It lets the callers of one turn share one state for
// each key, as they do for a loaded replica.
type stateCache struct {
	states     map[string]*wire.ReplicaState
	purgeTimer *host.Timer
}

func newStateCache(clock *host.Clock) *stateCache {
	c := &stateCache{}
	c.purgeTimer = clock.NewTimer(func() { c.states = nil })
	return c
}

func (c *stateCache) addState(key string, state *wire.ReplicaState) {
	if c.states == nil {
		c.states = map[string]*wire.ReplicaState{}
		c.purgeTimer.Reset(stateCacheLifetime)
	}
	c.states[key] = state
}
