package recovery

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// confirmationTimeout is ample for a recovery that nothing blocks.
const confirmationTimeout = 3 * time.Second

// confirmOwnership makes an owner that has no quorum without the recovering voter askerID prove that it
// has one, or else step down. That voter's link is healthy, but it answers no Raft message. An idle owner
// that has been replaced would otherwise never learn so, and its subscribers would wait without an error.
func (r *Recovery) confirmOwnership(key string, askerID uint64) {
	owner := r.engine.Find(key)
	if owner == nil || !owner.IsOwner() || r.confirming[key] || location.HasQuorum(owner.Configuration(), func(voter *wire.Member) bool {
		peer := r.links.GetPeer(voter.Node)
		return voter.ReplicaId != askerID && (peer.IsSelf() || !peer.IsSuspected() && !peer.IsRecovering())
	}) {
		return
	}
	r.confirming[key] = true
	timeout := r.env.Clock.AfterFunc(confirmationTimeout, func() { r.engine.EndLeadership(key) })
	owner.ReplyWhenConfirmed(func(*wire.Response) {
		timeout.Stop()
		delete(r.confirming, key)
	}, func() *wire.Response { return nil })
}
