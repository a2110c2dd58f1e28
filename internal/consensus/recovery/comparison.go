package recovery

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// longAbsence is shorter than the time for which an owner retries a member before it unloads.
	longAbsence = 2 * time.Second
	// A comparison lets the open groups and the recoveries of both nodes go first, within these bounds.
	minComparisonDelay = time.Second
	maxComparisonDelay = 10 * time.Second
	// From a delay of maxComparisonLoad, the requests that have waited for the peer go first too. Each document that they
	// write has no fingerprint until it closes, and would need a survey.
	maxComparisonLoad = time.Millisecond
	// resetComparisonDelay limits the passes that an unstable link causes.
	resetComparisonDelay = 20 * time.Second
)

// comparisons selects the work of one pass: all replicas shared with some peers, and single ones.
type comparisons struct {
	peers    map[*link.Peer]bool
	replicas map[sharedReplica]bool
}

type sharedReplica struct {
	key  string
	peer *link.Peer
}

func newComparisons() comparisons {
	return comparisons{map[*link.Peer]bool{}, map[sharedReplica]bool{}}
}

func (c comparisons) includesReplica(key string, peer *link.Peer) bool {
	return c.peers[peer] || c.replicas[sharedReplica{key, peer}]
}

// absence is a period in which a peer is unavailable.
type absence struct {
	startedAt      time.Duration
	hasMissedQuery bool
	// wasShared is set if the peer shared a group with this node at startedAt.
	wasShared bool
}

// getAbsence returns the running absence of peer, which it starts if there is none.
func (r *Recovery) getAbsence(peer *link.Peer) *absence {
	if r.absences[peer] == nil {
		r.absences[peer] = &absence{startedAt: r.env.Clock.Now(), wasShared: r.engine.Catalog().CountShared(peer) > 0}
	}
	return r.absences[peer]
}

// HandleRestart compares every replica shared with peer, whose disk may now be old or empty.
func (r *Recovery) HandleRestart(peer *link.Peer) {
	r.heldTokens.observeBoot(peer)
	delete(r.cutLinks.received, peer)
	r.scheduleComparison(peer)
}

func (r *Recovery) scheduleComparison(peer *link.Peer) {
	if r.engine.Catalog().CountShared(peer) > 0 && !r.postponed[peer] {
		r.postponed[peer] = true
		r.compareAfterRecovery(peer, r.env.Clock.Now()+maxComparisonDelay)
	}
}

func (r *Recovery) compareAfterRecovery(peer *link.Peer, deadline time.Duration) {
	r.env.Clock.AfterFunc(minComparisonDelay, func() {
		isLoaded := r.env.Admission.GetDelay(admission.Read) >= maxComparisonLoad
		if (peer.IsRecovering() || r.links.Self().IsRecovering() || isLoaded) && r.env.Clock.Now() < deadline {
			r.compareAfterRecovery(peer, deadline)
			return
		}
		delete(r.postponed, peer)
		r.retryDelay = minRetryDelay
		r.VerifyAgain(peer)
		r.sweep.RequestUrgentPass(0)
	})
}

// HandleReset compares with peer after resetComparisonDelay. A paused node sees no peer as absent, and
// this is its only sign that its replicas may have been replaced.
func (r *Recovery) HandleReset(peer *link.Peer) {
	r.cutLinks.handleReset(peer)
	if r.engine.Catalog().CountShared(peer) > 0 {
		r.next.peers[peer] = true
		r.sweep.RequestPass(resetComparisonDelay)
	}
}

// HandleHealthChange resumes the recoveries that wait for peer, and compares after a long absence.
func (r *Recovery) HandleHealthChange(peer *link.Peer) {
	r.cutLinks.scheduleAnnouncement()
	if !peer.IsAvailable() {
		r.getAbsence(peer)
		return
	}
	ended := r.absences[peer]
	if ended == nil {
		return
	}
	delete(r.absences, peer)
	if ended.hasMissedQuery || r.env.Clock.Now()-ended.startedAt >= longAbsence {
		r.scheduleComparison(peer)
	}
	// The peer may not have noticed its absence, during which it was sent nothing. One that returns without a connection has
	// restarted, and its recovery finds every earlier removal. A request would cost it a handshake with each node that suspected it (I10).
	if peer.IsConnected() || ended.wasShared {
		peer.Send(&wire.Message{Body: &wire.Message_ComparisonRequest{ComparisonRequest: &wire.ComparisonRequest{}}})
	}
	if r.engine.Catalog().CountShared(peer) > 0 {
		r.retryRecoveries()
	}
}

// HandleMemberBehind compares the replica of key with peer in the next pass, or all of them when peer returns.
func (r *Recovery) HandleMemberBehind(key string, peer *link.Peer) {
	if peer.IsAvailable() {
		r.compareAgain(key, peer)
	} else {
		r.getAbsence(peer).hasMissedQuery = true
	}
}

// compareAgain compares the replica of key with peer in the next pass.
func (r *Recovery) compareAgain(key string, peer *link.Peer) {
	r.next.replicas[sharedReplica{key, peer}] = true
	r.sweep.RequestPass(r.retryDelay)
}

// watchDiskSpace ends the backoff of the passes when the disk pressure of peer falls, because a closed group catches up only in a pass.
func (r *Recovery) watchDiskSpace(peer *link.Peer) {
	if pressure := peer.GetDiskPressure(); pressure != host.PressureNone {
		r.awaitedPressures[peer] = max(r.awaitedPressures[peer], pressure)
		r.spaceTimer.RunWithin(minRetryDelay)
	}
}

func (r *Recovery) checkAwaitedSpace() {
	for peer, pressure := range r.awaitedPressures {
		if peer.GetDiskPressure() < pressure {
			r.retryDelay = minRetryDelay
			r.sweep.RequestPass(0)
			return
		}
	}
	if len(r.awaitedPressures) > 0 {
		r.spaceTimer.RunWithin(minRetryDelay)
	}
}
