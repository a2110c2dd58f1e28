package directory

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// RevivalKeyPrefix and a home shard's key name the cluster entry whose version is the shard's generation.
	// A shard that has never been revived has no entry.
	RevivalKeyPrefix = "revival/"
	// RevivedRecordKeyPrefix and a home shard's key name the cluster entry whose version is the shard's generation,
	// and whose value is a committed record of that generation.
	RevivedRecordKeyPrefix = "revived-record/"
	// ReregistrationComplete is the value of a revival entry once some node has found that all have registered their documents again.
	ReregistrationComplete = "1"
	// generationsPerRevival exceeds the revivals and restores of any one document.
	generationsPerRevival = 1000
	// firstReleaseGeneration is the lowest one after a revival of disk format 2, which has the version 0.
	firstReleaseGeneration = generationsPerRevival / 2
)

func (d *Directory) findRevival(documentKey string) *wire.ClusterEntry {
	return d.links.State().GetEntry(RevivalKeyPrefix + location.HomeShardKey(documentKey))
}

// IsRevivalIncomplete reports whether a node may still register its documents after revival, which may be nil.
func IsRevivalIncomplete(revival *wire.ClusterEntry) bool {
	return revival != nil && string(revival.Value) != ReregistrationComplete
}

// HasRevivedHomeShard reports whether key is that of a document whose home shard has ever been revived.
func (d *Directory) HasRevivedHomeShard(key string) bool {
	return !location.IsShardKey(key) && d.findRevival(key) != nil
}

// GetMinGeneration returns the lowest generation that the home shard of key may give to a new history. A revived shard may
// have missed generations whose disks can still return, and this one supersedes them all (P3). It is 0 for a shard's own key.
func (d *Directory) GetMinGeneration(key string) uint64 {
	if !d.HasRevivedHomeShard(key) {
		return 0
	}
	return computeMinGeneration(d.findRevival(key))
}

func computeMinGeneration(revival *wire.ClusterEntry) uint64 {
	return max(revival.GetVersion()*generationsPerRevival, firstReleaseGeneration)
}

// getIssuedGeneration returns the generation of configuration. It adds 1 for a tombstone, because an owner
// deletes a document that predates a revival with the generation below that revival's minimum.
func getIssuedGeneration(configuration *wire.Configuration) uint64 {
	if configuration.Deleted {
		return configuration.Generation + 1
	}
	return configuration.Generation
}

// MayHaveServedAfter reports whether this node's replica of key may have served after a revival of the home shard that followed
// the generation of other. A node stores a revival before the revived shard answers it, so the replica has served after
// none that the node learned of after the boot activeBootID, which is 0 for an unknown earlier boot.
func (d *Directory) MayHaveServedAfter(key string, other *wire.Configuration, activeBootID uint64) bool {
	if !d.HasRevivedHomeShard(key) {
		return false
	}
	revival := d.findRevival(key)
	if activeBootID != d.env.BootID {
		return getIssuedGeneration(other) < d.revivalHistory.getMinGenerationAfterBoot(revival.Key, activeBootID)
	}
	return getIssuedGeneration(other) < computeMinGeneration(revival)
}

// GetNextGeneration returns the generation for a revival, restore or deletion of the group without a quorum whose last record is newest.
func (d *Directory) GetNextGeneration(key string, newest *wire.Record) uint64 {
	return max(newest.Configuration.Generation+1, d.GetMinGeneration(key))
}

// MayHaveUnregisteredSuccessor reports whether the generation of record precedes two revivals of its home shard. Its ID
// may have been created again between them, which the shard does not register over a live record.
func (d *Directory) MayHaveUnregisteredSuccessor(key string, record *wire.Record) bool {
	generation := record.Configuration.Generation
	return generation+generationsPerRevival < d.GetMinGeneration(key) ||
		generation < firstReleaseGeneration && d.HasRevivedHomeShard(key) && d.hasUncountedRevival(key)
}

// hasUncountedRevival reports whether a revival of disk format 2 preceded the last one of key's home shard. Each
// revival leaves a gap in the replica IDs, and only later formats also raise the generation.
func (d *Directory) hasUncountedRevival(key string) bool {
	entry := d.links.State().GetEntry(RevivedRecordKeyPrefix + location.HomeShardKey(key))
	return entry != nil && disk.Decode[wire.Record](entry.Value).Configuration.NextReplicaId/location.ReplicaIDGap > entry.Version
}

