package fabric

import (
	"errors"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/cache"
)

// NewStateMachine implements replication.Handler.
func (w wiring) NewStateMachine(replica *replication.Replica) replication.StateMachine {
	if location.IsShardKey(replica.Key()) {
		return directory.NewShard(replica)
	}
	return document.New(replica, replica.Values(), w.env, func(page *wire.Page) { w.sessions.Publish(replica.Key(), page) })
}

// ReadReplica implements session.Handler. What a replica has applied is committed, whatever its role.
func (w wiring) ReadReplica(key string, start cache.Position, endSeq uint64) (page *wire.Page, fragment *wire.Fragment) {
	replica := w.engine.Find(key)
	if replica == nil || !replica.IsInService() || replica.IsRecovering() {
		return nil, nil
	}
	if historyID, _ := replica.History(); historyID != start.HistoryID {
		return nil, nil
	}
	replica.TryRead(func() {
		split, _ := replica.StateMachine().(*document.Split)
		if start.SnapshotIndex != 0 {
			page, fragment = split.Content().ReadSnapshot(start.SnapshotIndex, start.Offset)
		} else {
			page, fragment = split.Content().ReadEdits(start.Seq, endSeq, start.Offset)
		}
	})
	return page, fragment
}

// HandleElected implements replication.Handler.
func (w wiring) HandleElected(key string, state *wire.ReplicaState) {
	if observe := w.config.Observer.OnElected; observe != nil {
		observe(key, state.Record.Configuration.GroupId, state.ReplicaId, state.Term)
	}
}

// HandleApply implements replication.Handler.
func (w wiring) HandleApply(key string, state *wire.ReplicaState, entry *wire.Entry) {
	if entry.IsConfiguration {
		w.recovery.HandleConfigurationEnd(key, state.Record.Configuration)
	}
	if observe := w.config.Observer.OnApplied; observe != nil {
		observe(key, state.Record.Configuration, state.ReplicaId, entry)
	}
}

// HandleOwnershipStart implements replication.Handler.
func (w wiring) HandleOwnershipStart(replica *replication.Replica, previous *wire.Record) {
	cause, previousSite := findOwnershipCause(replica, previous), location.Owner(previous).Site
	if cause == CauseFailover {
		w.failoverCount++
	}
	if observe := w.config.Observer.OnOwnership; observe != nil {
		observe(replica.Key(), replica.Record(), cause, previousSite)
	}
	if location.IsShardKey(replica.Key()) {
		// Its voters are far apart, so an election would add much to each creation.
		replica.Pin()
		w.repairer.HandleShardOwnershipStart(replica)
		// Earlier releases did not announce a revival.
		w.directory.AnnounceRevival(replica)
		w.summaries.HandleOwnershipStart(replica)
		w.archive.Tombstones.HandleOwnershipStart(replica)
	} else {
		w.startDocumentOwnership(replica, cause, previousSite)
	}
}

func findOwnershipCause(replica *replication.Replica, previous *wire.Record) string {
	switch {
	case previous.Epoch == location.GetFirstEpoch(previous.Configuration):
		return CauseCreated
	case previous.OwnerId == replica.ID():
		return CauseReopened
	case replica.Configuration().TargetOwnerId == replica.ID():
		return CauseMove
	default:
		return CauseFailover
	}
}

func (w wiring) startDocumentOwnership(replica *replication.Replica, cause, previousSite string) {
	if replica.IsPublished() {
		w.directory.DeferPublication(replica)
	}
	if previousSite != w.env.Self.Site && cause != CauseCreated {
		w.operations.RecordOwnerChange(location.DocumentID(replica.Key()), previousSite, cause == CauseFailover)
		if cause == CauseMove {
			w.moveCount++
		}
	}
	w.duties.HandleOwnershipStart(replica)
	w.placer.HandleOwnershipStart(replica, previousSite, cause == CauseMove, cause == CauseFailover)
}

// HandleOwnershipStop implements replication.Handler.
func (w wiring) HandleOwnershipStop(replica *replication.Replica) {
	w.migrator.HandleOwnershipStop(replica)
	if location.IsShardKey(replica.Key()) {
		w.repairer.HandleShardOwnershipStop(replica)
		w.archive.Tombstones.HandleOwnershipStop(replica)
		replica.Unpin()
		return
	}
	w.sessions.ReleaseSites(replica.Key())
	w.placer.HandleOwnershipStop(replica)
	w.duties.HandleOwnershipStop(replica)
}

// HandleOwnerChange implements replication.Handler.
func (w wiring) HandleOwnerChange(replica *replication.Replica) {
	if !location.IsShardKey(replica.Key()) {
		w.maintenance.HandleOwnerChange(replica)
		w.duties.HandleOwnerChange(replica)
		w.directory.HandleOwnerChange(replica)
	} else if !replica.IsPublished() && !location.IsMoving(replica.Configuration()) {
		w.router.PushRecord(replica.Key(), replica.Record())
		replica.MarkPublished(replica.Record())
	}
	if replica.Configuration().Deleted {
		w.sessions.ReleaseSites(replica.Key())
	}
	w.migrator.HandleOwnerChange(replica)
	w.repairer.HandleOwnerChange(replica)
}

// HandleLeaderChange implements replication.Handler. The first commit may need a member that only
// a state transfer can bring up to date.
func (w wiring) HandleLeaderChange(replica *replication.Replica) { w.migrator.UpdateTransfers(replica) }

