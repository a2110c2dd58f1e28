package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	maxBlockReasonCount = 16384
	// blockReasonLifetime exceeds the time between two surveys of a replica whose home shard does not answer.
	blockReasonLifetime = 10 * time.Second
)

// blockReasons remembers why recent recoveries have not ended, so that an error can name the node to bring
// back. Nothing that is decided from it affects safety.
type blockReasons struct {
	own *simplelru.LRU[string, blockReason]
	// reported holds what other members have said about their own recovery.
	reported *simplelru.LRU[memberKey, reportedBlockReason]
}

type blockCause uint8

const (
	causeSilentMember blockCause = iota
	causeHomeShard
)

type blockReason struct {
	cause  blockCause
	silent []*link.Peer
	// isUrgent is set if a request waited for the survey that silent blocked.
	isUrgent bool
}

type reportedBlockReason struct {
	description string
	expiresAt   time.Duration
}

func newBlockReasons() (created blockReasons) {
	// These fail only for a size below 1.
	created.own, _ = simplelru.NewLRU[string, blockReason](maxBlockReasonCount, nil)
	created.reported, _ = simplelru.NewLRU[memberKey, reportedBlockReason](maxBlockReasonCount, nil)
	return created
}

func (s *survey) recordBlockReason(found blockReason) {
	if !s.engine.IsIntact(s.key, s.state) {
		s.blockReasons.own.Add(s.key, found)
	}
}

// announceBlockReason queries the leader again, if the survey is blocked and so sends nothing else.
func (s *survey) announceBlockReason() {
	if s.hasAnnouncedBlockReason || !s.engine.Catalog().IsRecovering(s.state) || s.describeOwnBlockReason(s.key) == "" {
		return
	}
	s.hasAnnouncedBlockReason = true
	for _, asked := range s.round {
		if asked.report.GetLeading() {
			s.sendQuery(asked)
		}
	}
}

// describeOwnBlockReason returns what blocks the recovery of this node's replica of key, or "" if nothing is known to.
func (r *Recovery) describeOwnBlockReason(key string) string {
	found, _ := r.blockReasons.own.Peek(key)
	awaited := cmp.Or(r.handler.DescribeUpgradeDelay(key), r.describeUnavailablePeers(found.silent))
	if running := r.surveys[key]; running != nil && awaited == "" {
		// A query to a peer whose disk has stalled fails only after queryTimeout.
		awaited = r.describeUnavailablePeers(running.round.listSilentPeers())
	}
	switch shardIndex := location.HomeShardIndex(key); {
	case awaited != "" || found.cause == causeSilentMember:
	case location.IsShardKey(key):
		awaited = fmt.Sprintf("the current voters of home shard %d: start the nodes that are down, "+
			"or run `bivane revive` if the disks of a majority are gone", shardIndex)
	default:
		if delay := r.homeReader.describeDelay(location.ShardKey(shardIndex)); delay != nil {
			awaited = fmt.Sprintf("home shard %d: %s", shardIndex, delay.Message)
		}
	}
	if awaited == "" {
		return ""
	}
	return fmt.Sprintf("node %q restarted and waits for %s", r.env.Self.Name, awaited)
}

// isBlocking reports whether a survey can neither get an answer from peer nor count it as lost.
func (r *Recovery) isBlocking(peer *link.Peer) bool {
	return !peer.IsAvailable() && !r.membership.IsLost(peer.Node())
}

// describeUnavailablePeers returns "" if all of peers are available or removed.
func (r *Recovery) describeUnavailablePeers(peers []*link.Peer) string {
	var descriptions []string
	for _, peer := range peers {
		if r.isBlocking(peer) {
			descriptions = append(descriptions, fmt.Sprintf("node %q at site %q", peer.Node().Name, peer.Node().Site))
		}
	}
	if len(descriptions) == 0 {
		return ""
	}
	return strings.Join(descriptions, " and ") + ": start it, or declare it lost with `bivane site remove --lost` or `bivane node remove --lost`"
}

func (r *Recovery) recordBlockReasonOfAsker(query *wire.Query) {
	if query.Obstacle != "" {
		r.blockReasons.reported.Add(memberKey{query.Key, query.AskerId}, reportedBlockReason{query.Obstacle, r.env.Clock.Now() + blockReasonLifetime})
	}
}

// DescribeBlockedGroup returns the error for a request that this node cannot serve, if its own replica of key
// is blocked, or if the group has no quorum without a voter that is. Otherwise it returns nil.
func (r *Recovery) DescribeBlockedGroup(key string) *wire.Error {
	replica := r.engine.Find(key)
	if replica == nil {
		return nil
	}
	var description string
	if !r.engine.IsIntact(key, r.engine.Catalog().FindState(key)) {
		description = r.describeOwnBlockReason(key)
	}
	if description = cmp.Or(description, r.describeBlockedQuorum(key, replica.Configuration())); description == "" {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_RECOVERY_BLOCKED, "%s", description)
}

// describeBlockedQuorum returns the block reason of a voter without which configuration has no quorum, or "".
func (r *Recovery) describeBlockedQuorum(key string, configuration *wire.Configuration) (description string) {
	if location.HasQuorum(configuration, func(voter *wire.Member) bool {
		peer := r.links.GetPeer(voter.Node)
		if reported, _ := r.blockReasons.reported.Peek(memberKey{key, voter.ReplicaId}); peer.IsRecovering() && r.env.Clock.Now() < reported.expiresAt {
			description = cmp.Or(description, reported.description)
			return false
		}
		return peer.IsAvailable() && !r.IsDeficient(key, voter.ReplicaId)
	}) {
		return ""
	}
	return description
}

// IsBlocked reports whether the replica with state is recovering, and waits for a node or a home shard that is unavailable.
func (r *Recovery) IsBlocked(key string, state *wire.ReplicaState) bool {
	isAwaited := func(member *wire.Member) bool { return r.isBlocking(r.links.GetPeer(member.Node)) }
	// A large node remembers the block reasons of only some of its replicas, but the delay of every home shard.
	return r.engine.Catalog().IsRecovering(state) && (slices.ContainsFunc(state.Record.Configuration.Members, isAwaited) || r.describeOwnBlockReason(key) != "" ||
		!location.IsShardKey(key) && r.homeReader.describeDelay(location.HomeShardKey(key)) != nil)
}

// DescribeProgress returns how many replicas have yet to recover, and what one of them waits for.
func (r *Recovery) DescribeProgress() *wire.Error {
	description := fmt.Sprintf("%d replicas have not recovered since the node started", r.engine.Statistics().RecoveringReplicas)
	// The oldest block reason is the most likely to last. A survey that has not ended yet has recorded none.
	oldestKey, _, found := r.blockReasons.own.GetOldest()
	for found && r.engine.Catalog().FindState(oldestKey) == nil {
		r.forgetRecovery(oldestKey)
		oldestKey, _, found = r.blockReasons.own.GetOldest()
	}
	var runningKey string
	for key := range r.surveys {
		runningKey = max(runningKey, key)
	}
	if blockReason := cmp.Or(r.describeOwnBlockReason(oldestKey), r.describeOwnBlockReason(runningKey)); blockReason != "" {
		return wire.NewError(wire.ErrorCode_ERROR_CODE_RECOVERY_BLOCKED, "%s; %s", description, blockReason)
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", description)
}
