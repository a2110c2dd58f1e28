package directory

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// publicationDelay merges the last steps of a move, and the documents of one failover.
	publicationDelay      = 100 * time.Millisecond
	publicationRetryDelay = time.Second
	maxUpdateCount        = 256
	// maxDeferredHintCount is the queue length at which a renewal of hints is dropped.
	maxDeferredHintCount = 256
	// settledConfigurationAge is ample time for the previous owner to have published a configuration.
	settledConfigurationAge = 5 * time.Second
)

// publication holds the owned documents whose records one home shard has yet to commit.
type publication struct {
	shardKey string
	replicas []*replication.Replica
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
	case replica.ConfigurationAge() >= settledConfigurationAge:
		d.DeferPublication(replica)
	default:
		d.queuePublication(replica)
	}
}

// DeferPublication publishes a record whose configuration is not new, when the node has CPU to spare.
// Until then the previous record still leads to this replica. If only the epoch is new, it renews the hints.
func (d *Directory) DeferPublication(replica *replication.Replica) {
	if d.isDeferred[replica] || replica.IsPublished() && len(d.isDeferred) >= maxDeferredHintCount {
		return
	}
	d.isDeferred[replica] = true
	d.deferredPublications.Add(func() {
		delete(d.isDeferred, replica)
		switch {
		case !replica.IsOwner():
		case replica.IsPublished():
			d.router.PushRecord(replica.Key(), replica.Record())
		default:
			d.queuePublication(replica)
		}
	})
}

func (d *Directory) queuePublication(replica *replication.Replica) {
	if configuration := replica.Configuration(); d.isQueued[replica] || location.IsMoving(configuration) && !configuration.Deleted {
		return
	}
	shardKey := location.HomeShardKey(replica.Key())
	queue := d.publications[shardKey]
	if queue == nil {
		queue = &publication{shardKey: shardKey}
		d.publications[shardKey] = queue
		d.env.Clock.AfterFunc(publicationDelay, func() { d.publishRecords(queue) })
	}
	d.isQueued[replica] = true
	queue.replicas = append(queue.replicas, replica)
}

func (d *Directory) publishRecords(queue *publication) {
	if len(queue.replicas) == 0 {
		delete(d.publications, queue.shardKey)
		return
	}
	count := min(len(queue.replicas), maxUpdateCount)
	replicas := queue.replicas[:count]
	queue.replicas = queue.replicas[count:]
	command := &wire.ShardCommand{}
	for _, replica := range replicas {
		command.Updates = append(command.Updates, &wire.KeyedRecord{Key: replica.Key(), Record: replica.Record()})
		d.router.PushRecord(replica.Key(), replica.Record())
	}
	d.writeHomeShard(queue.shardKey, command, func(_ *wire.Record, failure *wire.Error) {
		delay := publicationDelay
		for index, replica := range replicas {
			delete(d.isQueued, replica)
			if failure == nil {
				replica.MarkPublished(command.Updates[index].Record)
			} else {
				delay = publicationRetryDelay
			}
			if replica.IsOwner() && !replica.IsPublished() {
				d.queuePublication(replica)
			}
		}
		d.env.Clock.AfterFunc(delay, func() { d.publishRecords(queue) })
	})
}
