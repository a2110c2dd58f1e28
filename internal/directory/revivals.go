package directory

import (
	"errors"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/signing"
)

// The survivor of a home shard may have missed creations, moves and deletions. A revival is therefore incomplete until every
// node has claimed its documents and reported. Until then the shard issues no history and lets no replica recover. From
// then on its records are final, and a disk that was away may only compare its replicas with them (reports.go).

const (
	// RevivalKeyPrefix and a home shard's key name the cluster entry whose version is the shard's generation.
	// A shard that has never been revived has no entry.
	RevivalKeyPrefix = "revival/"
	// ReregistrationComplete is the value of a revival entry once some node has found that all have reported.
	ReregistrationComplete = "1"
	// revivedRecordKeyPrefix and a home shard's key name the cluster entry whose version is the shard's generation,
	// and whose value is a committed record of that generation.
	revivedRecordKeyPrefix = "revived-record/"
	// generationsPerRevival exceeds the revivals and restores of any one document.
	generationsPerRevival = 1000
	// firstReleaseGeneration is the lowest one after a revival by release 0.1.0, which left the shard's generation at 0.
	firstReleaseGeneration = generationsPerRevival / 2
	// maxClockGeneration keeps a home shard's epochs within 63 bits, whatever the clock says.
	maxClockGeneration = 1 << 32
)

// isRevivedShard reports whether a home shard's configuration follows a revival. One by release 0.1.0 left only a gap in the replica IDs.
func isRevivedShard(configuration *wire.Configuration) bool {
	return configuration.Generation > 0 || configuration.NextReplicaId > location.ReplicaIDGap
}

// AnnounceRevival tells every node of the last revival of shard, if it has had one.
func (d *Directory) AnnounceRevival(shard *replication.Replica) {
	configuration, key := shard.Configuration(), shard.Key()
	if !isRevivedShard(configuration) || d.links.State().GetEntry(revivedRecordKeyPrefix+key) != nil &&
		d.findRevival(key).GetVersion() >= configuration.Generation {
		return
	}
	// The order is known already, unless an earlier release has revived the shard. The finalization then endorses this one.
	order := &wire.ClusterEntry{Key: signing.RevivalOrderPrefix + key, Version: configuration.Generation}
	if configuration.Generation == 0 && d.findRevival(key) == nil {
		// Repairs raise the replica IDs too. After the finalization, every peer would refuse this node for the unsigned order.
		if _, err := d.links.Guard().ApproveOrder(order); errors.As(err, new(*signing.MissingError)) {
			return
		}
	}
	record := &wire.ClusterEntry{Key: revivedRecordKeyPrefix + key, Version: configuration.Generation, Value: disk.Encode(shard.Record())}
	announce := func() {
		d.links.State().MergeEntries(order, record, &wire.ClusterEntry{Key: RevivalKeyPrefix + key, Version: configuration.Generation})
	}
	// The record makes every earlier replica erase itself, so the survivor must not forget it. A single voter serves nobody meanwhile.
	if location.HasSingleVoter(configuration) {
		d.env.Disk.AfterSync(announce)
	} else {
		announce()
	}
}

// removeSupersededShards runs in the turn that stores the changed entries, and so before any message that follows them. The
// survivor may have missed a move of the shard, whose voters would never query it and would serve as a second shard (I9).
func (d *Directory) removeSupersededShards(changed []*wire.ClusterEntry) {
	for _, entry := range changed {
		if shardKey, found := strings.CutPrefix(entry.Key, revivedRecordKeyPrefix); found {
			d.engine.HandleRemoval(shardKey, disk.Decode[wire.Record](entry.Value))
		}
	}
}

// findRevival returns the entry of the home shard that covers key, or nil.
func (d *Directory) findRevival(key string) *wire.ClusterEntry {
	return d.links.State().GetEntry(RevivalKeyPrefix + location.HomeShardKey(key))
}

// findRevivedConfiguration returns a configuration that the home shard which covers key has had since its last revival, or nil.
func (d *Directory) findRevivedConfiguration(key string) *wire.Configuration {
	return disk.Decode[wire.Record](d.links.State().GetEntry(revivedRecordKeyPrefix + location.HomeShardKey(key)).GetValue()).Configuration
}

