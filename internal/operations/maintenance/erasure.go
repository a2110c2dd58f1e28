package maintenance

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
)

func (e *Executor) deleteLostDocument(loss directory.Loss, done func(*wire.Record, *wire.Error)) {
	e.Directory.DeleteLostDocument(loss, func(registered *wire.Record, failure *wire.Error) {
		if registered.GetConfiguration().GetDeleted() {
			e.eraseAtAllNodes(loss.Key, registered)
		}
		done(registered, failure)
	})
}

// HandleOwnerChange erases what remains of the lost generations of a restored document, once its home
// shard has its deletion.
func (e *Executor) HandleOwnerChange(replica *replication.Replica) {
	if own := replica.Configuration(); own.Deleted && own.CreatedByRestore && own.Generation > 0 && replica.IsPublished() {
		e.eraseAtAllNodes(replica.Key(), replica.Record())
	}
}

// concludeDeletion is for a deleted document that has a survivor but no quorum. If shouldErase is set, it takes the
// owner's remaining steps. It starts no generation, so it cannot exclude a replica whose revival has superseded the deletion.
func (i *inspection) concludeDeletion(answers []*answer, diagnosis *wire.Diagnosis, shouldErase bool, done func(*wire.Diagnosis)) {
	tombstone := location.Newest(i.newest, i.Router.FindTombstone(i.key))
	isDeletionOfGroup := func(record *wire.Record) bool {
		return record.GetConfiguration().GetDeleted() && record.Configuration.GroupId == i.newest.Configuration.GroupId
	}
	isErased := func(a *answer) bool { return a.report.GetStatus() == wire.ReplicaStatus_REPLICA_STATUS_REMOVED }
	switch {
	case !isDeletionOfGroup(tombstone):
		done(newUndecided("node %q has a deletion that does not apply to the replica on node %q: repeat the command at that node",
			i.Env.Self.Name, diagnosis.Survivor))
	case shouldErase:
		i.Directory.PublishTombstone(i.key, tombstone, func(registered *wire.Record, failure *wire.Error) {
			switch {
			case failure != nil:
				done(newUndecided("its home shard did not confirm its deletion: %s", failure.Message))
			case !isDeletionOfGroup(registered):
				done(newUndecided("its deletion has been superseded: repeat the command"))
			default:
				for _, holder := range answers {
					if holder.isPresent() {
						i.Engine.EraseAtNode(i.key, registered, holder.member.Node)
					}
				}
				done(&wire.Diagnosis{})
			}
		})
	case slices.ContainsFunc(answers, isErased):
		// Every deletion passes through this state while its owner erases the replicas.
		done(&wire.Diagnosis{})
	default:
		diagnosis.Reason = "it is deleted"
		done(diagnosis)
	}
}

// eraseAtAllNodes is for a document whose list of former holders was lost with its replicas.
func (e *Executor) eraseAtAllNodes(key string, tombstone *wire.Record) {
	e.Overlay.CrawlSites(func(reached, unreachable []*overlay.Site) {
		for _, site := range append(reached, unreachable...) {
			for _, node := range site.Nodes() {
				e.Engine.EraseAtNode(key, tombstone, node.Node)
			}
		}
	})
}
