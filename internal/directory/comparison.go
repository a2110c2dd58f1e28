package directory

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// comparisonQueue holds the keys of one home shard whose local state the node has yet to compare with their registration.
// It exists while a batch is scheduled or in flight.
type comparisonQueue struct {
	items    []comparisonItem
	isQueued map[string]bool
}

// comparisonItem has either a key, or a callback that follows the comparison of all earlier keys.
type comparisonItem struct {
	key  string
	done func()
}

// RequestComparison soon reads the registered record of the document with key, and applies it to the node's replicas and
// forwarding pointer. It retries until the home shard answers.
func (d *Directory) RequestComparison(key string) {
	if queue := d.getComparisonQueue(location.HomeShardKey(key)); !queue.isQueued[key] {
		queue.isQueued[key], queue.items = true, append(queue.items, comparisonItem{key: key})
	}
}

// awaitComparisons calls done when the comparisons that have been requested so far for a home shard have finished.
func (d *Directory) awaitComparisons(shardKey string, done func()) {
	queue := d.getComparisonQueue(shardKey)
	queue.items = append(queue.items, comparisonItem{done: done})
}

func (d *Directory) getComparisonQueue(shardKey string) *comparisonQueue {
	if d.comparisons[shardKey] == nil {
		d.comparisons[shardKey] = &comparisonQueue{isQueued: map[string]bool{}}
		d.env.Clock.AfterFunc(0, func() { d.compareNextBatch(shardKey) })
	}
	return d.comparisons[shardKey]
}

func (d *Directory) compareNextBatch(shardKey string) {
	queue := d.comparisons[shardKey]
	for len(queue.items) > 0 && queue.items[0].done != nil {
		done := queue.items[0].done
		queue.items = queue.items[1:]
		done()
	}
	var keys []string
	for len(queue.items) > 0 && queue.items[0].done == nil && len(keys) < maxUpdateCount {
		delete(queue.isQueued, queue.items[0].key)
		keys, queue.items = append(keys, queue.items[0].key), queue.items[1:]
	}
	if len(keys) == 0 {
		delete(d.comparisons, shardKey)
		return
	}
	var attempt func()
	attempt = func() {
		d.compareKeys(keys, func(_ []*wire.KeyedRecord, failure *wire.Error) {
			if failure != nil {
				d.env.Clock.AfterFunc(storedRetryDelay, attempt)
			} else {
				d.env.Clock.AfterFunc(0, func() { d.compareNextBatch(shardKey) })
			}
		})
	}
	attempt()
}

// compareKeys reads the registered records of keys, which have one home shard, claims those that a revival has lost, and
// applies the outcome. It reads first, because only the reply may tell a disk that it is void.
func (d *Directory) compareKeys(keys []string, done func([]*wire.KeyedRecord, *wire.Error)) {
	d.readRegistrations(keys, func(known []*wire.Configuration, results []*wire.KeyedRecord, failure *wire.Error) {
		command := &wire.ShardCommand{}
		for index, result := range results {
			if claim := d.findClaim(keys[index], result); claim != nil {
				command.Updates = append(command.Updates, &wire.KeyedRecord{Key: keys[index], Record: claim})
			}
		}
		apply := func(known []*wire.Configuration, results []*wire.KeyedRecord, failure *wire.Error) {
			for index, result := range results {
				d.applyRegistration(keys[index], known[index], result)
			}
			done(results, failure)
		}
		if len(command.Updates) == 0 {
			apply(known, results, failure)
			return
		}
		d.writeHomeShard(keys[0], command, func(_ *wire.Record, failure *wire.Error) {
			if failure != nil {
				done(nil, failure)
			} else {
				d.readRegistrations(keys, apply)
			}
		})
	})
}

