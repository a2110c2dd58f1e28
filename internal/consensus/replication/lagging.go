package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	lagReviewInterval = 100 * time.Millisecond
	// minLagDuration hides a backlog that ends by itself. It is shorter than the time for which a node counts a
	// returned peer as unverified, so that the peer never passes for healthy in between.
	minLagDuration    = 400 * time.Millisecond
	lagReportInterval = time.Second
	// lagLifetime outlasts a change of the leader.
	lagLifetime = 4 * lagReportInterval
)

// lagTracker lets each node know the voters that answer, but cannot help to commit until they have received a
// state transfer or a long backlog. Only a leader sees that, and a follower must know it before it stops.
type lagTracker struct {
	engine *Engine
	timer  *host.Timer
	// watched holds the members of led groups that are behind.
	watched []watchedMember
	// expiries holds the reports of all leaders, this node's included.
	expiries map[groupMember]time.Duration
	// keyExpiries has the latest of expiries for each key, also after its member has caught up.
	keyExpiries map[string]time.Duration
	// own holds the replicas that were behind when they recovered, and have not caught up since.
	own []ownLag
}

type groupMember struct {
	key       string
	replicaID uint64
}

type watchedMember struct {
	replica    *Replica
	leadership *leadership
	replicaID  uint64
	// targetIndex was the commit index when the watch began.
	targetIndex uint64
	reportAt    time.Duration
	isReported  bool
}

type ownLag struct {
	groupMember
	targetIndex uint64
	// expiresAt applies unless a leader reports the replica. The entry at targetIndex may never commit.
	expiresAt time.Duration
}

// IsLagging reports whether a leader has recently found the voter replicaID of key far behind.
func (e *Engine) IsLagging(key string, replicaID uint64) bool {
	return e.lag.expiries[groupMember{key, replicaID}] > e.env.Clock.Now()
}

// HasLagReport is false only if IsLagging is false for every replica of key.
func (e *Engine) HasLagReport(key string) bool { return e.lag.keyExpiries[key] > e.env.Clock.Now() }

// CountReplicasBehind returns how many of the node's replicas still lack entries that they missed before its start.
func (e *Engine) CountReplicasBehind() int { return len(e.lag.own) }

// MarkBehind notes that a recovering replica has found another member with entries up to targetIndex.
func (e *Engine) MarkBehind(key string, replicaID, targetIndex uint64) {
	e.lag.own = append(e.lag.own, ownLag{groupMember{key, replicaID}, targetIndex, e.env.Clock.Now() + lagLifetime})
	e.lag.timer.RunWithin(lagReviewInterval)
}

// HandleLagReport takes the news of a leader.
func (e *Engine) HandleLagReport(report *wire.LagReport) {
	for _, voter := range report.Voters {
		if member := (groupMember{voter.Key, voter.ReplicaId}); voter.HasCaughtUp {
			delete(e.lag.expiries, member)
		} else {
			expiresAt := e.env.Clock.Now() + lagLifetime
			e.lag.expiries[member], e.lag.keyExpiries[voter.Key] = expiresAt, expiresAt
		}
	}
	e.lag.timer.RunWithin(lagReviewInterval)
}

// watchMember is for a member that the leader r cannot send all entries at once.
func (t *lagTracker) watchMember(r *Replica, member *endpoint) {
	if member.isWatched || !member.isVoter || r.leadership == nil {
		return
	}
	member.isWatched = true
	t.watched = append(t.watched, watchedMember{r, r.leadership, member.replicaID, r.state.Commit, t.engine.env.Clock.Now() + minLagDuration, false})
	t.timer.RunWithin(lagReviewInterval)
}

// watchTransfers watches the members of the leader r that need a state transfer.
func (t *lagTracker) watchTransfers(r *Replica) {
	for index := range r.endpoints {
		if member := &r.endpoints[index]; r.MemberStatus(member.replicaID).NeedsState {
			t.watchMember(r, member)
		}
	}
}

func (t *lagTracker) reviewMembers() {
	now, reports := t.engine.env.Clock.Now(), lagReports{byPeer: map[*link.Peer]*wire.LagReport{}}
	maps.DeleteFunc(t.expiries, func(_ groupMember, expiresAt time.Duration) bool { return expiresAt <= now })
	maps.DeleteFunc(t.keyExpiries, func(_ string, expiresAt time.Duration) bool { return expiresAt <= now })
	kept := t.watched[:0]
	for _, watched := range t.watched {
		if watched.reviewProgress(now, &reports) {
			kept = append(kept, watched)
		}
	}
	clear(t.watched[len(kept):])
	t.watched, t.own = kept, slices.DeleteFunc(t.own, t.hasEnded)
	for _, peer := range reports.peers {
		peer.Send(&wire.Message{Body: &wire.Message_LagReport{LagReport: reports.byPeer[peer]}})
	}
	if len(t.watched)+len(t.keyExpiries)+len(t.own) > 0 {
		t.timer.RunWithin(lagReviewInterval)
	}
}

func (t *lagTracker) hasEnded(lag ownLag) bool {
	e := t.engine
	if e.env.Clock.Now() >= lag.expiresAt && !e.IsLagging(lag.key, lag.replicaID) {
		return true
	}
	// A closed replica receives nothing, and to read its log in each review would cost a restart much time.
	replica := e.replicas[lag.key]
	return replica != nil && (replica.ID() != lag.replicaID || replica.log.Last().Index >= lag.targetIndex)
}

// reviewProgress adds to reports what is due, and returns whether the watch continues.
func (w *watchedMember) reviewProgress(now time.Duration, reports *lagReports) bool {
	if !w.leadership.isCurrent() {
		return false
	}
	member, progress := w.replica.endpoints.findByID(w.replicaID), w.replica.findProgress(w.replicaID)
	if progress == nil {
		return false
	}
	hasCaughtUp := progress.Phase() != raft.PhaseAwaitingState && progress.MatchIndex() >= w.targetIndex
	if hasCaughtUp && progress.NextIndex() <= w.replica.state.Commit {
		// Entries that were committed meanwhile have not been sent yet.
		hasCaughtUp, w.targetIndex = false, w.replica.state.Commit
	}
	if hasCaughtUp && w.replica.engine.isStopping {
		// The handover may have waited for this member.
		w.leadership.markChanged()
	}
	if hasCaughtUp && w.isReported || !hasCaughtUp && now >= w.reportAt && member.isReachable() {
		w.isReported, w.reportAt = true, now+lagReportInterval
		reports.addVoter(w.replica, &wire.LaggingVoter{Key: w.replica.key, ReplicaId: w.replicaID, HasCaughtUp: hasCaughtUp})
	}
	member.isWatched = !hasCaughtUp && member.isReachable()
	return member.isWatched
}

// lagReports collects one message for each peer, in a deterministic order.
type lagReports struct {
	peers  []*link.Peer
	byPeer map[*link.Peer]*wire.LagReport
}

func (l *lagReports) addVoter(r *Replica, voter *wire.LaggingVoter) {
	for _, member := range r.endpoints {
		if !member.isVoter || !member.isReachable() {
			continue
		}
		if l.byPeer[member.peer] == nil {
			l.peers, l.byPeer[member.peer] = append(l.peers, member.peer), &wire.LagReport{}
		}
		l.byPeer[member.peer].Voters = append(l.byPeer[member.peer].Voters, voter)
	}
}
