package fabric

import (
	"errors"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/directory/listing"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/routing"
)

// ServeGatewayRequest implements routing.Handler.
func (w wiring) ServeGatewayRequest(gateway *link.Peer, key string, request *wire.Request, reply func(*wire.Response)) {
	w.sessions.HandleGatewayRequest(gateway, key, request, reply)
}

// ServeContent implements routing.Handler.
func (w wiring) ServeContent(from *link.Peer, key string, request *wire.Request, reply func(*wire.Response)) bool {
	return w.sessions.Cache().ServeContent(from, key, request, reply)
}

// ServeRequest implements routing.Handler.
func (w wiring) ServeRequest(replica *replication.Replica, from *link.Peer, request *wire.Request, reply func(*wire.Response)) {
	if !replica.IsInService() || !replica.TryRead(func() { w.serveMachine(replica, from, request, reply) }) {
		reply(replication.NewRedirect())
	}
}

func (w wiring) serveMachine(replica *replication.Replica, from *link.Peer, request *wire.Request, reply func(*wire.Response)) {
	switch machine := replica.StateMachine().(type) {
	case *document.Split:
		if failure := w.revocations.CheckRequest(location.DocumentID(replica.Key()), request); failure != nil {
			reply(&wire.Response{Error: failure})
			return
		}
		machine.ReleaseParked()
		if machine.InterceptDuringCopy(request, reply) || machine.RefuseOtherHistory(request.HistoryId, reply) {
			return
		}
		if conflict := request.Residency.CheckDocument(replica.Configuration().Residency); conflict != nil {
			replica.ReplyWhenConfirmed(reply, func() *wire.Response { return &wire.Response{Error: conflict} })
			return
		}
		if failure := w.archive.Uploader.CheckChange(replica); failure != nil && (request.GetAppend() != nil || request.GetSnapshot() != nil) {
			reply(&wire.Response{Error: failure})
			return
		}
		if machine.NeedsFencing(request) {
			site := request.GetMove().GetSite()
			machine.ExecuteFenced(document.Attempt{
				Request: request, Reply: reply, IsFinalized: w.env.ClusterVersion.IsFinalized(),
				HasArrived: site == w.env.Self.Site && !w.migrator.HasOtherTarget(replica, site),
				Execute: func(request *wire.Request, reply func(*wire.Response)) {
					w.serveDocument(replica, machine, from, request, reply)
				},
			})
		} else {
			w.serveDocument(replica, machine, from, request, reply)
		}
	case *directory.Shard:
		w.serveShard(replica, machine, request, reply)
	}
}

