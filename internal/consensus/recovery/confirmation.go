package recovery

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// confirmationTimeout is ample for a recovery that nothing blocks.
const confirmationTimeout = 3 * time.Second

// confirmOwnership makes an owner that may need the recovering asker for its quorum prove that it has
// one, or else step down. The asker's link is healthy, but it answers no Raft message. The owner would
// otherwise hold its requests until they time out without a cause. An idle one that has been replaced
// would never learn so, and its subscribers would wait without an error.
func (r *Recovery) confirmOwnership(query *wire.Query) {
	key, owner := query.Key, r.engine.Find(query.Key)
	hasOtherQuorum := func(isCounted func(*link.Peer) bool) bool {
		return location.HasQuorum(owner.Configuration(), func(voter *wire.Member) bool {
			peer := r.links.GetPeer(voter.Node)
			return voter.ReplicaId != query.AskerId && (peer.IsSelf() || isCounted(peer))
		})
	}
	switch {
	case owner == nil || !owner.IsOwner():
	case query.Obstacle != "" && !hasOtherQuorum((*link.Peer).IsAvailable):
		// A voter whose disk has stalled would confirm the owner, but cannot commit.
		r.engine.EndLeadership(key)
	case !r.confirming[key] && !hasOtherQuorum(func(peer *link.Peer) bool { return peer.IsAvailable() && !peer.IsRecovering() }):
		r.startConfirmation(owner)
	}
}

func (r *Recovery) startConfirmation(owner *replication.Replica) {
	key := owner.Key()
	r.confirming[key] = true
	timeout := r.env.Clock.AfterFunc(confirmationTimeout+4*owner.EstimateRoundTrip(), func() { r.engine.EndLeadership(key) })
	owner.ReplyWhenConfirmed(func(*wire.Response) {
		timeout.Stop()
		delete(r.confirming, key)
	}, func() *wire.Response { return nil })
}
