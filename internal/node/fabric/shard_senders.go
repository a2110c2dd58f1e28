package fabric

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// checkShardSender returns the refusal of a request that speaks for another node than from, which TLS has authenticated, or nil.
// A forwarded request does not name its origin. Its first receiver has checked it, so it must come from a member of the shard.
func (w wiring) checkShardSender(from *link.Peer, shardKey string, request *wire.Request) *wire.Response {
	command, sender := request.GetShardCommand(), from.Node().Name
	if from.IsSelf() || !w.env.ClusterVersion.IsFinalized() || command.GetStop() == nil && !slices.ContainsFunc(command.GetUpdates(), w.needsMember) {
		return nil
	}
	if request.ForwardCount > 0 && !request.FromGateway {
		record := w.engine.Catalog().FindRecord(shardKey)
		if location.HasMemberOn(record.GetConfiguration(), sender) {
			return nil
		}
		redirect := replication.NewRedirect()
		redirect.Record = record
		return redirect
	}
	isForeign := func(update *wire.KeyedRecord) bool {
		return w.needsMember(update) && !location.HasMemberOn(update.Record.GetConfiguration(), sender)
	}
	if request.FromGateway || command.Stop != nil && command.Stop.NodeName != sender || slices.ContainsFunc(command.Updates, isForeign) {
		return wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the command for the home shard does not come from a node that it names, but from %q", sender)
	}
	return nil
}

// needsMember is false for a tombstone, because any node may delete a document, and after a revival, in which forwarding pointers are claims too.
func (w wiring) needsMember(update *wire.KeyedRecord) bool {
	return !update.Record.GetConfiguration().GetDeleted() && !w.directory.HasRevivedHomeShard(update.Key)
}