func (w wiring) serveDocument(
	replica *replication.Replica, split *document.Split, from *link.Peer, request *wire.Request, reply func(*wire.Response),
) {
	switch operation := request.Operation.(type) {
	case *wire.Request_Append:
		split.Append(operation.Append, reply)
		if cost := split.TakeSearchCost(); cost > 0 {
			w.env.Admission.ChargeShare(admission.Tenant(request.Tenant), cost)
		}
		w.operations.RecordEdits(len(operation.Append.Edits))
		w.placer.HandleEdits(replica, routing.GetEntrySite(from, request), operation.Append)
		w.repairer.HandleEdits(replica)
	case *wire.Request_Read:
		if interest := operation.Read.Subscribe; interest != nil && request.ForwardCount == 0 {
			reply = w.sessions.SubscribeSite(replica, from, interest, reply)
		}
		w.sessions.Cache().ServeSite(from, replica.Key(), request, split.Confirm, w.sessions.ReportEditorAbsence(replica.Key(), reply))
	case *wire.Request_ReadRange:
		reply(w.sessions.ServeRange(replica.Key(), request))
	case *wire.Request_HistoryRead:
		w.archive.Reader.ServeOwner(replica, split, operation.HistoryRead, reply)
	case *wire.Request_Snapshot:
		split.WriteSnapshot(operation.Snapshot, reply)
	case *wire.Request_Restore:
		w.restorePart(replica, split, operation.Restore, reply)
	case *wire.Request_Create:
		replica.ReplyWhenConfirmed(reply, func() *wire.Response { return &wire.Response{Residency: replica.Configuration().Residency} })
	case *wire.Request_Locate, *wire.Request_Move:
		switch move := request.GetMove(); {
		case move != nil && move.Site != w.env.Self.Site:
			// A redirect during another move would make the router resend every pending request of the document.
			w.awaitOrReplaceMove(replica, split, request, func(hasCancelled bool) { w.moveDocument(replica, split, request, hasCancelled, reply) })
		case move != nil && w.migrator.HasOtherTarget(replica, move.Site):
			// The move in progress would undo a success (I11).
			w.awaitOrReplaceMove(replica, split, request, func(bool) { reply(replication.NewRedirect()) })
		default:
			found := &wire.Location{
				Reason: w.placer.DescribeReason(replica), SizeBytes: split.ContentBytes(),
				FenceCount: split.SnapshotFenceCount(), SnapshotIndex: split.SnapshotIndex(),
			}
			w.locateGroup(replica, found, reply)
		}
	case *wire.Request_Summarize:
		replica.ReplyWhenConfirmed(reply, func() *wire.Response {
			return &wire.Response{SummaryPage: &wire.SummaryPage{Summaries: []*wire.Summary{listing.Summarize(replica, split)}}}
		})
	case *wire.Request_Relocate:
		w.repairer.RelocateReplica(replica, operation.Relocate, reply)
	case *wire.Request_Delete:
		w.migrator.AwaitMoveEnd(replica, func() { w.preemptAndDelete(replica, split, request, reply) })
	default:
		reply(newUnknownOperation())
	}
}

func (w wiring) serveShard(replica *replication.Replica, shard *directory.Shard, request *wire.Request, reply func(*wire.Response)) {
	if failure := w.maintenance.CheckShardRequest(replica.Key(), shard, request); failure != nil {
		reply(&wire.Response{Error: failure})
		return
	}
	switch operation := request.Operation.(type) {
	case *wire.Request_ShardCommand:
		w.repairer.HandleShardCommand(replica.Key())
		shard.Write(w.directory.PrepareCommand(replica.Key(), operation.ShardCommand), reply)
	case *wire.Request_ShardList:
		shard.List(operation.ShardList.AfterKey, w.maintenance.IsListingIncomplete(replica.Key()), reply)
	case *wire.Request_PublishSummaries, *wire.Request_ListDocuments, *wire.Request_ReadChanges:
		w.summaries.ServeRequest(replica, shard, request, reply)
	case *wire.Request_ShardRead:
		shard.Read(operation.ShardRead.Key, reply)
	case *wire.Request_ShardBatchRead:
		shard.ReadBatch(operation.ShardBatchRead.Items, reply)
	case *wire.Request_Locate:
		w.locateGroup(replica, &wire.Location{SizeBytes: shard.SizeBytes()}, reply)
	default:
		reply(newUnknownOperation())
	}
}

func newUnknownOperation() *wire.Response {
	return wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the owner does not know the operation")
}

func (w wiring) locateGroup(replica *replication.Replica, found *wire.Location, reply func(*wire.Response)) {
	replica.ReplyWhenConfirmed(reply, func() *wire.Response {
		found.Record, found.Path = replica.Record(), []string{w.env.Self.Site}
		return &wire.Response{Location: found}
	})
}

// awaitOrReplaceMove waits for a move in progress, and abandons a slow one to another site than that of request.
func (w wiring) awaitOrReplaceMove(replica *replication.Replica, split *document.Split, request *wire.Request, done func(hasCancelled bool)) {
	w.migrator.AwaitMoveEnd(replica, func() {
		w.placer.CancelOtherMove(replica, request.GetMove().Site, func() bool { return split.IsFenced(request) }, done)
	})
}

