// Package convert turns the fabric's messages into the client protocol's, so that peer addresses
// never reach a client.
package convert

import (
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Page converts page, which may be nil. The result shares its data.
func Page(page *wire.Page) *protocol.Page {
	if page == nil {
		return nil
	}
	converted := &protocol.Page{
		Seq: page.Seq, Epoch: page.Epoch, Owner: page.Owner, HistoryId: page.HistoryId, InvalidSeq: page.InvalidSeq,
		Edits: make([]*protocol.Edit, len(page.Edits)),
	}
	if page.Snapshot != nil {
		converted.Snapshot = &protocol.Snapshot{Seq: page.Snapshot.Seq, Data: page.Snapshot.Data}
	}
	edits := make([]protocol.Edit, len(page.Edits))
	for index, edit := range page.Edits {
		CopyEdit(&edits[index], edit)
		converted.Edits[index] = &edits[index]
	}
	return converted
}

// CopyEdit converts edit into destination, which then shares its data.
func CopyEdit(destination *protocol.Edit, edit *wire.Edit) {
	*destination = protocol.Edit{Seq: edit.Seq, ClientId: edit.ClientId, ClientSeq: edit.ClientSeq, Data: edit.Data, Subject: edit.Subject, TimeMs: edit.TimeMs}
}

// Location converts found, which may be nil. During a move it lists the half of the joint
// configuration that contains the owner, so the replicas are always in different failure domains (I2).
func Location(found *wire.Location) *protocol.Location {
	if found == nil {
		return nil
	}
	record := found.Record
	converted := &protocol.Location{
		Owner: location.Owner(record).GetSite(), Epoch: record.Epoch, Path: found.Path, Reason: found.Reason, SizeBytes: found.SizeBytes,
		FenceCount: found.FenceCount, SnapshotIndex: new(found.SnapshotIndex),
	}
	if residency := record.Configuration.Residency; residency != "" {
		converted.Residency = &residency
	}
	otherHalf := wire.Role_ROLE_INCOMING
	if location.FindMember(record.Configuration, record.OwnerId).GetRole() == wire.Role_ROLE_INCOMING {
		otherHalf = wire.Role_ROLE_OUTGOING
	}
	for _, member := range record.Configuration.Members {
		if node := member.Node; location.IsVoter(member) && member.Role != otherHalf {
			converted.Replicas = append(converted.Replicas, &protocol.Replica{
				Site: node.Site, Node: node.Name, FailureDomain: node.FailureDomain, Id: member.ReplicaId,
			})
		}
	}
	return converted
}

// Route returns the route with these counts, or nil if all are 0.
func Route(forwardCount, lookupHops, redirectCount uint32) *protocol.Route {
	if forwardCount|lookupHops|redirectCount == 0 {
		return nil
	}
	return &protocol.Route{ForwardCount: forwardCount, LookupHops: lookupHops, RedirectCount: redirectCount}
}

// ApplyFence gives request the fence of its client, which may be nil, and returns request.
func ApplyFence(request *wire.Request, fence *protocol.Fence) *wire.Request {
	request.IsFencedByClient, request.FenceCount, request.HasAbandonedAttempt = fence != nil, fence.GetCount(), fence.GetIsRetry()
	return request
}
