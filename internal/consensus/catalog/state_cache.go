package catalog

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// stateCacheLifetime keeps the cache small, and out of an idle node's memory.
const stateCacheLifetime = 50 * time.Millisecond

// stateCache lists the entries that keep a state which was decoded or written just now. The callers of one turn therefore share one
// state for each key, as they do for a loaded replica.
type stateCache struct {
	cursors    []Cursor
	purgeTimer *host.Timer
}

func (c *Catalog) cacheState(e *entry, state *wire.ReplicaState) {
	if e.state == nil {
		c.cache.cursors = append(c.cache.cursors, Cursor{e.position, e.getKey()})
		c.cache.purgeTimer.RunWithin(stateCacheLifetime)
	}
	e.state = state
}

// forgetLast saves the purge a search for e, which has just been pinned or released.
func (s *stateCache) forgetLast(e *entry) {
	if last := len(s.cursors) - 1; last >= 0 && s.cursors[last] == (Cursor{e.position, e.getKey()}) {
		s.cursors = s.cursors[:last]
	}
}

func (c *Catalog) purgeCache() {
	for _, cursor := range c.cache.cursors {
		if entries, index, isFound := c.entries.findIndex(cursor); isFound && !(*entries)[index].hasFlag(flagPinned) {
			(*entries)[index].state = nil
		}
	}
	c.cache.cursors = nil
}
