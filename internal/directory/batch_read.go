package directory

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// scannedPerRead records cost a scan as much as one costs a read.
const scannedPerRead = 32

// readBatch passes done either one result for each of items, or none and a failure.
func (d *Directory) readBatch(items []*wire.KnownConfiguration, done func([]*wire.KeyedRecord, *wire.Error)) {
	shardKey := location.HomeShardKey(items[0].Key)
	request := &wire.Request{Operation: &wire.Request_ShardBatchRead{ShardBatchRead: &wire.ShardBatchRead{Items: items}}}
	d.router.Submit(shardKey, request, func(response *wire.Response, _ *link.Peer) {
		switch results := response.Listing.GetRecords(); {
		case response.Error != nil:
			done(nil, response.Error)
		case len(results) != len(items):
			done(nil, wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"home shard %q returned %d records for %d keys", shardKey, len(results), len(items)))
		default:
			done(results, nil)
		}
	})
}

// ReadBatch is Read for several keys, which share one confirmation. It is for the owner only.
func (s *Shard) ReadBatch(items []*wire.KnownConfiguration, reply func(*wire.Response)) {
	s.replica.ReplyWhenConfirmed(reply, func() *wire.Response {
		listing := &wire.ShardListing{}
		unchanged := &wire.KeyedRecord{}
		records := s.findRecords(items)
		for _, item := range items {
			result := unchanged
			if record := records[item.Key]; location.Supersedes(record, item) {
				result = &wire.KeyedRecord{Record: record}
			}
			if s.isRegained(item.Key) {
				result = &wire.KeyedRecord{Record: result.Record, IsReregistered: true}
			}
			listing.Records = append(listing.Records, result)
		}
		return &wire.Response{Listing: listing}
	})
}

// findRecords returns the result of FindRecord for the key of each of items.
func (s *Shard) findRecords(items []*wire.KnownConfiguration) map[string]*wire.Record {
	records := make(map[string]*wire.Record, len(items))
	if uint64(len(items))*scannedPerRead <= s.recordCount || len(items) == 1 {
		for _, item := range items {
			records[item.Key] = s.FindRecord(item.Key)
		}
		return records
	}
	for _, item := range items {
		records[item.Key] = nil
	}
	s.replica.Values().Scan(recordPrefix, recordPrefix+"\xff", func(name, value []byte) bool {
		if _, isRequested := records[string(name[len(recordPrefix):])]; isRequested {
			records[string(name[len(recordPrefix):])] = disk.Decode[wire.Record](value)
		}
		return true
	})
	return records
}
