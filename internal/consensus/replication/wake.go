package replication

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// wakeInterval paces the signals that one slot of a sweep sends.
	wakeInterval = time.Second
	// wakePollInterval is how often the slot checks whether a repair has started, which ends its wait.
	wakePollInterval = wakeInterval / 10
)

// Wake asks the highest-ranked voter of record that is neither suspected nor skipped to find an
// owner, so that background work does not take a group from a live owner. It then calls done.
// A voter whose node defers the LoadForSweep may do nothing, so the caller repeats the call while it needs an owner.
func (e *Engine) Wake(key string, state *wire.ReplicaState, record *wire.Record, skip func(*wire.Member) bool, done func()) {
	// A replica that has not applied the configuration of record may know none of the present voters.
	skipsSelf := e.isStopping || location.IsLaterConfiguration(record.Configuration, state.Record.Configuration)
	isDeferred := false
	for _, member := range location.RankMembers(record) {
		isSkippedSelf := skipsSelf && member.ReplicaId == state.ReplicaId
		if !location.IsVoter(member) || isSkippedSelf || skip(member) || e.links.GetPeer(member.Node).IsSuspected() {
			continue
		}
		if member.ReplicaId != state.ReplicaId {
			e.SendSignal(key, state, member, wire.SignalKind_SIGNAL_KIND_WAKE)
		} else {
			isDeferred = e.wakeOwnReplica(key)
		}
		break
	}
	deadline, configurationIndex := e.getTime()+wakeInterval, record.Configuration.Index
	var poll *host.Timer
	poll = e.env.Clock.AfterFunc(wakePollInterval, func() {
		// The slot waits for the share, unless a recovery may need the slot.
		if isDeferred && e.catalog.GetCounts().Recovering == 0 {
			isDeferred, deadline = e.wakeOwnReplica(key), e.getTime()+wakeInterval
		}
		if replica := e.replicas[key]; e.getTime() >= deadline || replica != nil && replica.Configuration().Index > configurationIndex {
			done()
		} else {
			poll.Reset(wakePollInterval)
		}
	})
}

func (e *Engine) wakeOwnReplica(key string) (isDeferred bool) {
	replica, isDeferred := e.LoadForSweep(key)
	if replica != nil && !replica.IsOwner() {
		replica.election.startAttempt()
	}
	return isDeferred
}

// Wake has the group find an owner, which brings this replica up to date or tells it of its removal.
func (r *Replica) Wake() {
	// A replica that has just left dormancy has not compared itself with the others, which may be lost.
	if r.IsRecovering() || r.state.Term == location.GetFirstEpoch(r.Configuration()) {
		r.engine.handler.HandleRecoveryDemand(r.key)
	}
	r.engine.Wake(r.key, r.state, r.state.Record, func(*wire.Member) bool { return false }, func() {})
}
