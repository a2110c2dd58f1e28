// Package naming generates document IDs whose home shards can register them quickly.
//
// A home shard's voters are wherever the ring puts them, so a registration usually crosses an ocean twice. But
// some of the shards happen to have a quorum near any given site. A node surveys the shards when it first
// needs an ID, and then completes each ID with a suffix that hashes to one of the fastest.
package naming

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/coordinate"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// Up to preferredCount shards within latencyTolerance of the fastest share the IDs that a node generates.
	preferredCount   = 16
	latencyTolerance = 10 * time.Millisecond
	// A shard gets no generated ID while it has more than maxSkew times the mean number of records, plus
	// skewAllowance. That bounds the time that its repair takes.
	maxSkew       = 8
	skewAllowance = 1024
	// The first ID after surveyLifetime, or after maxIDCount others, starts another survey.
	surveyLifetime = 30 * time.Minute
	maxIDCount     = 2048
	// A survey walks segmentCount parts of the ring at once.
	segmentCount = 8
	queryTimeout = 2500 * time.Millisecond
	// failureStride shards are skipped after a query that gets no answer.
	failureStride = 16

	alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
)

// Generator completes the IDs of one node's clients.
type Generator struct {
	Env     *host.Environment
	Overlay *overlay.Overlay
	Engine  *replication.Engine
	// PrepareRoute makes the node that routes shardKey for this site find and dial the shard's owner.
	PrepareRoute func(shardKey string)

	preferred   []int
	isSurveying bool
	expiresAt   time.Duration
	idCount     int
}

// CompleteID returns stem and a suffix of protocol.GeneratedSuffixBytes. stem must be unique.
func (g *Generator) CompleteID(stem string) string {
	g.idCount++
	if !g.isSurveying && (g.idCount > maxIDCount || g.Env.Clock.Now() >= g.expiresAt) && !g.Env.Admission.IsBusy() {
		g.startSurvey()
	}
	// Without recent sizes, the bound on skew holds only if the IDs are spread over all shards.
	if g.idCount > 2*maxIDCount {
		g.preferred = nil
	}
	return appendSuffix(stem, g.preferred)
}

// HandleFailure stops using the home shard of an ID that could not be registered.
func (g *Generator) HandleFailure(documentID string) {
	failed := location.HomeShardIndex(location.DocumentKey(documentID))
	g.preferred = slices.DeleteFunc(g.preferred, func(index int) bool { return index == failed })
	if len(g.preferred) == 0 {
		g.expiresAt = min(g.expiresAt, g.Env.Clock.Now()+queryTimeout)
	}
}

// appendSuffix returns an ID with one of the home shards shardIndexes, or any ID if that is empty.
func appendSuffix(stem string, shardIndexes []int) (documentID string) {
	var suffix [protocol.GeneratedSuffixBytes]byte
	for number := range 1 << (5 * len(suffix)) {
		for index := range suffix {
			suffix[index] = alphabet[number>>(5*index)%len(alphabet)]
		}
		documentID = stem + string(suffix[:])
		if len(shardIndexes) == 0 || slices.Contains(shardIndexes, location.HomeShardIndex(location.DocumentKey(documentID))) {
			break
		}
	}
	return documentID
}

// shardEstimate is the result of a survey for one shard.
type shardEstimate struct {
	index       int
	latency     time.Duration
	recordCount uint64
}

func (g *Generator) startSurvey() {
	g.isSurveying = true
	var firstIndexes []int
	for first := 0; first < location.ShardCount; first += location.ShardCount / segmentCount {
		firstIndexes = append(firstIndexes, first)
	}
	estimates := make([]*shardEstimate, location.ShardCount)
	host.RunForEach(firstIndexes, func(first int, finish func()) {
		g.querySegment(estimates, first, first+location.ShardCount/segmentCount-1, finish)
	}, func() {
		g.isSurveying, g.idCount, g.expiresAt = false, 0, g.Env.Clock.Now()+surveyLifetime
		estimates = slices.DeleteFunc(estimates, func(estimate *shardEstimate) bool { return estimate == nil })
		// Shards with the same voters tie, and different nodes should choose different ones.
		g.Env.Random.Shuffle(len(estimates), func(a, b int) { estimates[a], estimates[b] = estimates[b], estimates[a] })
		g.preferred = chooseShards(estimates)
		for _, index := range g.preferred {
			g.PrepareRoute(location.ShardKey(index))
		}
	})
}

