package routing

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// searchBackoffCount is the number of delayed attempts after which a route enters stageSearch.
	searchBackoffCount = 4
	// failureLifetime is how long a route that gets answers keeps its detour and its suspicion, and how long
	// one that gets none takes to reach stageSearch.
	failureLifetime = time.Second
)

// stage says how far a route still trusts its record. Each stage costs more messages than the one before.
type stage uint8

const (
	// stageOwner sends to the record's owner.
	stageOwner stage = iota
	// stageOwnerAgain does so once more, because a reset link or a finished election explains one failure.
	stageOwnerAgain
	// stageVoters sends to each reachable voter in turn.
	stageVoters
	// stageLookup also asks the hint holders and a replica of the home shard for a newer record.
	stageLookup
	// stageSearch also reads the home shard linearizably, or asks other sites if the shard gives no answer.
	stageSearch
)

// escalation is what a route has concluded from the attempts that have failed since it got its record.
// An attempt fails by a redirect or with its link. A slow answer or a refusal under load is no failure (I10).
type escalation struct {
	stage stage
	// voterIndex selects the target among the reachable voters, modulo their number.
	voterIndex int
	// backoffCount is the number of failures since stageLookup. The attempts before that are not delayed.
	backoffCount int
	startedAt    time.Duration
	// avoided is a voter that the next attempt skips.
	avoided *link.Peer
	// cause is the most specific reason for the delay, if one is known.
	cause *wire.Error
}

func (e *escalation) hasFailed() bool { return e.stage > stageOwner }

func (e *escalation) recordFailure(now time.Duration) {
	switch e.stage {
	case stageOwner, stageOwnerAgain, stageVoters:
		e.raiseStage(e.stage+1, now)
	case stageLookup, stageSearch:
		e.voterIndex++
		if e.backoffCount++; e.backoffCount >= searchBackoffCount {
			e.stage = stageSearch
		}
	}
}

func (e *escalation) raiseStage(next stage, now time.Duration) {
	if !e.hasFailed() {
		e.startedAt = now
	}
	if e.stage < stageLookup && next >= stageLookup {
		e.voterIndex++
	}
	e.stage = max(e.stage, next)
}

// hasReached also counts time, because a stale replica may hold each attempt for so long that the
// requests expire after a few failures.
func (e *escalation) hasReached(expected stage, now time.Duration) bool {
	return e.stage >= expected || e.stage >= stageVoters && now-e.startedAt >= failureLifetime
}
