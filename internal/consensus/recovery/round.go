package recovery

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// fences counts the removals, each of which makes all answers obsolete (rule 9).
type fences struct{ removalCount uint64 }

// fenceVersion changes with each fence that concerns a peer's answers. The boot ID of a peer also changes
// when a third node reports a later boot.
type fenceVersion struct{ bootID, removalCount uint64 }

func (f *fences) getVersion(peer *link.Peer) fenceVersion {
	return fenceVersion{peer.BootID(), f.removalCount}
}

// answer is the result of one query.
type answer struct {
	member *wire.Member
	peer   *link.Peer
	// report is nil until it arrives, and after a failed query.
	report    *wire.Report
	isAwaited bool
	// version is that of peer when the query ended, or until then, when it was sent.
	version fenceVersion
}

func (a *answer) isLost() bool { return a.report.GetStatus() == wire.ReplicaStatus_REPLICA_STATUS_LOST }

func (a *answer) isMissing() bool { return a.report == nil }

func (a *answer) getLastPosition() raft.Position {
	return raft.Position{Term: a.report.LastTerm, Index: a.report.LastIndex}
}

// round holds one answer for each replica that a survey has asked since it last started over.
type round []*answer

func (r round) findAnswer(replicaID uint64) *answer {
	for _, asked := range r {
		if asked.member.ReplicaId == replicaID {
			return asked
		}
	}
	return nil
}

func (r round) findReport(replicaID uint64) *wire.Report {
	if found := r.findAnswer(replicaID); found != nil {
		return found.report
	}
	return nil
}

func (r round) isAwaited() bool {
	return slices.ContainsFunc(r, func(a *answer) bool { return a.isAwaited })
}

// isFenced reports whether a query precedes a removal, or has ended with a boot that is no longer current.
func (r round) isFenced(current *fences) bool {
	return slices.ContainsFunc(r, func(a *answer) bool {
		// A query may be what makes the peer's boot known.
		return a.version.removalCount != current.removalCount || !a.isAwaited && a.version != current.getVersion(a.peer)
	})
}

// hasLossSince reports whether a replica that answered in the earlier round is now lost. A node that
// gives up a damaged replica keeps its boot, but has forgotten as much as after a restart on an empty disk.
// A learner that had no state in the earlier round may have had some in between.
func (r round) hasLossSince(earlier round) bool {
	return slices.ContainsFunc(earlier, func(before *answer) bool {
		after := r.findAnswer(before.member.ReplicaId)
		return after != nil && after.isLost() && !before.isMissing() &&
			(!before.isLost() || after.report.Quarantined && !before.report.Quarantined)
	})
}

func (r round) listSilentPeers() (peers []*link.Peer) {
	for _, asked := range r {
		if asked.isMissing() {
			peers = append(peers, asked.peer)
		}
	}
	return peers
}

func (r round) getHighestTerm() (term uint64) {
	for _, asked := range r {
		term = max(term, asked.report.GetTerm())
	}
	return term
}

// selectVoters returns the answers of the voters of configuration.
func (r round) selectVoters(configuration *wire.Configuration) round {
	return slices.DeleteFunc(slices.Clone(r), func(a *answer) bool { return !location.HasVoter(configuration, a.member.ReplicaId) })
}

// isIntact reports whether the round has answers, and all are from intact replicas.
func (r round) isIntact() bool {
	return len(r) > 0 && !slices.ContainsFunc(r, func(a *answer) bool { return !a.report.GetIntact() })
}

func (r round) countLostDomains() int {
	domains := map[string]bool{}
	for _, asked := range r {
		if asked.isLost() {
			domains[asked.member.Node.FailureDomain] = true
		}
	}
	return len(domains)
}
