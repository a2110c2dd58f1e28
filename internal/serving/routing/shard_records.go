package routing

import (
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	shardRecordPrefix    = "shard-record/"
	prefetchInterval     = 50 * time.Millisecond
	adjacentShardCount   = 16
	prefetchCost         = time.Millisecond
	shardRecordSyncDelay = 500 * time.Millisecond
)

// shardRecords keeps on disk the records of the home shards of this node's replicas. After a power cycle
// every replica reads its home shard (I9). Looking all of those up would take several times as many
// messages as the reads, on an overlay that is still forming. Like any route, a stored one may be stale.
type shardRecords struct {
	router *Router
	// isCovered is set for a shard whose record is stored, or is about to be fetched.
	isCovered        [location.ShardCount]bool
	queue            []int
	timer, syncTimer *host.Timer
}

func loadShardRecords(router *Router) *shardRecords {
	s := &shardRecords{router: router}
	s.timer = router.env.Clock.NewTimer(s.fetchNext)
	s.syncTimer = router.env.Clock.NewTimer(func() { router.env.Disk.AfterSync(func() {}) })
	start := disk.TableNode.Key(shardRecordPrefix)
	router.env.Disk.Scan(start, disk.TableNode.Key(shardRecordPrefix+"\xff"), func(storeKey, value []byte) bool {
		shardKey := string(storeKey[len(start):])
		router.cache.addRoute(shardKey, disk.Decode[wire.Record](value))
		s.isCovered[location.HomeShardIndex(shardKey)] = true
		return true
	})
	return s
}

// storeRecord takes a new route, and ignores it unless key names a home shard.
func (s *shardRecords) storeRecord(key string, record *wire.Record) {
	if location.IsShardKey(key) {
		s.router.env.Disk.Set(disk.TableNode.Key(shardRecordPrefix+key), disk.Encode(record))
		s.isCovered[location.HomeShardIndex(key)] = true
		s.syncTimer.RunWithin(shardRecordSyncDelay)
	}
}

// coverKey fetches the record of the home shard of key in the background, unless one is stored.
func (s *shardRecords) coverKey(key string) {
	if index := location.HomeShardIndex(key); !s.isCovered[index] && !location.IsShardKey(key) {
		s.isCovered[index], s.queue = true, append(s.queue, index)
		s.timer.RunWithin(prefetchInterval)
	}
}

func (s *shardRecords) fetchNext() {
	router, index := s.router, s.queue[0]
	if s.queue = s.queue[1:]; len(s.queue) > 0 {
		s.timer.Reset(router.env.Admission.GetInterval(admission.Background, prefetchCost) + prefetchInterval + router.links.GetDelay())
	}
	shardKey := location.ShardKey(index)
	if router.findRecord(shardKey) != nil {
		return
	}
	lookup := wire.NewLookupMessage(shardKey, true)
	router.overlay.Route(location.Position(shardKey), lookup, router.getLookupTimeout(), func(reply *wire.Message, _ int, _ error) {
		// After a failure, the next new record of a replica asks again.
		record := reply.GetLookupResult().GetShardRecord()
		s.isCovered[index] = record != nil
		router.learnShardRecords(shardKey, reply.GetLookupResult())
	})
}

// listAdjacentShards returns the records of this node's replicas of the shards around the home shard of key.
// Adjacent shards have mostly the same voters, and the same node of each site routes them.
func (r *Router) listAdjacentShards(key string) (records []*wire.KeyedRecord) {
	firstIndex := location.HomeShardIndex(key) / adjacentShardCount * adjacentShardCount
	for offset := range adjacentShardCount {
		shardKey := location.ShardKey(firstIndex + offset)
		if state := r.engine.Catalog().FindState(shardKey); state != nil {
			records = append(records, &wire.KeyedRecord{Key: shardKey, Record: state.Record})
		}
	}
	return records
}

// learnShardRecords takes the result of a lookup of key, which may be nil.
func (r *Router) learnShardRecords(key string, result *wire.LookupResult) {
	r.learnRecord(location.HomeShardKey(key), result.GetShardRecord())
	for _, adjacent := range result.GetAdjacentShards() {
		r.learnRecord(adjacent.Key, adjacent.Record)
	}
}
