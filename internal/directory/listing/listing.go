// Package listing lists documents by prefix and serves the change feed, without a central directory.
//
// Each document's owner publishes a summary to the document's home shard (publisher.go), whose owner commits those in
// batches (server.go). A gateway asks every home shard, and merges the answers (list.go, changes.go).
package listing

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/routing"
)

const (
	// A query costs a request for each home shard, so a node runs few at a time, and fewer for one prefix.
	maxQueryCount, maxPrefixQueryCount = 32, 4
	// requestsPerTurn keeps a query from delaying edits.
	requestsPerTurn = 64
)

// Dependencies are the parts of the node that this package uses.
type Dependencies struct {
	Env       *host.Environment
	Links     *link.Manager
	Router    *routing.Router
	Directory *directory.Directory
	// SubmitToShard is Router.Submit for a gateway, which also works while only its site reaches the others.
	SubmitToShard func(shardKey string, request *wire.Request, done func(*wire.Response, *link.Peer))
	// ShardIndexes lists the home shards that exist. Nil is all.
	ShardIndexes []int
	// CheckShard returns an error while the home shard with shardKey may lack the records of some documents.
	CheckShard func(shardKey string) *wire.Error
}

// Querier runs the listings and the polls of a gateway.
type Querier struct {
	Dependencies
	slots        admission.Slots
	prefixCounts map[string]int
	// hasFailed is set for each home shard whose last answer to a poll was an error.
	hasFailed [location.ShardCount]bool
}

// NewQuerier returns a querier without queries.
func NewQuerier(dependencies Dependencies) *Querier {
	q := &Querier{Dependencies: dependencies, prefixCounts: map[string]int{}}
	if q.ShardIndexes == nil {
		for index := range location.ShardCount {
			q.ShardIndexes = append(q.ShardIndexes, index)
		}
	}
	return q
}

// Submit runs request, whose operation is ListDocuments or ReadChanges. It calls done once, in a later event.
func (q *Querier) Submit(request *wire.Request, done func(*wire.Response)) {
	prefix := cmp.Or(request.GetListDocuments().GetFilter(), request.GetReadChanges().GetFilter()).GetPrefix()
	tenant := admission.Tenant(request.Tenant)
	if failure := q.checkQuery(prefix, tenant); failure != nil {
		q.Env.Clock.Schedule(0, func() { done(&wire.Response{Error: failure}) })
		return
	}
	q.slots.Take(tenant)
	q.prefixCounts[prefix]++
	started := query{Querier: q, receivedAt: q.Env.Clock.Now() - request.GetElapsed(), finish: func(response *wire.Response) {
		q.slots.Release(tenant)
		if q.prefixCounts[prefix]--; q.prefixCounts[prefix] == 0 {
			delete(q.prefixCounts, prefix)
		}
		done(response)
	}}
	if list := request.GetListDocuments(); list != nil {
		startListing(started, list)
	} else {
		startPoll(started, request.GetReadChanges())
	}
}

func (q *Querier) checkQuery(prefix string, tenant admission.Tenant) *wire.Error {
	switch {
	case !q.Env.ClusterVersion.IsFinalized():
		return wire.NewError(wire.ErrorCode_ERROR_CODE_UPGRADE_PENDING, "listings and the change feed start when `bivane upgrade finalize` has run")
	case !q.slots.CanTake(tenant, maxQueryCount) || q.prefixCounts[prefix] >= maxPrefixQueryCount:
		return wire.NewError(wire.ErrorCode_ERROR_CODE_OVERLOADED,
			"the node runs at most %d listings and polls, a share of those for one tenant, and %d for one prefix", maxQueryCount, maxPrefixQueryCount)
	default:
		return nil
	}
}

// query is one request of a gateway.
type query struct {
	*Querier
	receivedAt time.Duration
	finish     func(*wire.Response)
}

// askShards passes handle the answer of each home shard to the request that build returns, and then calls done.
func (q query) askShards(indexes []int, build func(index int) *wire.Request, handle func(index int, response *wire.Response), done func()) {
	host.RunForEach(slices.Collect(slices.Chunk(indexes, requestsPerTurn)), func(chunk []int, finishChunk func()) {
		q.Env.Admission.Post(admission.Read, func() {
			host.RunForEach(chunk, func(index int, finishShard func()) {
				request := build(index)
				request.SetElapsed(q.Env.Clock.Now() - q.receivedAt)
				q.SubmitToShard(location.ShardKey(index), request, func(response *wire.Response, _ *link.Peer) {
					handle(index, response)
					finishShard()
				})
			}, finishChunk)
		})
	}, done)
}

// describeFailure keeps a terminal error of one home shard from looking like one of the client's request.
func describeFailure(index int, failure *wire.Error) *wire.Response {
	code := wire.ErrorCode_ERROR_CODE_UNAVAILABLE
	if failure.IsRetryable() {
		code = failure.Code
	}
	return wire.NewFailure(code, "home shard %d: %s", index, failure.Message)
}
