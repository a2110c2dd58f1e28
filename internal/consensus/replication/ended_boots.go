package replication

import (
	"slices"
)

// A voter of a home shard may recover on an old disk without asking this replica (rule 14 of docs/internals/consensus.md), so no
// vote or acknowledgement may outlast the boot that gave it (rule 16). Any quorum includes a member that the voter did ask,
// and that member passes on the new boot before its own response (rule 9).

// admitResponse precedes each response of sender to the replica of a home shard. It starts a new term and returns false if the
// replica counts on an ended boot, or has to replicate to a sender that may have lost what it acknowledged.
func (r *Replica) admitResponse(sender *endpoint) bool {
	isObsolete := func(member endpoint) bool {
		if member.responderBootID == 0 || member.responderBootID == member.peer.BootID() {
			return false
		}
		progress := r.findProgress(member.replicaID)
		return r.core.CountsOn(member.replicaID) || member.replicaID == sender.replicaID && progress != nil && progress.MatchIndex() > 0
	}
	if slices.ContainsFunc(r.endpoints, isObsolete) {
		r.election.campaignWithoutPreVote()
		return false
	}
	sender.responderBootID = sender.peer.BootID()
	return true
}
