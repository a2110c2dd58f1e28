package directory

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// publicationDelay merges the last steps of a move, and the documents of one failover.
	publicationDelay      = 100 * time.Millisecond
	publicationRetryDelay = time.Second
	// The registration of a move in the background waits for the others of its batch. The record of the election
	// before it waits for that registration, which replaces it.
	backgroundRegistrationDelay = 15 * time.Millisecond
	backgroundElectionDelay     = 500 * time.Millisecond
	maxUpdateCount              = 256
	// registrationStallTimeout exceeds a lookup of the home shard and a commit in it.
	registrationStallTimeout = 2 * time.Second
	// maxDeferredHintCount is the queue length at which a renewal of hints is dropped.
	maxDeferredHintCount = 256
	// settledConfigurationAge is ample time for the previous owner to have published a configuration.
	settledConfigurationAge = 5 * time.Second
)

// publication holds the owned documents whose records one home shard has yet to commit.
type publication struct {
	shardKey string
	replicas []*replication.Replica
	timer    *host.Timer
	// inFlightCount exceeds 1 only for registrations, which do not wait for an earlier command.
	inFlightCount int
	// progressAt is the time of the last commit, or of the queue's creation.
	progressAt time.Duration
	// retryAt is the end of the pause after the last failure.
	retryAt time.Duration
}

// needsRegistration reports whether a move waits for the publication of the replica's record (I9).
func needsRegistration(replica *replication.Replica) bool {
	return location.AwaitsJointConfiguration(replica.Configuration())
}

// IsRegistrationStalled reports whether the home shard of a document has left this node's records
// uncommitted for registrationStallTimeout.
func (d *Directory) IsRegistrationStalled(key string) bool {
	queue := d.publications[location.HomeShardKey(key)]
	return !location.IsShardKey(key) && queue != nil && d.env.Clock.Now()-queue.progressAt >= registrationStallTimeout
}

// CountUnpublished returns the number of owned documents whose records wait for their home shards.
func (d *Directory) CountUnpublished() int { return len(d.isQueued) }

// PublishRecords sends updates, whose records are committed and have one home shard, to that shard.
func (d *Directory) PublishRecords(updates []*wire.KeyedRecord, done func(isCommitted bool)) {
	d.writeHomeShard(updates[0].Key, &wire.ShardCommand{Updates: updates}, func(_ *wire.Record, failure *wire.Error) { done(failure == nil) })
}

// HandleOwnerChange publishes the record of an owned document if the home shard lacks it, and erases
// a deleted document once the home shard has that. The duty follows from the replica's stored state,
// so it survives restarts and passes to the next owner.
func (d *Directory) HandleOwnerChange(replica *replication.Replica) {
	switch {
	case replica.IsPublished():
		if replica.Configuration().Deleted {
			replica.Erase()
		}
	case replica.ConfigurationAge() >= settledConfigurationAge && !needsRegistration(replica):
		d.DeferPublication(replica)
	default:
		d.queuePublication(replica)
	}
}

// PublishTombstone publishes the committed deletion of a group that has no owner. done receives the record
// that is registered afterwards, which is another one if tombstone has been superseded.
func (d *Directory) PublishTombstone(key string, tombstone *wire.Record, done func(*wire.Record, *wire.Error)) {
	d.writeHomeShard(key, &wire.ShardCommand{Updates: []*wire.KeyedRecord{{Key: key, Record: tombstone}}}, func(_ *wire.Record, failure *wire.Error) {
		if failure != nil {
			done(nil, failure)
		} else {
			d.ReadHomeShard(key, done)
		}
	})
}

// AwaitTombstone calls done when the home shard has the deletion that replica has applied, so that no later listing has
// the document. A deletion does not depend on its home shard, so the wait ends after registrationStallTimeout.
func (d *Directory) AwaitTombstone(replica *replication.Replica, done func()) {
	timer := d.env.Clock.AfterFunc(registrationStallTimeout, done)
	command := &wire.ShardCommand{Updates: []*wire.KeyedRecord{{Key: replica.Key(), Record: replica.Record()}}}
	d.writeHomeShard(replica.Key(), command, func(*wire.Record, *wire.Error) {
		if timer.IsPending() {
			timer.Reset(0)
		}
	})
}

