package raft

import (
	"go.etcd.io/raft/v3/tracker"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/prefetch"
	"github.com/bivane/fabric/internal/format/wire"
)

// Limits on the data of one append, and on the unacknowledged appends to one member.
const (
	MaxMessageBytes     = 512 << 10
	MaxInflightMessages = 4096
	maxInflightBytes    = 16 << 20
)

// Phase is how a leader replicates to one member.
type Phase = tracker.StateType

const (
	// PhaseProbing looks for the last entry that the member shares with the leader, one append at a time.
	// An acknowledgement leads to PhasePipelining, and a truncated entry to PhaseAwaitingState.
	PhaseProbing = tracker.StateProbe
	// PhasePipelining sends each entry at once. A rejection or an unreachable member leads to PhaseProbing.
	PhasePipelining = tracker.StateReplicate
	// PhaseAwaitingState sends nothing, because only a state transfer can bring the member up to date.
	// An acknowledgement of the state leads to PhasePipelining, and the end of the transfer to PhaseProbing.
	PhaseAwaitingState = tracker.StateSnapshot
)

// Progress is a leader's view of one member's log.
type Progress struct {
	replicaID uint64
	role      wire.Role
	isVoter   bool
	// isThrottled is set from a ThrottledAppend until EndThrottle. It describes the link, so it outlasts a change of phase.
	isThrottled bool
	// wasCurrent is set if the member had synced the whole log before ResumeTerm, and has rejected no append since. If its
	// log still ends at that entry, the entry is on its disk, although the answer to a heartbeat waits for no sync.
	wasCurrent bool
	// flow holds the phase. flow.Match never falls within a term, and Match < Next <= last + 1.
	flow tracker.Progress
	// inflights is the target of flow.Inflights.
	inflights tracker.Inflights
	// confirmedReadCount is the number of the term's read batches that the member has confirmed.
	confirmedReadCount uint64
}

// Phase returns how the leader replicates to the member.
func (p *Progress) Phase() Phase { return p.flow.State }

// MatchIndex returns the last index that the member has acknowledged in this term, or 0.
func (p *Progress) MatchIndex() uint64 { return p.flow.Match }

// NextIndex returns the index of the next entry to send.
func (p *Progress) NextIndex() uint64 { return p.flow.Next }

// WasRetiredEarlier reports whether the member is retired and has acknowledged nothing to this leader.
// It needs none of the leader's entries, which saves the owner after a move the dials to the old region.
func (p *Progress) WasRetiredEarlier() bool {
	return p.role == wire.Role_ROLE_RETIRED && p.flow.Match == 0
}

// StopPipelining makes the leader wait for the answer to each append, because those in flight may be lost.
func (p *Progress) StopPipelining() {
	if p.Phase() == PhasePipelining {
		p.flow.BecomeProbe()
	}
}

// progressList holds the progress of each member, in the order of the applied configuration. It holds
// values, because each pointer would cost an edit a cache miss.
type progressList []Progress

// matchMembers returns the list for members. One that is new gets the flow state initial.
func (l progressList) matchMembers(members []*wire.Member, initial tracker.Progress) progressList {
	matched := make(progressList, len(members))
	for index, member := range members {
		progress := &matched[index]
		if known := l.FindProgress(member.ReplicaId); known != nil {
			*progress = *known
		} else {
			*progress = Progress{replicaID: member.ReplicaId, flow: initial, inflights: *initial.Inflights}
		}
		progress.flow.Inflights = &progress.inflights
		progress.role, progress.isVoter = member.Role, location.IsVoter(member)
	}
	return matched
}

// newProbingFlow returns the flow state of a member that is probed with the entry at nextIndex.
func newProbingFlow(nextIndex uint64) tracker.Progress {
	return tracker.Progress{Next: nextIndex, Inflights: tracker.NewInflights(MaxInflightMessages, maxInflightBytes)}
}

// FindProgress returns the progress of the member replicaID, or nil. It is valid until UpdateMembers.
func (l progressList) FindProgress(replicaID uint64) *Progress {
	for index := range l {
		if progress := &l[index]; progress.replicaID == replicaID {
			return progress
		}
	}
	return nil
}

// hasQuorum reports whether the voters that satisfy counts are a majority of each half of the configuration.
func (l progressList) hasQuorum(counts func(*Progress) bool) bool {
	var tally location.Tally
	for index := range l {
		if progress := &l[index]; progress.isVoter {
			tally.AddVoter(progress.role, counts(progress))
		}
	}
	return tally.HasQuorum()
}

// PrefetchProgress brings the list into the processor's cache.
func (l progressList) PrefetchProgress() { prefetch.Slice(l) }