// moveDocument redirects after a move, so that the new owner answers the repeated request.
func (w wiring) moveDocument(replica *replication.Replica, split *document.Split, request *wire.Request, hasCancelled bool, reply func(*wire.Response)) {
	site := request.GetMove().Site
	w.placer.MoveToSite(replica, site, func() bool { return split.IsFenced(request) }, func(err error) {
		if err != nil && hasCancelled {
			// A refusal, even after a redirect, would say that the request has changed nothing.
			reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the move to site %q interrupted another, and then failed: %v", site, err))
			return
		}
		if errors.Is(err, migration.ErrPreempted) {
			// After a redirect the router would restart the move, even if its client has left.
			reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document has not moved to site %q: %v", site, err))
			return
		}
		if err == nil || errors.Is(err, migration.ErrBusy) || errors.Is(err, migration.ErrAbandoned) || errors.Is(err, link.ErrReset) {
			reply(replication.NewRedirect())
			return
		}
		replica.ReplyWhenConfirmed(reply, func() *wire.Response {
			// A move that is in progress may be that of an earlier attempt.
			if !w.migrator.CanMove(replica) {
				return replication.NewRedirect()
			}
			return wire.NewFailure(wire.ErrorCode_ERROR_CODE_MOVE_REFUSED, "the document cannot move to site %q: %v", site, err)
		})
	})
}

// preemptAndDelete abandons a move in progress, unless the deletion would be refused afterwards.
func (w wiring) preemptAndDelete(replica *replication.Replica, split *document.Split, request *wire.Request, reply func(*wire.Response)) {
	if w.directory.CheckOwnReport(replica.Key()) != nil {
		w.deleteDocument(replica, split, request.RequestId, reply)
		return
	}
	w.migrator.PreemptMove(replica, func() {
		w.archive.Uploader.PrepareDeletion(replica, split, request.GetElapsed(), func(failure *wire.Error) {
			if failure != nil {
				reply(&wire.Response{Error: failure})
			} else {
				w.deleteDocument(replica, split, request.RequestId, reply)
			}
		})
	})
}

func (w wiring) deleteDocument(replica *replication.Replica, split *document.Split, requestID uint64, reply func(*wire.Response)) {
	if !w.migrator.CanMove(replica) {
		reply(replication.NewRedirect())
		return
	}
	if failure := w.directory.CheckOwnReport(replica.Key()); failure != nil {
		reply(&wire.Response{Error: failure})
		return
	}
	replica.ProposeConfiguration(func(next *wire.Configuration) {
		next.Deleted, next.RequestId, next.Deletion = true, requestID, split.DescribeDeletion()
		next.Lineage = w.directory.ExtendLineage(replica.Key(), next)
	}, func(isApplied bool) {
		if isApplied {
			w.directory.AwaitTombstone(replica, func() { reply(&wire.Response{}) })
		} else {
			reply(replication.NewRedirect())
		}
	})
}

// FindRegistered implements routing.Handler.
func (w wiring) FindRegistered(key string) *wire.Record { return w.directory.FindRegistered(key) }

// HasRevivedHomeShard implements routing.Handler and replication.Handler.
func (w wiring) HasRevivedHomeShard(key string) bool { return w.directory.HasRevivedHomeShard(key) }

// PublishTombstone implements routing.Handler.
func (w wiring) PublishTombstone(key string, tombstone *wire.Record, done func(*wire.Record, *wire.Error)) {
	w.directory.PublishTombstone(key, tombstone, done)
}

// ReadHomeShard implements routing.Handler and recovery.Handler.
func (w wiring) ReadHomeShard(key string, done func(*wire.Record, *wire.Error)) {
	w.directory.ReadHomeShard(key, func(registered *wire.Record, failure *wire.Error) {
		w.router.LearnRegistration(key, nil, registered)
		done(registered, failure)
	})
}

// RequestComparison implements replication.Registry.
func (w wiring) RequestComparison(key string) { w.directory.RequestComparison(key) }