// IsRevivalIncomplete reports whether a node may still claim its documents after revival, which may be nil.
func IsRevivalIncomplete(revival *wire.ClusterEntry) bool {
	return revival != nil && string(revival.Value) != ReregistrationComplete
}

// HasRevivedHomeShard reports whether key is that of a document whose home shard has ever been revived.
func (d *Directory) HasRevivedHomeShard(key string) bool {
	return !location.IsShardKey(key) && d.findRevival(key) != nil
}

// ExtendLineage returns the lineage for a history of key that is issued now, and that follows previous, which may be nil.
func (d *Directory) ExtendLineage(key string, previous *wire.Configuration) location.Lineage {
	if d.findRevival(key) == nil || !d.env.ClusterVersion.IsFinalized() {
		return location.GetLineage(previous)
	}
	current := location.GetLineage(d.findRevivedConfiguration(key))
	if len(current) == 0 {
		current = location.Lineage{location.LegacyRevivalID}
	}
	return current.Union(location.GetLineage(previous))
}

// getMinDocumentGeneration exceeds the generations that the home shard which covers key may have forgotten. No replica's
// fate depends on that. It keeps a document's epochs from falling, and makes routers prefer the new history to a stale hint.
func (d *Directory) getMinDocumentGeneration(key string) uint64 {
	if d.findRevival(key) == nil {
		return 0
	}
	revived := d.findRevivedConfiguration(key)
	if len(revived.GetLineage()) > 0 {
		return revived.MinDocumentGeneration
	}
	// Earlier releases counted a home shard's revivals in its generation.
	return max(revived.GetGeneration()*generationsPerRevival, firstReleaseGeneration)
}

// GetMinGeneration returns the lowest generation for a new history of key. That of a home shard is the time in seconds, so
// that a revival also supersedes one of which no mounted disk knows. With a wrong clock, the other one may prevail.
func (d *Directory) GetMinGeneration(key string) uint64 {
	if !location.IsShardKey(key) {
		return d.getMinDocumentGeneration(key)
	}
	return uint64(min(max(0, d.env.Clock.WallTime().Sub(time.Unix(0, 0))/time.Second), maxClockGeneration))
}

// GetNextGeneration returns the generation for a revival, restore or deletion of the group without a quorum whose last record is newest.
func (d *Directory) GetNextGeneration(key string, newest *wire.Record) uint64 {
	return max(newest.Configuration.Generation+1, d.GetMinGeneration(key))
}

// SetRevivalLineage completes request, which revives the group of key whose last configuration is newest.
func (d *Directory) SetRevivalLineage(key string, newest *wire.Configuration, request *wire.Revive) {
	lineage := d.ExtendLineage(key, newest)
	if location.IsShardKey(key) {
		lineage = lineage.Union(location.Lineage{d.env.NewID()})
		request.MinDocumentGeneration = max(d.getMinDocumentGeneration(key), newest.MinDocumentGeneration) + generationsPerRevival
	}
	request.Lineage = lineage
}

// newFirstRecord returns the record of a new document.
func (d *Directory) newFirstRecord(key string, members []*wire.Member) *wire.Record {
	if !d.HasRevivedHomeShard(key) {
		return location.NewRecord(d.env.NewID(), members)
	}
	record := location.NewReplacement(d.env.NewID(), members, nil, d.GetMinGeneration(key))
	record.Configuration.Lineage = d.ExtendLineage(key, nil)
	return record
}

// CheckIssuer refuses a new group or tombstone whose issuer had not learned of the last revival of its home shard. group may be nil.
func (d *Directory) CheckIssuer(group *wire.KeyedRecord) *wire.Error {
	issued := group.GetRecord().GetConfiguration()
	if group == nil || issued.Generation >= d.GetMinGeneration(group.Key) && location.GetLineage(issued).Includes(d.ExtendLineage(group.Key, nil)) {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document's home shard was revived during its creation")
}

// GetRevivedHistoryID returns Shard.HistoryID of the home shard with shardKey since its last revival, or 0 if it has had none.
func (d *Directory) GetRevivedHistoryID(shardKey string) uint64 {
	if configuration := d.findRevivedConfiguration(shardKey); configuration != nil {
		return location.GetHistoryID(configuration)
	}
	return 0
}
