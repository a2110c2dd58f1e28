package repair

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// A repair is early while its only reason is a voter that has been silent for less than timeouts.ClosedRepair. Such a voter
// usually returns with its disk, and each replacement then costs a removal and a move back, just when its clients' writes
// arrive. A node with many edits has no CPU time for that, so it starts early repairs at a low rate (journal/decisions/early-repairs.md).
const (
	earlyRepairsPerSecond = 32
	earlyRepairBurst      = 128
	// The rate applies for crowdedDuration after the node's documents have had crowdedAppendCount appends within a second.
	crowdedAppendCount = 300
	crowdedDuration    = timeouts.OpenRepair
)

// earlyRepairLimiter holds the state of that rate.
type earlyRepairLimiter struct {
	tokens *rate.Limiter
	// appendCount appends have arrived since countStartedAt.
	appendCount                  int
	countStartedAt, crowdedUntil time.Duration
}

func (l *earlyRepairLimiter) countAppend(clock *host.Clock) {
	if l.appendCount++; l.appendCount < crowdedAppendCount {
		return
	}
	now := clock.Now()
	if now-l.countStartedAt <= time.Second {
		l.crowdedUntil = now + crowdedDuration
	}
	l.appendCount, l.countStartedAt = 0, now
}

// admitRepair reports whether the repair that the group of replica needs may be queued now.
func (r *Repairer) admitRepair(replica *replication.Replica) bool {
	if r.Env.Clock.Now() >= r.earlyRepairs.crowdedUntil {
		return true
	}
	isEarly, lacksEntries := r.classifyRepair(replica)
	if !isEarly {
		return true
	}
	now := time.Time{}.Add(r.Env.Clock.Now())
	// A document whose silent voter has every entry still has all its copies, so it leaves half of the burst to the others.
	return (lacksEntries || r.earlyRepairs.tokens.TokensAt(now) > earlyRepairBurst/2) && r.earlyRepairs.tokens.AllowN(now, 1)
}

func newEarlyRepairLimiter() earlyRepairLimiter {
	return earlyRepairLimiter{tokens: rate.NewLimiter(earlyRepairsPerSecond, earlyRepairBurst)}
}

// classifyRepair reports whether the repair of the group of replica is early, and if so, whether a silent voter lacks entries.
// No repair is early if a further voter is failing or stopping, because the group may soon have no quorum.
func (r *Repairer) classifyRepair(replica *replication.Replica) (isEarly, lacksEntries bool) {
	key, configuration := replica.Key(), replica.Configuration()
	if location.IsShardKey(key) || r.differsFromTarget(key, configuration) || len(r.Placer.ListSurplusEmptied(key, replica.Record())) > 0 {
		return false, false
	}
	silentCount := 0
	for _, member := range configuration.Members {
		switch status := replica.MemberStatus(member.ReplicaId); {
		case status.IsLost || r.isRetiring(replica, member):
			return false, false
		case !status.Peer.IsSelf() && !status.Peer.IsAvailable() && status.Peer.DownDuration() < timeouts.ClosedRepair:
			silentCount++
			lacksEntries = lacksEntries || status.MatchIndex < replica.MemberStatus(replica.ID()).MatchIndex
		case !status.Peer.IsAvailable() || status.Peer.IsStopping() || status.Peer.IsAvoided():
			return false, false
		}
	}
	return silentCount == 1, lacksEntries
}