// readRegistrations passes done, for each of keys, the configuration that the node had before the read, and the registered record.
func (d *Directory) readRegistrations(keys []string, done func([]*wire.Configuration, []*wire.KeyedRecord, *wire.Error)) {
	known, items, revival := make([]*wire.Configuration, len(keys)), make([]*wire.KnownConfiguration, len(keys)), d.findRevival(keys[0])
	for index, key := range keys {
		// An item without a group gets any record.
		known[index], items[index] = d.engine.Catalog().FindRecord(key).GetConfiguration(), &wire.KnownConfiguration{Key: key}
	}
	d.readBatch(items, func(results []*wire.KeyedRecord, failure *wire.Error) {
		if failure == nil && d.findRevival(keys[0]) != revival {
			// The results may be from before the revival, or from before the claims that have completed it.
			d.readRegistrations(keys, done)
		} else {
			done(known, results, failure)
		}
	})
}

// findClaim returns the node's record of key if the home shard, which has returned result, should register it.
func (d *Directory) findClaim(key string, result *wire.KeyedRecord) *wire.Record {
	claim, registered := d.engine.Catalog().FindRecord(key), result.Record
	if claim == nil || !IsRevivalIncomplete(d.findRevival(key)) || d.IsVoid(key) {
		return nil
	}
	// A forwarding pointer may be all that remains of a deletion or a move, but does not prove that its group still exists.
	if d.engine.Catalog().FindState(key) == nil && !claim.Configuration.Deleted && !isSameGroup(claim, registered) {
		return nil
	}
	// Release 0.2.0 did not name the group that a restore replaced. It needed all voters of that group to be removed.
	if lost := registered.GetConfiguration(); lost != nil && claim.Configuration.CreatedByRestore && !isSameGroup(claim, registered) &&
		!lost.Deleted && !slices.ContainsFunc(lost.Members, func(member *wire.Member) bool { return !d.isRemoved(member.Node) }) {
		claim = claim.CloneVT()
		claim.Configuration.ReplacedGroupIds = append(claim.Configuration.ReplacedGroupIds, lost.GroupId)
	}
	if !location.AdmitsClaim(claim, registered, result.IsReregistered) {
		return nil
	}
	return claim
}

// applyRegistration takes the result of a read of the home shard, before which the node's record of key had known.
func (d *Directory) applyRegistration(key string, known *wire.Configuration, result *wire.KeyedRecord) {
	if result.Record == nil && IsRevivalIncomplete(d.findRevival(key)) && !d.IsVoid(key) {
		return // Another node may still claim the group to which a forwarding pointer leads.
	}
	source := location.SourceDecision
	// A home shard's owner of release 0.3.0 does not always say that it has regained a record.
	if result.IsReregistered || !d.env.ClusterVersion.IsFinalized() {
		source = location.SourceClaim
	}
	// The router must stop ignoring a group before the engine reinstates its replica.
	d.router.LearnRegistration(key, known, result.Record)
	d.engine.ApplyRegistration(key, known, result.Record, source)
}

// ReadHomeShardBatch reads the registered records of documents that have one home shard, linearizably, for their recovery.
// Unless it fails, done receives one result for each of items, as wire.ShardBatchRead describes.
//
// It fails with the result of checkCompletion while the shard's revival is incomplete, because a later history of the
// ID may serve on nodes that have not claimed it yet (I6).
func (d *Directory) ReadHomeShardBatch(
	items []*wire.KnownConfiguration, checkCompletion func() *wire.Error, done func([]*wire.KeyedRecord, *wire.Error),
) {
	key := items[0].Key
	if !d.HasRevivedHomeShard(key) {
		d.readBatch(items, func(results []*wire.KeyedRecord, failure *wire.Error) {
			if failure == nil && d.HasRevivedHomeShard(key) {
				d.ReadHomeShardBatch(items, checkCompletion, done) // An old disk learns of the revival only with the reply.
				return
			}
			for index, result := range results {
				if item := items[index]; result.Record != nil && result.Record.Configuration.GroupId != item.GroupId {
					d.applyRegistration(item.Key, &wire.Configuration{GroupId: item.GroupId, Generation: item.Generation}, result)
				}
			}
			done(results, failure)
		})
		return
	}
	var keys []string
	for _, item := range items {
		keys = append(keys, item.Key)
	}
	refusal := checkCompletion()
	d.compareKeys(keys, func(results []*wire.KeyedRecord, failure *wire.Error) {
		done(results, cmp.Or(failure, refusal, checkCompletion(), d.CheckOwnReport(key)))
	})
}
