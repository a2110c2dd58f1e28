package routing

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// DescribeDelay returns why the pending requests for key get no answer, or nil if that is unknown.
func (r *Router) DescribeDelay(key string) *wire.Error {
	if active := r.routes[key]; active != nil {
		return active.describeDelay()
	}
	return nil
}

func (t *route) describeDelay() *wire.Error {
	if t.failures.cause != nil {
		return t.failures.cause
	}
	if t.record == nil && !location.IsShardKey(t.key) {
		// The request to the home shard has started later, so it has not failed yet.
		return t.router.DescribeDelay(location.HomeShardKey(t.key))
	}
	overdue, neededCount := t.router.listOverdueVoters(t.record)
	if neededCount <= 0 {
		return nil
	}
	var names []string
	for _, peer := range overdue {
		names = append(names, peer.Node().Name)
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no owner answered in time: a quorum needs %d of the nodes %q", neededCount, names)
}
