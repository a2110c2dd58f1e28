package routing

import (
	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

const recordBlockBytes = 16 << 10

// recordPosition locates an entry of a recordCache: its key and its record, each after its length.
type recordPosition struct{ blockNumber, offset uint32 }

// recordCache holds up to capacity records, and evicts approximately the least recently used.
//
// Entries are encoded in a queue of blocks. A decoded record is 15 small objects, which the garbage
// collector would scan, and which would keep five times their size resident after a load has ended.
type recordCache struct {
	capacity int
	// positions is keyed by the hash of a key. Entries of the queue that it does not name are obsolete.
	positions  map[uint64]recordPosition
	blocks     [][]byte
	oldest     recordPosition
	entryCount int
}

func newRecordCache(capacity int) *recordCache {
	return &recordCache{capacity: capacity, positions: map[uint64]recordPosition{}}
}

func (c *recordCache) findRecord(key string) *wire.Record {
	if encoded := c.findEncoded(key); encoded != nil {
		return disk.Decode[wire.Record](encoded)
	}
	return nil
}

func (c *recordCache) findEncoded(key string) []byte {
	position, found := c.positions[xxhash.Sum64String(key)]
	if !found {
		return nil
	}
	storedKey, encoded, _ := c.readEntry(position)
	if string(storedKey) != key {
		return nil
	}
	if int(position.blockNumber-c.oldest.blockNumber) < len(c.blocks)/2 {
		c.addEntry(storedKey, encoded)
	}
	return encoded
}

func (c *recordCache) setRecord(key string, record *wire.Record) {
	c.addEntry([]byte(key), disk.Encode(record))
}

func (c *recordCache) addEntry(key, encoded []byte) {
	c.pushEntry(key, encoded)
	for len(c.positions) > c.capacity {
		c.popEntry()
	}
	// While most entries are obsolete, four steps remove more than one of them on average.
	for step := 0; step < 4 && c.entryCount > 2*len(c.positions); step++ {
		if oldestKey, oldestEncoded, wasCurrent := c.popEntry(); wasCurrent {
			c.pushEntry(oldestKey, oldestEncoded)
		}
	}
}

func (c *recordCache) readEntry(position recordPosition) (key, encoded []byte, byteCount int) {
	data := c.blocks[position.blockNumber-c.oldest.blockNumber][position.offset:]
	key, keyBytes := protowire.ConsumeBytes(data)
	encoded, recordBytes := protowire.ConsumeBytes(data[keyBytes:])
	return key, encoded, keyBytes + recordBytes
}

func (c *recordCache) pushEntry(key, encoded []byte) {
	byteCount := protowire.SizeBytes(len(key)) + protowire.SizeBytes(len(encoded))
	last := len(c.blocks) - 1
	if last < 0 || cap(c.blocks[last])-len(c.blocks[last]) < byteCount {
		c.blocks = append(c.blocks, make([]byte, 0, max(byteCount, recordBlockBytes)))
		last++
	}
	c.positions[xxhash.Sum64(key)] = recordPosition{c.oldest.blockNumber + uint32(last), uint32(len(c.blocks[last]))}
	c.blocks[last] = protowire.AppendBytes(protowire.AppendBytes(c.blocks[last], key), encoded)
	c.entryCount++
}

func (c *recordCache) popEntry() (key, encoded []byte, wasCurrent bool) {
	key, encoded, byteCount := c.readEntry(c.oldest)
	hash := xxhash.Sum64(key)
	position, found := c.positions[hash]
	wasCurrent = found && position == c.oldest
	if wasCurrent {
		delete(c.positions, hash)
	}
	c.entryCount--
	c.oldest.offset += uint32(byteCount)
	if int(c.oldest.offset) == len(c.blocks[0]) {
		c.blocks[0], c.blocks = nil, c.blocks[1:]
		c.oldest = recordPosition{blockNumber: c.oldest.blockNumber + 1}
	}
	return key, encoded, wasCurrent
}
