package routing

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// deletionCheck holds the `deleted` answers for one key while its home shard is read. A revival supersedes a deletion
// that its survivor has missed, but the tombstone remains in caches and on disks that return.
type deletionCheck struct {
	router  *Router
	key     string
	answers []deletedAnswer
	timer   *host.Timer
}

type deletedAnswer struct {
	pending   *pendingRequest
	response  *wire.Response
	responder *link.Peer
	tombstone *wire.Record
}

// FindTombstone returns the newest record that this node has for key if it is a tombstone, and otherwise nil.
func (r *Router) FindTombstone(key string) *wire.Record {
	if record := r.findRecord(key); record.GetConfiguration().GetDeleted() {
		return record
	}
	return nil
}

// finishRequest answers a request that the route has removed.
func (t *route) finishRequest(pending *pendingRequest, response *wire.Response, responder *link.Peer) {
	if response.Error.GetCode() != wire.ErrorCode_ERROR_CODE_DELETED {
		pending.finish(t.router.env, response, responder)
		return
	}
	router := t.router
	check := router.deletionChecks[t.key]
	if check == nil {
		check = &deletionCheck{router: router, key: t.key}
		check.timer = router.env.Clock.NewTimer(func() { check.releaseAnswers(nil) })
		router.deletionChecks[t.key] = check
		router.handler.ReadHomeShard(t.key, check.handleRegistration)
	}
	router.statistics.PendingRequests++
	check.answers = append(check.answers, deletedAnswer{pending, response, responder, cmp.Or(response.Record, t.record)})
	check.timer.RunWithin(max(0, min(router.getLookupTimeout(), pending.deadline-router.env.Clock.Now())))
}

// handleRegistration first registers a deletion that a revived home shard has missed, because only a cache may
// have it. A Locate does not, so that an inspection changes nothing.
func (c *deletionCheck) handleRegistration(registered *wire.Record, failure *wire.Error) {
	live := registered.GetConfiguration()
	index := slices.IndexFunc(c.answers, func(answer deletedAnswer) bool {
		return answer.pending.request.GetLocate() == nil && answer.tombstone.GetConfiguration().GetDeleted() &&
			(live == nil || location.IsSameHistory(answer.tombstone.Configuration, live))
	})
	if failure != nil || index < 0 || live.GetDeleted() || !c.router.handler.HasRevivedHomeShard(c.key) {
		c.releaseAnswers(registered)
		return
	}
	c.router.handler.PublishTombstone(c.key, c.answers[index].tombstone, func(record *wire.Record, _ *wire.Error) { c.releaseAnswers(record) })
}

// releaseAnswers takes a nil record if the home shard has returned none in time. The tombstone then stands, unless the shard was revived.
func (c *deletionCheck) releaseAnswers(registered *wire.Record) {
	router := c.router
	if router.deletionChecks[c.key] != c {
		return
	}
	delete(router.deletionChecks, c.key)
	c.timer.Stop()
	for _, answer := range c.answers {
		if c.supersedesTombstone(registered, answer.tombstone) {
			router.LearnRegistration(c.key, answer.tombstone.GetConfiguration(), registered)
			router.engine.UpdateForwardingPointer(c.key, registered)
			router.learnRecord(c.key, registered)
			router.replaceCachedRecords(c.key, registered, func(cached *wire.Record) bool { return c.supersedesTombstone(registered, cached) })
			router.routeRequest(c.key, answer.pending)
			continue
		}
		if registered == nil && router.handler.HasRevivedHomeShard(c.key) {
			answer.response.Error = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"the document's home shard was revived, and has not confirmed that the document is deleted")
		}
		router.statistics.PendingRequests--
		answer.pending.finish(router.env, answer.response, answer.responder)
	}
}

// supersedesTombstone reports whether registered, which the home shard has returned, is a live record that tombstone does not
// delete. After a revival of the shard, tombstone may belong to an unregistered history.
func (c *deletionCheck) supersedesTombstone(registered, tombstone *wire.Record) bool {
	live, deleted := registered.GetConfiguration(), tombstone.GetConfiguration()
	if live == nil || live.Deleted {
		return false
	}
	return live.Generation > deleted.GetGeneration() || deleted.GetDeleted() && c.router.isOverruled(c.key, deleted, registered)
}
