package directory

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// ReadHomeShardBatch reads the registered records of documents that have one home shard, linearizably.
// Unless it fails, done receives one item for each of keys, in order.
func (d *Directory) ReadHomeShardBatch(keys []string, done func([]*wire.KeyedRecord, *wire.Error)) {
	request := &wire.Request{Operation: &wire.Request_ShardBatchRead{ShardBatchRead: &wire.ShardBatchRead{Keys: keys}}}
	d.router.Submit(location.HomeShardKey(keys[0]), request, func(response *wire.Response, _ *link.Peer) {
		done(response.Listing.GetRecords(), response.Error)
	})
}

// ReadBatch is Read for several keys, which share one confirmation. It is for the owner only.
func (s *Shard) ReadBatch(keys []string, reply func(*wire.Response)) {
	s.replica.ReplyWhenConfirmed(reply, func() *wire.Response {
		listing := &wire.ShardListing{}
		for _, key := range keys {
			listing.Records = append(listing.Records, &wire.KeyedRecord{Key: key, Record: s.FindRecord(key)})
		}
		return &wire.Response{Listing: listing}
	})
}
