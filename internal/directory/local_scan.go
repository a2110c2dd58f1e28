package directory

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// ScanLocalShard returns up to limit records that follow afterKey in this node's replica of a home shard,
// and whether it has that replica undamaged. It needs no quorum, so the records may be stale. They share their nodes, which nothing may change.
func (d *Directory) ScanLocalShard(shardKey, afterKey string, limit int) (records []*wire.KeyedRecord, isHeld bool) {
	replica := d.engine.Load(shardKey)
	isHeld = replica != nil && replica.TryRead(func() {
		records = replica.StateMachine().(*Shard).scanHints(afterKey, limit, d.engine.Catalog().DecodeRecord)
	})
	return records, isHeld
}

// scanHints is scanRecords with the updates that are not applied yet, because a follower of an idle shard
// never hears of the last commit.
func (s *Shard) scanHints(afterKey string, limit int, decode func([]byte) *wire.Record) []*wire.KeyedRecord {
	records := s.decodeRecords(afterKey, limit, decode)
	s.replica.ScanUnappliedCommands(maxUnappliedCommandCount, func(entry *wire.Entry) {
		for _, update := range disk.Decode[wire.ShardCommand](entry.Data).Updates {
			for _, listed := range records {
				if listed.Key == update.Key && isUpdateOf(update.Record, listed.Record) {
					listed.Record = update.Record
				}
			}
		}
	})
	return records
}
