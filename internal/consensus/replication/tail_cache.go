package replication

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// tailCacheLifetime keeps the cache out of an idle node's memory.
const tailCacheLifetime = 10 * time.Second

const (
	maxTailSummaryCount = 32768
	// maxCachedTailBytes bounds the entries that are cached within one tailCacheLifetime.
	maxCachedTailBytes = 32 << 20
	// entryOverheadBytes approximates the memory of a decoded entry without its data.
	entryOverheadBytes = 128
)

// tailSummary describes the log of a replica that is not loaded.
type tailSummary struct {
	last    raft.Position
	pending []*wire.Configuration
}

// tailCache reads the entries after the checkpoint of a replica that is not loaded. A recovery needs their
// summary four times. Only a replica that was open at a crash has any, so a load is likely to follow.
type tailCache struct {
	store host.Store
	// summaries and entries are keyed by storage ID.
	summaries  *simplelru.LRU[uint64, tailSummary]
	entries    map[uint64][]*wire.Entry
	addedBytes int
	purgeTimer *host.Timer
}

func newTailCache(env *host.Environment) *tailCache {
	c := &tailCache{store: env.Disk}
	c.summaries, _ = simplelru.NewLRU[uint64, tailSummary](maxTailSummaryCount, nil) // The size is positive.
	c.purgeTimer = env.Clock.NewTimer(c.purgeEntries)
	c.purgeEntries()
	return c
}

func (c *tailCache) purgeEntries() { c.entries, c.addedBytes = map[uint64][]*wire.Entry{}, 0 }

func (c *tailCache) summarizeTail(state *wire.ReplicaState) tailSummary {
	if !state.HasTail {
		return tailSummary{last: getCheckpoint(state)}
	}
	summary, isCached := c.summaries.Get(state.StorageId)
	if !isCached {
		entries := newLogStore(c.store, state).readTail(state)
		log := openLog(nil, state, entries)
		summary = tailSummary{log.Last(), listConfigurations(entries)}
		c.summaries.Add(state.StorageId, summary)
		c.addEntries(state.StorageId, entries)
	}
	return summary
}

func (c *tailCache) addEntries(id uint64, entries []*wire.Entry) {
	addedBytes := c.addedBytes
	for _, entry := range entries {
		addedBytes += entryOverheadBytes + len(entry.Data)
	}
	if addedBytes <= maxCachedTailBytes {
		c.entries[id], c.addedBytes = entries, addedBytes
		c.purgeTimer.RunWithin(tailCacheLifetime)
	}
}

// takeEntries returns the tail for a load, and forgets it because the loaded replica will change it.
func (c *tailCache) takeEntries(state *wire.ReplicaState) []*wire.Entry {
	entries, isCached := c.entries[state.StorageId]
	c.forgetTail(state)
	if !isCached {
		return newLogStore(c.store, state).readTail(state)
	}
	return entries
}

func (c *tailCache) forgetTail(state *wire.ReplicaState) {
	delete(c.entries, state.StorageId)
	c.summaries.Remove(state.StorageId)
}
