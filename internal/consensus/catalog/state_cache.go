package catalog

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// stateCacheSize covers the recoveries that wait for their home shards at one time.
	stateCacheSize = 20480
	// bootStateCacheSize applies for the first stateCacheLifetime, in which the other members ask about
	// every replica in their own order. It is about the number of replicas that recover in that time.
	bootStateCacheSize = 65536
	// stateCacheLifetime keeps the cache out of an idle node's memory.
	stateCacheLifetime = 10 * time.Second
)

// stateCache holds the stored metadata of replicas that are not loaded and were read recently. A
// recovery or a cold open needs the same metadata several times within a round trip.
type stateCache struct {
	*simplelru.LRU[string, *wire.ReplicaState]
	purgeTimer *host.Timer
}

func newStateCache(clock *host.Clock) stateCache {
	states, _ := simplelru.NewLRU[string, *wire.ReplicaState](bootStateCacheSize, nil) // The size is positive.
	return stateCache{states, clock.NewTimer(func() {
		// A purged map would keep its memory.
		empty, _ := simplelru.NewLRU[string, *wire.ReplicaState](stateCacheSize, nil)
		*states = *empty
	})}
}

func (c stateCache) addState(key string, state *wire.ReplicaState) {
	c.Add(key, state)
	c.purgeTimer.RunWithin(stateCacheLifetime)
}
