package directory

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// RevivalKeyPrefix and a home shard's key name the cluster entry whose version is the shard's generation.
	// A shard that has never been revived has no entry.
	RevivalKeyPrefix = "revival/"
	// generationsPerRevival exceeds the revivals and restores of any one document.
	generationsPerRevival = 1000
)

func (d *Directory) findRevival(documentKey string) *wire.ClusterEntry {
	return d.links.State().GetEntry(RevivalKeyPrefix + location.HomeShardKey(documentKey))
}

// HasRevivedHomeShard reports whether key is that of a document whose home shard has ever been revived.
func (d *Directory) HasRevivedHomeShard(key string) bool {
	return !location.IsShardKey(key) && d.findRevival(key) != nil
}

// newFirstRecord returns the record of a new document. A revived home shard may have lost the registration of
// an earlier group whose disks can still return, so the record's generation supersedes any such group (P3).
func (d *Directory) newFirstRecord(key string, members []*wire.Member) *wire.Record {
	revival := d.findRevival(key)
	if revival == nil {
		return location.NewRecord(d.env.NewID(), members)
	}
	superseded := &wire.Record{Configuration: &wire.Configuration{Generation: revival.Version*generationsPerRevival - 1}}
	return location.NewReplacement(d.env.NewID(), members, superseded)
}

// CheckCreationGeneration refuses a group for a free ID whose creator had not learned of revival. group may be nil.
func CheckCreationGeneration(group *wire.KeyedRecord, revival *wire.ClusterEntry) *wire.Error {
	if group == nil || group.Record.Configuration.Generation >= revival.Version*generationsPerRevival {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document's home shard was revived during its creation")
}

// removeSupersededReplicas compares stored, which has one home shard, with the registered records. A replica may have
// recovered with the help of the shard's former voters, before its node learned of the revival.
func (d *Directory) removeSupersededReplicas(stored []*wire.KeyedRecord, done func(*wire.Error)) {
	var items []*wire.KnownConfiguration
	for _, group := range stored {
		known := group.Record.Configuration
		items = append(items, &wire.KnownConfiguration{Key: group.Key, Generation: known.Generation, Term: known.Term, Index: known.Index})
	}
	d.readBatch(items, func(records []*wire.KeyedRecord, failure *wire.Error) {
		for index, registered := range records {
			if registered.Record != nil {
				d.engine.HandleRemoval(items[index].Key, registered.Record)
			}
		}
		done(failure)
	})
}