// countPrecedingRevivals returns how often the home shard had been revived when the generation of record was issued.
func countPrecedingRevivals(record *wire.Record) uint64 {
	return record.Configuration.Generation / generationsPerRevival
}

// isSeparatedByRevival reports whether the home shard was revived between the generations of earlier and later.
func isSeparatedByRevival(earlier, later *wire.Record) bool {
	return countPrecedingRevivals(later) > countPrecedingRevivals(earlier) ||
		earlier.Configuration.Generation < firstReleaseGeneration && later.Configuration.Generation >= firstReleaseGeneration
}

// newFirstRecord returns the record of a new document.
func (d *Directory) newFirstRecord(key string, members []*wire.Member) *wire.Record {
	generation := d.GetMinGeneration(key)
	if generation == 0 {
		return location.NewRecord(d.env.NewID(), members)
	}
	return location.NewReplacement(d.env.NewID(), members, nil, generation)
}

// CheckCreationGeneration refuses a group or tombstone whose creator had not learned of revival. group may be nil.
func CheckCreationGeneration(group *wire.KeyedRecord, revival *wire.ClusterEntry) *wire.Error {
	if group == nil || group.Record.Configuration.Generation >= computeMinGeneration(revival) {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document's home shard was revived during its creation")
}

// RegisterSuspendedGroup is ReadHomeShard for a node whose suspended replica of key has record. It first registers
// record in place of a tombstone that precedes its group, which the shard may have received since the suspension.
func (d *Directory) RegisterSuspendedGroup(key string, record *wire.Record, done func(*wire.Record, *wire.Error)) {
	d.ReadHomeShard(key, func(registered *wire.Record, failure *wire.Error) {
		if registered.GetConfiguration().GetDeleted() && location.IsUnregistered(record.GetConfiguration(), registered) &&
			isMissedRegistration(record, registered) {
			d.publishUpdate(&wire.KeyedRecord{Key: key, Record: record, IsTentative: true}, done)
		} else {
			done(registered, failure)
		}
	})
}

// ConfirmRegistration ends the tentative state of the group of record. done receives the record that is registered afterwards.
func (d *Directory) ConfirmRegistration(key string, record *wire.Record, done func(*wire.Record, *wire.Error)) {
	d.publishUpdate(&wire.KeyedRecord{Key: key, Record: record}, done)
}

// removeSupersededReplicas compares stored, which has one home shard, with the registered records. A replica may have
// recovered with the help of the shard's former voters, before its node learned of the revival.
func (d *Directory) removeSupersededReplicas(stored []*wire.KeyedRecord, done func(*wire.Error)) {
	var items []*wire.KnownConfiguration
	for _, group := range stored {
		items = append(items, location.NewKnownConfiguration(group.Key, group.Record.Configuration))
	}
	d.readBatch(items, func(records []*wire.KeyedRecord, failure *wire.Error) {
		var successors []*wire.KeyedRecord
		for index, registered := range records {
			if registered.Record != nil {
				d.engine.HandleRemoval(items[index].Key, registered.Record)
			}
			// A recovering replica reads the shard again, and may then replace a tentative registration.
			if !stored[index].IsTentative {
				d.suspendUnregistered(items[index], registered.Record)
			} else if d.isAwaitingSuccessor(stored[index], registered.Record) {
				successors = append(successors, &wire.KeyedRecord{Key: stored[index].Key, Record: stored[index].Record})
			}
		}
		if len(successors) == 0 {
			done(failure)
			return
		}
		// These updates must commit before the scan ends, because an older group confirms its registration once all scans have.
		d.writeHomeShard(successors[0].Key, &wire.ShardCommand{Updates: successors}, func(_ *wire.Record, failure *wire.Error) { done(failure) })
	})
}

// isAwaitingSuccessor reports whether the replica of stored awaits the other nodes' registrations, and its group
// was created after the live group of registered, which may be nil, last served before the revival.
func (d *Directory) isAwaitingSuccessor(stored *wire.KeyedRecord, registered *wire.Record) bool {
	return location.IsUnregistered(stored.Record.Configuration, registered) && !registered.Configuration.Deleted &&
		isSeparatedByRevival(registered, stored.Record) && !d.MayHaveUnregisteredSuccessor(stored.Key, stored.Record) &&
		d.awaitsReregistration(stored.Key)
}