// IsVoid implements replication.Registry and recovery.Handler.
func (w wiring) IsVoid(key string) bool { return w.directory.IsVoid(key) }

// ReadHomeShardBatch implements recovery.Handler.
func (w wiring) ReadHomeShardBatch(items []*wire.KnownConfiguration, done func([]*wire.KeyedRecord, *wire.Error)) {
	w.directory.ReadHomeShardBatch(items, func() *wire.Error { return w.maintenance.CheckRecovery(location.HomeShardKey(items[0].Key)) }, done)
}

// RegisterStop implements recovery.Handler.
func (w wiring) RegisterStop(shardKey string, stop *wire.CleanStop, done func(isRegistered bool, failure *wire.Error)) {
	w.directory.RegisterStop(shardKey, stop, done)
}

// DescribeDelay implements recovery.Handler.
func (w wiring) DescribeDelay(key string) *wire.Error { return w.router.DescribeDelay(key) }

// DescribeBlockedRecovery implements routing.Handler.
func (w wiring) DescribeBlockedRecovery(key string) *wire.Error {
	return w.recovery.DescribeBlockedGroup(key)
}

// CreateDocument implements routing.Handler.
func (w wiring) CreateDocument(creation routing.Creation, done func(*wire.Record, *wire.Error)) {
	if failure := w.sessions.CheckResidencyVersion(creation.Creator); failure != nil {
		w.env.Clock.Schedule(0, func() { done(nil, failure) })
		return
	}
	w.directory.CreateDocument(creation, done)
}

// ResolveLoss implements routing.Handler.
func (w wiring) ResolveLoss(key string, known, registered *wire.Record, replacer *wire.Request, done func(*wire.Record, *wire.Error)) {
	if replacer.GetRestore().GetIsCopy() {
		replacer = nil
	}
	w.maintenance.ResolveLoss(directory.Loss{Key: key, Registered: registered, Newest: known, RequestID: replacer.GetRequestId()}, replacer, done)
}

// HandleEditorOpen implements routing.Handler.
func (w wiring) HandleEditorOpen(key string, target *link.Peer) { w.placer.OfferOwnership(key, target) }

// HandleRoute implements routing.Handler.
func (w wiring) HandleRoute(key string, record *wire.Record) { w.sessions.HandleRoute(key, record) }

// CheckReady implements session.Handler.
func (w wiring) CheckReady() *wire.Error {
	if w.membership.ClusterID() != 0 {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_NOT_INITIALIZED,
		"node %q is in no cluster yet: it is joining, or `bivane init` has not run", w.env.Self.Name)
}

// CheckClusterVersion implements session.Handler. A new node has the cluster's ID before it has the cluster's version.
func (w wiring) CheckClusterVersion() *wire.Error {
	if failure := w.CheckReady(); failure != nil || w.env.ClusterVersion.IsFinalized() || w.overlay.IsJoined() && w.membership.HasClusterState() {
		return failure
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %q is joining, and does not know the cluster version yet", w.env.Self.Name)
}

// SubmitQuery implements session.Handler.
func (w wiring) SubmitQuery(request *wire.Request, done func(*wire.Response)) {
	if failure := w.CheckClusterVersion(); failure != nil {
		w.env.Clock.Schedule(0, func() { done(&wire.Response{Error: failure}) })
		return
	}
	w.querier.Submit(request, done)
}

// CompleteID implements session.Handler.
func (w wiring) CompleteID(stem string) string { return w.names.CompleteID(stem) }

// HandleCreationFailure implements session.Handler.
func (w wiring) HandleCreationFailure(documentID string) { w.names.HandleFailure(documentID) }

// HandleEditorLoss implements session.Handler.
func (w wiring) HandleEditorLoss(replica *replication.Replica, site string) {
	w.placer.HandleEditorLoss(replica, site)
}

// HandleEditorChange implements session.Handler.
func (w wiring) HandleEditorChange(replica *replication.Replica) {
	w.placer.HandleEditorChange(replica)
}
