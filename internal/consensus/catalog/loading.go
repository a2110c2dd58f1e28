package catalog

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// loadBatchBytes of stored states take about 5 ms to read, and as long to index.
const loadBatchBytes = 1 << 20

// loadEntries is most of a node's start. It reads each batch of states from the store while it indexes the previous one.
func (c *Catalog) loadEntries() {
	var reading, indexing []byte
	for start, hasMore := "", true; hasMore || len(indexing) > 0; reading, indexing = indexing[:0], reading {
		read := func() {
			if hasMore {
				reading, start, hasMore = c.readBatch(reading, start)
			}
		}
		c.runConcurrently(read, func() { c.indexBatch(indexing) })
	}
	const middleIndex = location.ShardCount / 2
	c.runConcurrently(func() { c.entries.sortRanges(0, middleIndex) }, func() { c.entries.sortRanges(middleIndex, location.ShardCount) })
}

// runConcurrently runs foreground, which may use the store, and background. A simulation runs them in that order.
func (c *Catalog) runConcurrently(foreground, background func()) {
	if c.env.RunBeside != nil {
		c.env.RunBeside(foreground, background)
	} else {
		foreground()
		background()
	}
}

// readBatch appends the next keys from start on, and their stored states. If hasMore is set, the next batch begins at nextStart.
func (c *Catalog) readBatch(buffer []byte, start string) (batch []byte, nextStart string, hasMore bool) {
	_, end := Active.Table().Bounds()
	c.env.Disk.Scan(Active.Table().Key(start), end, func(key, value []byte) bool {
		if hasMore = len(buffer) >= loadBatchBytes; hasMore {
			nextStart = string(key[1:])
		} else {
			buffer = protowire.AppendBytes(protowire.AppendBytes(buffer, key[1:]), value)
		}
		return !hasMore
	})
	return buffer, nextStart, hasMore
}

// indexBatch leaves the ranges of the entries unsorted.
func (c *Catalog) indexBatch(batch []byte) {
	var block stateBlock
	var closedTerm wire.ClosedTerm
	for len(batch) > 0 {
		key, keyBytes := protowire.ConsumeBytes(batch)
		stored, storedBytes := protowire.ConsumeBytes(batch[keyBytes:])
		batch = batch[keyBytes+storedBytes:]
		c.dataBuffer = c.nodes.appendCompact(append(c.dataBuffer[:0], key...), stored)
		added := entry{data: string(c.dataBuffer), keyLength: uint16(len(key))}
		added.position = location.Position(added.getKey())
		block.resetForReuse()
		block.state.ClosedTerm = &closedTerm // No index depends on it, and the decoder would allocate one.
		state := c.nodes.decodeInto(&block, added.data[len(key):])
		c.indexEntry(&added, state)
		c.checkLabel(state.Record.Configuration)
		c.entries.appendEntry(added)
		c.counts.Active++
	}
}
