package replication

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// tailCacheLifetime after the last addition keeps the cache out of an idle node's memory. An evicted follower gets its close notice sooner.
const tailCacheLifetime = 2 * ownerIdleTimeout

const (
	maxTailSummaryCount = 32768
	// maxCachedTailBytes bounds the cached entries.
	maxCachedTailBytes = 48 << 20
	// entryOverheadBytes approximates the memory of a decoded entry without its data.
	entryOverheadBytes = 128
)

// tailSummary describes the log of a replica that is not loaded.
type tailSummary struct {
	last    raft.Position
	pending []*wire.Configuration
}

// tailCache reads the entries after the checkpoint of a replica that is not loaded. A recovery needs their
// summary four times. Only a replica that was open at a crash or has been evicted has any, so a load is likely to follow.
type tailCache struct {
	store host.Store
	// summaries and entries are keyed by storage ID.
	summaries  *simplelru.LRU[uint64, tailSummary]
	entries    map[uint64][]*wire.Entry
	sizeBytes  int
	clock      *host.Clock
	addedAt    time.Duration
	purgeTimer *host.Timer
}

func newTailCache(env *host.Environment) *tailCache {
	c := &tailCache{store: env.Disk, clock: env.Clock, entries: map[uint64][]*wire.Entry{}}
	c.summaries, _ = simplelru.NewLRU[uint64, tailSummary](maxTailSummaryCount, nil) // The size is positive.
	c.purgeTimer = env.Clock.NewTimer(c.purgeIfUnused)
	return c
}

func (c *tailCache) purgeIfUnused() {
	if remaining := c.addedAt + tailCacheLifetime - c.clock.Now(); remaining > 0 {
		c.purgeTimer.Reset(remaining)
	} else {
		c.entries, c.sizeBytes = map[uint64][]*wire.Entry{}, 0
	}
}

func summarizeEntries(state *wire.ReplicaState, entries []*wire.Entry) tailSummary {
	log := openLog(nil, state, entries)
	return tailSummary{log.Last(), listConfigurations(entries)}
}

func (c *tailCache) summarizeTail(state *wire.ReplicaState) tailSummary {
	if !state.HasTail {
		return tailSummary{last: getCheckpoint(state)}
	}
	if entries, isCached := c.entries[state.StorageId]; isCached {
		return summarizeEntries(state, entries)
	}
	summary, isCached := c.summaries.Get(state.StorageId)
	if !isCached {
		entries := newLogStore(c.store, state).readTail(state)
		summary = summarizeEntries(state, entries)
		c.addEntries(state.StorageId, entries)
		c.summaries.Add(state.StorageId, summary)
	}
	return summary
}

func countEntryBytes(entries []*wire.Entry) (sizeBytes int) {
	for _, entry := range entries {
		sizeBytes += entryOverheadBytes + len(entry.Data)
	}
	return sizeBytes
}

// addEntries makes entries the tail of id if they fit, and reports whether they did.
func (c *tailCache) addEntries(id uint64, entries []*wire.Entry) bool {
	sizeBytes := c.sizeBytes + countEntryBytes(entries) - countEntryBytes(c.entries[id])
	if sizeBytes > maxCachedTailBytes {
		return false
	}
	// The summary of an earlier tail would outlive the purge of entries.
	c.summaries.Remove(id)
	c.entries[id], c.sizeBytes, c.addedAt = entries, sizeBytes, c.clock.Now()
	c.purgeTimer.RunWithin(tailCacheLifetime)
	return true
}

// isKnownEmpty reports whether the cache has the tail of the replica with state, and that has no entry.
func (c *tailCache) isKnownEmpty(state *wire.ReplicaState) bool {
	entries, isCached := c.entries[state.StorageId]
	return state.HasTail && isCached && len(entries) == 0
}

// takeEntries returns the tail for a load, and forgets it because the loaded replica will change it.
func (c *tailCache) takeEntries(state *wire.ReplicaState) []*wire.Entry {
	if !state.HasTail {
		return nil
	}
	entries, isCached := c.entries[state.StorageId]
	c.forgetTail(state)
	if !isCached {
		return newLogStore(c.store, state).readTail(state)
	}
	return entries
}

func (c *tailCache) forgetTail(state *wire.ReplicaState) {
	c.sizeBytes -= countEntryBytes(c.entries[state.StorageId])
	delete(c.entries, state.StorageId)
	c.summaries.Remove(state.StorageId)
}
