package fabric

import (
	"math"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
)

// restorePart writes a part into a history that no client has seen. For an empty document that a client
// has created, it first starts the next generation, and has the router repeat the request.
func (w wiring) restorePart(replica *replication.Replica, split *document.Split, request *wire.Restore, reply func(*wire.Response)) {
	switch configuration := replica.Configuration(); {
	case request.IsQuery:
		split.ConfirmRestoreStatus(reply)
	case (request.Source != nil || request.ReplacedRunId != nil) && !w.env.ClusterVersion.IsAtLeast(version.Cluster6):
		reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %q has not learned of cluster version 6 yet", w.env.Self.Name))
	case split.NeedsNextGeneration():
		w.startRestoredHistory(replica, split, reply)
	case !split.IsFirstPart(request), request.IsUnfinishedCopy() && request.Part == nil:
		// A copy's reservation precedes the next generation, so that a client can discard the copy at every step.
		split.Restore(request, reply)
	case !configuration.CreatedByRestore:
		w.startRestoredHistory(replica, split, reply)
	case configuration.Generation > 0 && !replica.IsPublished():
		// A revival that does not know of this generation would give its history_id to other content.
		reply(replication.NewRedirect())
	default:
		split.Restore(request, reply)
	}
}

func (w wiring) startRestoredHistory(replica *replication.Replica, split *document.Split, reply func(*wire.Response)) {
	if !w.migrator.CanMove(replica) {
		w.migrator.AwaitMoveEnd(replica, func() { reply(replication.NewRedirect()) })
		return
	}
	if failure := w.directory.CheckOwnReport(replica.Key()); failure != nil {
		reply(&wire.Response{Error: failure})
		return
	}
	split.ReserveForRestore()
	replica.ProposeConfiguration(func(next *wire.Configuration) {
		next.Generation++
		next.Lineage = w.directory.ExtendLineage(replica.Key(), next)
		next.CreatedByRestore = true
	}, func(bool) {
		w.sessions.ReleaseSites(replica.Key())
		reply(replication.NewRedirect())
	})
}

// isRestoring loads a replica only if its checkpoint lacks the last part, because every document of a cluster may come from a restore.
func (f *Fabric) isRestoring(key string, state *wire.ReplicaState) bool {
	if f.engine.Find(key) == nil && f.engine.InspectValues(state, func(values replication.Values) bool { return document.HasStoredLastPart(values) }) {
		return false
	}
	replica := f.engine.Load(key)
	if replica == nil || !replica.StateMachine().(*document.Split).IsRestoring() {
		return false
	}
	// A crash can lose the commit index of the last part. The next owner applies that part, or discards it.
	hasLastPart := false
	replica.ScanUnappliedCommands(math.MaxInt, func(entry *wire.Entry) { hasLastPart = hasLastPart || document.IsLastPartEntry(entry) })
	if hasLastPart {
		replica.AwaitOwnerForSweep(func() {})
	}
	return !hasLastPart
}
