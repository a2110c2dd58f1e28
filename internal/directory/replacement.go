package directory

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// Loss identifies a document of which no replica can ever serve again.
type Loss struct {
	Key string
	// Registered is the home shard's record, and Newest the last one that any node knows.
	Registered, Newest *wire.Record
	// RequestID is that of the deletion, if one has found the loss.
	RequestID uint64
}

// ReplaceLostDocument registers an empty group of the next generation, which serves no client until a
// restore has filled it. done receives the registered record, which is another one if the record of
// loss was superseded meanwhile.
func (d *Directory) ReplaceLostDocument(loss Loss, done func(*wire.Record, *wire.Error)) {
	fail := func(err error) {
		done(nil, wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the lost document could not be replaced: %v", err))
	}
	d.chooseMembers(location.Group{Key: loss.Key, Residency: loss.Newest.Configuration.Residency}, func(members []*wire.Member, err error) {
		if err != nil {
			fail(err)
			return
		}
		generation := d.GetNextGeneration(loss.Key, loss.Newest)
		group := &wire.KeyedRecord{Key: loss.Key, Record: location.NewReplacement(d.env.NewID(), members, loss.Newest, generation)}
		group.Record.Configuration.CreatedByRestore = true
		group.Record.Configuration.Lineage = d.ExtendLineage(loss.Key, loss.Newest.Configuration)
		d.callMembers([]*wire.KeyedRecord{group}, (*link.Peer).CallDurable, newPrepare, func(err error) {
			if err != nil {
				fail(err)
				return
			}
			d.replaceRegistration(group, loss.Registered, done)
		})
	})
}

// replaceRegistration registers group in place of replaced, unless that record was superseded meanwhile.
func (d *Directory) replaceRegistration(group *wire.KeyedRecord, replaced *wire.Record, done func(*wire.Record, *wire.Error)) {
	d.writeHomeShard(group.Key, &wire.ShardCommand{Create: group, Replaced: replaced}, done)
}

// DeleteLostDocument is ReplaceLostDocument with a tombstone in place of a group.
func (d *Directory) DeleteLostDocument(loss Loss, done func(*wire.Record, *wire.Error)) {
	tombstone := &wire.KeyedRecord{Key: loss.Key, Record: location.NewTombstone(loss.Newest, d.GetNextGeneration(loss.Key, loss.Newest))}
	tombstone.Record.Configuration.RequestId = loss.RequestID
	tombstone.Record.Configuration.Lineage = d.ExtendLineage(loss.Key, loss.Newest.Configuration)
	d.replaceRegistration(tombstone, loss.Registered, done)
}
