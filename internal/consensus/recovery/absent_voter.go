package recovery

import (
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/clusterstate"
)

// A guarded home shard recovers from a crash without one voter (rule 14). Otherwise one node that stays down after a power failure
// would block the documents of all its shards. migration/shard_guard.go has rule 15, and replication/ended_boots.go rule 16.

// listOmittedIDs returns the members whose answer is missing from required, or was from the first round.
func (s *survey) listOmittedIDs(required round) (omittedIDs []uint64) {
	for _, asked := range required {
		if asked.isMissing() || s.repeated == s.newest.Configuration && s.firstRound.findReport(asked.member.ReplicaId) == nil {
			omittedIDs = append(omittedIDs, asked.member.ReplicaId)
		}
	}
	return omittedIDs
}

// ToleratesAbsentVoter reports whether configuration is that of a home shard whose replicas can recover from a crash without one voter.
func ToleratesAbsentVoter(configuration *wire.Configuration) bool {
	return configuration.ShardGuard != nil && !location.IsMoving(configuration) && len(configuration.Members) >= minShardVoterCount
}

// mayOmitVoter is rule 14.
func (s *survey) mayOmitVoter(required round) bool {
	newest := s.newest.Configuration
	if !ToleratesAbsentVoter(newest) || len(s.listOmittedIDs(required)) > 1 || s.engine.IsIntact(s.key, s.state) {
		return false
	}
	_, pending := s.engine.InspectLog(s.key, s.state)
	for _, asked := range required {
		if !asked.isMissing() && asked.report.Status != wire.ReplicaStatus_REPLICA_STATUS_PRESENT {
			return false
		}
		pending = append(pending, asked.report.GetPending()...)
	}
	return !slices.ContainsFunc(pending, func(logged *wire.Configuration) bool { return logged.Index > newest.Index })
}

// InformFormerVoters gives the unaware voters in the guard of configuration a shard index that supersedes their
// configuration, and calls done for each one that has synced it.
func (r *Recovery) InformFormerVoters(key string, configuration *wire.Configuration, done func()) {
	entry := newShardIndexEntry(key, &wire.Configuration{Generation: configuration.Generation, Index: configuration.ShardGuard.Index})
	r.membership.LazyState().MergeEntries(entry)
	for _, voter := range configuration.ShardGuard.Unaware {
		peer := r.links.GetPeer(voter.Node)
		peer.SendLazyState()
		query := &wire.Query{Key: key, GroupId: configuration.GroupId, ReplicaId: voter.ReplicaId, Generation: configuration.Generation}
		r.batcher.sendQuery(peer, false, query, func(report *wire.Report) {
			if known := report.GetShardIndex(); known != nil && clusterstate.CompareEntries(known, entry) >= 0 {
				done()
			}
		})
	}
}
