package catalog

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/prefetch"
	"github.com/bivane/fabric/internal/format/wire"
)

// maxLikelyGuessError is about one standard deviation of guessIndex at a node with 800,000 replicas.
const maxLikelyGuessError = 16

// PrefetchState prefetches state, which may be nil, and its record if the catalog has decoded the two together.
func PrefetchState(state *wire.ReplicaState) { prefetch.Enclosing[stateBlock](state) }

// PrefetchStates prefetches what a lookup and a write of each of keys read. It takes at most prefetch.MaxBatchSize keys.
func (c *Catalog) PrefetchStates(keys []string) {
	if len(keys) < prefetch.MinBatchSize {
		return
	}
	var positions [prefetch.MaxBatchSize]uint64
	for index, key := range keys {
		positions[index] = location.Position(key)
	}
	var entries [prefetch.MaxBatchSize]*entry
	for _, found := range c.entries.prefetchEntries(entries[:0], positions[:len(keys)]) {
		prefetch.String(found.data)
		PrefetchState(found.state)
	}
}

// prefetchEntries appends the entry that probably has each of positions, if there is one, and prefetches it.
func (t *entryTable) prefetchEntries(entries []*entry, positions []uint64) []*entry {
	for _, position := range positions {
		tags := t.tags[getRangeIndex(position)]
		guess := guessIndex(tags, getTag(position))
		prefetch.Slice(tags[max(0, guess-maxLikelyGuessError):min(len(tags), guess+maxLikelyGuessError)])
	}
	for _, position := range positions {
		rangeIndex := getRangeIndex(position)
		if index := searchTags(t.tags[rangeIndex], getTag(position)); index < len(t.ranges[rangeIndex]) {
			entries = append(entries, &t.ranges[rangeIndex][index])
			prefetch.Object(&t.ranges[rangeIndex][index])
		}
	}
	return entries
}
