package directory

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// ReadHomeShardBatch reads the registered records of documents that have one home shard, linearizably.
// Unless it fails, done receives one result for each of items, as wire.ShardBatchRead describes.
//
// A revived shard may lack a document whose disks were away while the nodes registered theirs again. This node's
// records are therefore written to it first, so that no replica recovers while its ID is free (I6).
func (d *Directory) ReadHomeShardBatch(items []*wire.KnownConfiguration, done func([]*wire.KeyedRecord, *wire.Error)) {
	finish := func(records []*wire.KeyedRecord, failure *wire.Error) {
		for index := range min(len(items), len(records)) {
			// A replica that awaits the other nodes reads the shard again, and may then replace a tentative registration.
			if !records[index].IsReregistered || !d.awaitsReregistration(items[index].Key) {
				d.suspendUnregistered(items[index], records[index].Record)
			}
		}
		done(records, failure)
	}
	key := items[0].Key
	d.readBatch(items, func(records []*wire.KeyedRecord, failure *wire.Error) {
		// An old disk may learn of the revival only with this reply.
		if failure != nil || len(records) != len(items) || !d.HasRevivedHomeShard(key) {
			finish(records, failure)
			return
		}
		command, wasIncomplete := &wire.ShardCommand{}, IsRevivalIncomplete(d.findRevival(key))
		for index, item := range items {
			state, registered := d.engine.FindState(item.Key), records[index].Record
			if state != nil && !d.isSupersededRecovery(state, registered) && !d.mayEraseLaterEdits(item.Key, state, registered) {
				isTentative := item.LacksQuorum || d.awaitsReregistration(item.Key)
				command.Updates = append(command.Updates, &wire.KeyedRecord{Key: item.Key, Record: state.Record, IsTentative: isTentative})
			}
		}
		d.writeHomeShard(key, command, func(_ *wire.Record, failure *wire.Error) {
			if failure != nil {
				done(nil, failure)
				return
			}
			d.readBatch(items, func(records []*wire.KeyedRecord, failure *wire.Error) {
				if wasIncomplete && !IsRevivalIncomplete(d.findRevival(key)) {
					// No group may serve while its registration is tentative.
					d.ReadHomeShardBatch(items, done)
				} else {
					finish(records, failure)
				}
			})
		})
	})
}

// awaitsReregistration reports whether this node's replica of key is recovering while another group
// with its ID may serve on nodes that have not registered their documents again.
func (d *Directory) awaitsReregistration(key string) bool {
	if !IsRevivalIncomplete(d.findRevival(key)) {
		return false
	}
	state := d.engine.FindState(key)
	return state != nil && d.engine.IsRecovering(state)
}

// isSupersededRecovery reports whether the replica with state is recovering, and registered is another group of a higher generation.
func (d *Directory) isSupersededRecovery(state *wire.ReplicaState, registered *wire.Record) bool {
	return registered.GetConfiguration().GetGeneration() > state.Record.Configuration.Generation &&
		!isSameGroup(state.Record, registered) && d.engine.IsRecovering(state)
}

// mayEraseLaterEdits reports whether the recovering replica with state would supersede another live group, registered,
// that may have served after its own. That takes two revivals, one to lose each registration.
func (d *Directory) mayEraseLaterEdits(key string, state *wire.ReplicaState, registered *wire.Record) bool {
	own := state.Record
	return location.IsUnregistered(own.Configuration, registered) && own.Configuration.Generation > registered.Configuration.Generation &&
		!isMissedRegistration(own, registered) && d.engine.IsRecovering(state) && d.MayHaveUnregisteredSuccessor(key, own)
}

// suspendUnregistered ends this node's use of the group of item, if registered, which may be nil, belongs to another group.
func (d *Directory) suspendUnregistered(item *wire.KnownConfiguration, registered *wire.Record) {
	if registered != nil {
		d.engine.SuspendUnregistered(item.Key, item.GroupId, registered)
		d.router.LearnRegistration(item.Key, &wire.Configuration{GroupId: item.GroupId, Generation: item.Generation}, registered)
	}
}

func (d *Directory) readBatch(items []*wire.KnownConfiguration, done func([]*wire.KeyedRecord, *wire.Error)) {
	request := &wire.Request{Operation: &wire.Request_ShardBatchRead{ShardBatchRead: &wire.ShardBatchRead{Items: items}}}
	d.router.Submit(location.HomeShardKey(items[0].Key), request, func(response *wire.Response, _ *link.Peer) {
		done(response.Listing.GetRecords(), response.Error)
	})
}

// ReadBatch is Read for several keys, which share one confirmation. It is for the owner only.
func (s *Shard) ReadBatch(items []*wire.KnownConfiguration, reply func(*wire.Response)) {
	s.replica.ReplyWhenConfirmed(reply, func() *wire.Response {
		listing := &wire.ShardListing{}
		unchanged := &wire.KeyedRecord{}
		for _, item := range items {
			result, known := unchanged, &wire.Configuration{Generation: item.Generation, Term: item.Term, Index: item.Index}
			if record := s.FindRecord(item.Key); record != nil && (record.Configuration.GroupId != item.GroupId ||
				record.Configuration.Deleted || location.IsLaterConfiguration(record.Configuration, known)) {
				result = &wire.KeyedRecord{Record: record}
			}
			if _, isReregistered := s.findReregistration(item.Key); isReregistered {
				result = &wire.KeyedRecord{Record: result.Record, IsReregistered: true}
			}
			listing.Records = append(listing.Records, result)
		}
		return &wire.Response{Listing: listing}
	})
}