// HandleRecord implements replication.Handler.
func (w wiring) HandleRecord(key string, record *wire.Record) {
	w.router.HandleLocalRecord(key, record)
	w.repairer.HandleRecord(key)
}

// HandleRecoveryDemand implements replication.Handler.
func (w wiring) HandleRecoveryDemand(key string) { w.recovery.Prioritize(key) }

// HandleUnknownSender implements replication.Handler.
func (w wiring) HandleUnknownSender(key string, sender *link.Peer, senderID uint64) {
	w.recovery.HandleSender(key, sender, senderID)
}

// HandleUnrepairedLoss implements replication.Handler.
func (w wiring) HandleUnrepairedLoss(key string, peer *link.Peer, replicaID uint64) {
	w.recovery.HandleUnrepairedLoss(key, peer, replicaID)
}

// HandleMissingVoter implements recovery.Handler.
func (w wiring) HandleMissingVoter(isFirst bool) { w.repairer.HandleMissingVoter(isFirst) }

// HandleMemberBehind implements replication.Handler.
func (w wiring) HandleMemberBehind(key string, peer *link.Peer) {
	w.recovery.HandleMemberBehind(key, peer)
}

// HandleQuarantinedMember implements replication.Handler.
func (w wiring) HandleQuarantinedMember(key string, peer *link.Peer, replicaID uint64) {
	w.recovery.HandleQuarantinedMember(key, peer, replicaID)
}

// HandleUnrecovered implements replication.Handler.
func (w wiring) HandleUnrecovered() { w.recovery.RequestPass() }

// HandleUnload implements replication.Handler.
func (w wiring) HandleUnload(key string, state *wire.ReplicaState) {
	w.recovery.HandleUnload(key, state)
	w.repairer.HandleUnload(key, state)
}

// DescribeUpgradeDelay implements recovery.Handler.
func (w wiring) DescribeUpgradeDelay(key string) string { return w.upgrade.DescribeDelay(key) }

// IsRemoved implements migration.Handler.
func (w wiring) IsRemoved(node *wire.Node) bool { return w.membership.IsLost(node) }

// InformFormerVoters implements migration.Handler.
func (w wiring) InformFormerVoters(key string, configuration *wire.Configuration, done func()) {
	w.recovery.InformFormerVoters(key, configuration, done)
}

// IsRegistrationStalled implements migration.Handler.
func (w wiring) IsRegistrationStalled(key string) bool { return w.directory.IsRegistrationStalled(key) }

// CountUnpublished implements migration.Handler.
func (w wiring) CountUnpublished() int { return w.directory.CountUnpublished() }

// PublishRecords implements migration.Handler.
func (w wiring) PublishRecords(updates []*wire.KeyedRecord, done func(isCommitted bool)) {
	w.directory.PublishRecords(updates, done)
}

// CountWork implements offload.Node.
func (w wiring) CountWork() int { return w.sessions.SessionCount() + int(w.moveCount) }

// HasMoveBacklog implements offload.Node.
func (w wiring) HasMoveBacklog() bool { return w.migrator.HasMoveBacklog() }

// IsSpilling implements migration.Handler.
func (w wiring) IsSpilling(key string) bool {
	return w.overlay.LocalSite().IsSpilling(location.Position(key))
}

// IsDrainingOrFull implements migration.Handler.
func (w wiring) IsDrainingOrFull() bool {
	return w.overlay.LocalNode().Draining || w.hasMaxReplicas() || w.isDiskLow
}

// GetCopyBytes implements migration.Handler.
func (w wiring) GetCopyBytes(key string) (sizeBytes uint64) {
	w.engine.InspectCopy(key, func(values replication.Values) { sizeBytes = document.GetStoredContentBytes(values) })
	return sizeBytes
}

// CheckCapacity implements migration.Handler.
func (w wiring) CheckCapacity() error {
	switch {
	case w.isFull():
		return errors.New("it is full")
	case w.overlay.LocalNode().Draining || w.engine.IsStopping():
		return errors.New("it is draining or stopping")
	default:
		return nil
	}
}

// ChooseFollowers implements migration.Handler.
func (w wiring) ChooseFollowers(group location.Group, count int, holders []*wire.Node) []*wire.Node {
	return w.placer.ChooseFollowers(group, count, holders)
}

// NewContentOmitter implements migration.Handler.
func (w wiring) NewContentOmitter(replica *replication.Replica, peer *link.Peer) (omit func(*wire.KeyValue), lastOmittedSeq uint64) {
	split, isDocument := replica.StateMachine().(*document.Split)
	if after, hasRead := w.sessions.Cache().FindRecentRead(replica.Key(), peer); isDocument && hasRead {
		return split.Content().NewContentOmitter(after), split.Seq()
	}
	return nil, 0
}

// NewContentRestorer implements migration.Handler.
func (w wiring) NewContentRestorer(key string) func(*wire.Chunk, func(*wire.Chunk, error)) {
	restorer := &document.ContentRestorer{LoadPage: func(historyID, snapshotIndex, seq, endSeq uint64, done func(*wire.Page, *wire.Error)) {
		w.sessions.Cache().LoadContent(key, cache.Position{HistoryID: historyID, SnapshotIndex: snapshotIndex, Seq: seq}, endSeq, done)
	}}
	return restorer.RestoreChunk
}
