package recovery

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// A document's voter is missing if its node has started without it. That boot can never create it (I7), so the finding needs no
// second survey. An empty disk concerns every shared document, and the repairer replaces such voters in batches, without an owner.

// MissingVoter is the result of FindMissingVoter.
type MissingVoter struct {
	ReplicaID uint64
	// FoundAt is when this node found the first missing voter of that boot.
	FoundAt time.Duration
}

// missingVoters holds the findings about one boot of a peer.
type missingVoters struct {
	peer    *link.Peer
	bootID  uint64
	foundAt time.Duration
	// replicaIDs is keyed by the document's key.
	replicaIDs map[string]uint64
}

func (v *missingVoters) describes(peer *link.Peer) bool {
	return v.peer == peer && v.bootID == peer.BootID()
}

// FindMissingVoter returns the voter of key that a comparison has found missing. The group may have replaced it since.
func (r *Recovery) FindMissingVoter(key string) (voter MissingVoter, isFound bool) {
	for _, found := range r.missing {
		if replicaID := found.replicaIDs[key]; replicaID != 0 && found.describes(found.peer) {
			return MissingVoter{replicaID, found.foundAt}, true
		}
	}
	return MissingVoter{}, false
}

// ClearMissingVoters frees all findings. The caller has checked that none is about a present member.
func (r *Recovery) ClearMissingVoters() { r.missing = nil }

func (r *Recovery) isMissingVoter(key string, replicaID uint64) bool {
	voter, isFound := r.FindMissingVoter(key)
	return isFound && voter.ReplicaID == replicaID
}

// mayHaveMissingVoter reports whether owner knows a member to be lost, or has one on a node that lacks other voters.
func (r *Recovery) mayHaveMissingVoter(owner *replication.Replica) bool {
	return slices.ContainsFunc(owner.Configuration().Members, func(member *wire.Member) bool {
		status := owner.MemberStatus(member.ReplicaId)
		return status.IsLost || slices.ContainsFunc(r.missing, func(found *missingVoters) bool { return found.describes(status.Peer) })
	})
}

// addMissingVoter replaces any earlier finding about key.
func (r *Recovery) addMissingVoter(key string, peer *link.Peer, replicaID uint64) {
	r.deleteMissingVoter(key)
	index := slices.IndexFunc(r.missing, func(found *missingVoters) bool { return found.describes(peer) })
	if index < 0 {
		r.missing = slices.DeleteFunc(r.missing, func(found *missingVoters) bool { return found.peer == peer })
		index, r.missing = len(r.missing), append(r.missing, &missingVoters{peer, peer.BootID(), r.env.Clock.Now(), map[string]uint64{}})
	}
	found := r.missing[index]
	found.replicaIDs[key] = replicaID
	r.handler.HandleMissingVoter(found.foundAt == r.env.Clock.Now())
}

func (r *Recovery) deleteMissingVoter(key string) {
	for _, found := range r.missing {
		delete(found.replicaIDs, key)
	}
}

// deleteReplacedVoter frees the finding about key if configuration no longer has that voter.
func (r *Recovery) deleteReplacedVoter(key string, configuration *wire.Configuration) {
	if voter, isFound := r.FindMissingVoter(key); isFound && location.IsRemoved(configuration, voter.ReplicaID) {
		r.deleteMissingVoter(key)
	}
}

// recordMissingVoter reports whether the only answer of a comparison shows a missing voter, which it then leaves to the repairer.
func (s *survey) recordMissingVoter(answers round) bool {
	if s.isFull() || len(answers) != 1 || location.IsShardKey(s.key) || s.newest.Configuration.Deleted {
		return false
	}
	only := answers[0]
	if !only.isLost() || only.report.Quarantined || !location.IsVoter(only.member) ||
		only.member.BootId == only.peer.BootID() || s.membership.IsLost(only.member.Node) {
		return false
	}
	s.addMissingVoter(s.key, only.peer, only.member.ReplicaId)
	return true
}

// HandleUnrepairedLoss takes over the knowledge of a leader that has stopped before it replaced the lost replicaID on peer.
func (r *Recovery) HandleUnrepairedLoss(key string, peer *link.Peer, replicaID uint64) {
	if !r.isMissingVoter(key, replicaID) {
		r.HandleQuarantinedMember(key, peer, replicaID)
	}
}
