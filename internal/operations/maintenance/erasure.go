package maintenance

import (
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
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