// querySegment fills estimates from the index last down to first. A site also holds the shards of the four
// sites before it on the ring, so in this direction one answer covers five sites.
func (g *Generator) querySegment(estimates []*shardEstimate, first, last int, done func()) {
	for last >= first && estimates[last] != nil {
		last--
	}
	if last < first {
		done()
		return
	}
	query := &wire.Message{Body: &wire.Message_ShardSurvey{ShardSurvey: &wire.ShardSurvey{}}}
	g.Overlay.Route(location.Position(location.ShardKey(last)), query, queryTimeout, func(reply *wire.Message, _ int, _ error) {
		for _, report := range reply.GetShardSurvey().GetShards() {
			if report.Index < location.ShardCount {
				estimates[report.Index] = &shardEstimate{int(report.Index), g.estimateLatency(report), report.RecordCount}
			}
		}
		if estimates[last] == nil {
			last -= failureStride
		}
		g.querySegment(estimates, first, last, done)
	})
}

func (g *Generator) estimateLatency(report *wire.ShardReport) time.Duration {
	local, commitRTT := g.Overlay.LocalSite(), time.Duration(report.CommitMicroseconds)*time.Microsecond
	if owner := g.Overlay.PeekSite(report.OwnerSite); owner != nil {
		return g.Overlay.EstimateRTT(local, owner) + commitRTT
	}
	own, _ := coordinate.Decode(local.Coordinate())
	if remote, isValid := coordinate.Decode(report.OwnerCoordinate); isValid {
		return own.EstimateRTT(remote) + commitRTT
	}
	return queryTimeout
}

// chooseShards returns the fastest shards that are not too large.
func chooseShards(estimates []*shardEstimate) (indexes []int) {
	var totalCount uint64
	for _, estimate := range estimates {
		totalCount += estimate.recordCount
	}
	slices.SortStableFunc(estimates, func(a, b *shardEstimate) int { return cmp.Compare(a.latency, b.latency) })
	maxCount := maxSkew*totalCount/uint64(max(1, len(estimates))) + skewAllowance
	estimates = slices.DeleteFunc(estimates, func(estimate *shardEstimate) bool { return estimate.recordCount > maxCount })
	for _, estimate := range estimates[:min(len(estimates), preferredCount)] {
		if estimate.latency <= estimates[0].latency+latencyTolerance {
			indexes = append(indexes, estimate.index)
		}
	}
	return indexes
}

// AnswerSurvey describes the home shards of which this node has a replica with a live leader.
func (g *Generator) AnswerSurvey() *wire.Message {
	answer := &wire.ShardSurvey{}
	for index := range location.ShardCount {
		replica := g.Engine.Find(location.ShardKey(index))
		if replica == nil || !replica.HasLiveLeader() {
			continue
		}
		var voters []*overlay.Site
		for _, member := range replica.Configuration().Members {
			if location.IsVoter(member) {
				voters = append(voters, g.Overlay.PeekSite(member.Node.Site))
			}
		}
		if owner := g.Overlay.PeekSite(location.Owner(replica.Record()).Site); owner != nil {
			answer.Shards = append(answer.Shards, &wire.ShardReport{
				Index: uint32(index), OwnerSite: owner.Name(), OwnerCoordinate: owner.Coordinate(),
				CommitMicroseconds: uint32(g.Overlay.EstimateQuorumRTT(owner, voters).Microseconds()),
				RecordCount:        replica.StateMachine().(*directory.Shard).RecordCount(),
			})
		}
	}
	return &wire.Message{Body: &wire.Message_ShardSurvey{ShardSurvey: answer}}
}