// DeferPublication publishes a record whose configuration is not new, when the node has CPU to spare.
// Until then the previous record still leads to this replica. If only the epoch is new, it renews the hints.
func (d *Directory) DeferPublication(replica *replication.Replica) {
	key := replica.Key()
	if d.isDeferred[key] || replica.IsPublished() && (replica.IsBackground() || len(d.isDeferred) >= maxDeferredHintCount) {
		return
	}
	d.isDeferred[key] = true
	d.env.Admission.Defer(admission.Move, time.Millisecond, func() {
		delete(d.isDeferred, key)
		switch replica := d.engine.Find(key); {
		case replica == nil || !replica.IsOwner():
		case replica.IsPublished():
			d.router.PushRecord(replica.Key(), replica.Record())
		default:
			d.queuePublication(replica)
		}
	})
}

// queuePublication skips the steps of a move that follow its registration.
func (d *Directory) queuePublication(replica *replication.Replica) {
	if configuration := replica.Configuration(); location.IsMoving(configuration) && !configuration.Deleted && !needsRegistration(replica) {
		return
	}
	shardKey := location.HomeShardKey(replica.Key())
	queue := d.publications[shardKey]
	if queue == nil {
		queue = &publication{shardKey: shardKey, progressAt: d.env.Clock.Now()}
		queue.timer = d.env.Clock.NewTimer(func() { d.publishRecords(queue) })
		d.publications[shardKey] = queue
	}
	if !d.isQueued[replica] {
		d.isQueued[replica] = true
		queue.replicas = append(queue.replicas, replica)
	}
	if needsRegistration(replica) && len(queue.replicas) > 0 || queue.inFlightCount == 0 {
		queue.timer.RunWithin(max(getPublicationDelay(replica), queue.retryAt-d.env.Clock.Now()))
	}
}

func getPublicationDelay(replica *replication.Replica) time.Duration {
	switch {
	case needsRegistration(replica) && replica.IsBackground():
		return backgroundRegistrationDelay
	case needsRegistration(replica):
		return 0
	case replica.IsBackground() && replica.Configuration().Term < replica.Term():
		return backgroundElectionDelay
	default:
		return publicationDelay
	}
}

func (d *Directory) publishRecords(queue *publication) {
	if len(queue.replicas) == 0 {
		if queue.inFlightCount == 0 {
			delete(d.publications, queue.shardKey)
		}
		return
	}
	count := min(len(queue.replicas), maxUpdateCount)
	replicas := queue.replicas[:count]
	queue.replicas = queue.replicas[count:]
	queue.inFlightCount++
	command := &wire.ShardCommand{}
	for _, replica := range replicas {
		command.Updates = append(command.Updates, &wire.KeyedRecord{Key: replica.Key(), Record: replica.Record()})
		// The hints of repaired closed documents would only evict useful ones. The next open renews them.
		if !needsRegistration(replica) && !replica.IsBackground() {
			d.router.PushRecord(replica.Key(), replica.Record())
		}
	}
	d.writeHomeShard(queue.shardKey, command, func(_ *wire.Record, failure *wire.Error) {
		queue.inFlightCount--
		if now := d.env.Clock.Now(); failure == nil {
			queue.progressAt = now
			queue.timer.RunWithin(publicationDelay)
		} else {
			queue.retryAt = now + publicationRetryDelay
			queue.timer.RunWithin(publicationRetryDelay)
		}
		for index, replica := range replicas {
			delete(d.isQueued, replica)
			if failure == nil {
				replica.MarkPublished(command.Updates[index].Record)
			}
			if replica.IsOwner() && !replica.IsPublished() {
				d.queuePublication(replica)
			}
		}
	})
}
