package replication

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/host/timeouts"
)

// idleHeartbeatInterval exceeds timeouts.OpenRepair, so an owner that can replace the unavailable voter sends none.
const idleHeartbeatInterval = timeouts.OpenRepair + time.Second

// sendIdleHeartbeats lets an owner that stays open for its subscribers find out that it has been replaced, and reports whether
// it has sent any. A successor that it has not heard of can only be a voter that cannot answer. The successor's
// quorum intersects the voters that the owner reaches, and those answer with the later term (model/idle_owner.pml).
func (r *Replica) sendIdleHeartbeats() bool {
	l, now := r.leadership, r.engine.getTime()
	switch {
	case l == nil || !r.IsPinned():
	case !slices.ContainsFunc(r.endpoints, func(member endpoint) bool { return member.isVoter && !member.canAnswer() }):
		l.idleHeartbeatAt = 0
	case l.idleHeartbeatAt == 0:
		l.idleHeartbeatAt = now + idleHeartbeatInterval
	case now >= l.idleHeartbeatAt:
		l.idleHeartbeatAt = now + idleHeartbeatInterval
		r.sender.broadcastHeartbeat()
		return true
	}
	return false
}
