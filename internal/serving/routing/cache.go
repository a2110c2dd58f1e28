package routing

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	routeCapacity = 16384
	hintCapacity  = 65536
)

// cache holds the records that a node has learned. A record replaces only an older one.
type cache struct {
	// shards has at most one record for each home shard, so it needs no eviction.
	shards map[string]*wire.Record
	routes *recordCache
	// hints holds the records that owners pushed here.
	hints *recordCache
}

func newCache() *cache {
	return &cache{shards: map[string]*wire.Record{}, routes: newRecordCache(routeCapacity), hints: newRecordCache(hintCapacity)}
}

func (c *cache) findRoute(key string) *wire.Record {
	if location.IsShardKey(key) {
		return c.shards[key]
	}
	return c.routes.findRecord(key)
}

// hasRoute is cheaper than findRoute, which decodes the record.
func (c *cache) hasRoute(key string) bool {
	if location.IsShardKey(key) {
		return c.shards[key] != nil
	}
	return c.routes.findEncoded(key) != nil
}

func (c *cache) addRoute(key string, record *wire.Record) (isNew bool) {
	if !location.IsNewer(record, c.findRoute(key)) {
		return false
	}
	if location.IsShardKey(key) {
		c.shards[key] = record
	} else {
		c.routes.setRecord(key, record)
	}
	return true
}

func (c *cache) findHint(key string) *wire.Record { return c.hints.findRecord(key) }

func (c *cache) addHint(key string, record *wire.Record) {
	if location.IsNewer(record, c.findHint(key)) {
		c.hints.setRecord(key, record)
	}
}
