package main

import "github.com/bivane/fabric/internal/format/location"

// rules selects a variant. The zero value is what the product does.
type rules struct {
	// isRelease030 selects the generation arithmetic and the tentative registrations of that release.
	isRelease030 bool
	// The other fields each break one rule.
	voidDisksClaim, revivalsAreNumbered, recoversWhileIncomplete, createsWhileIncomplete bool
	conflictsErase, trustsPeers, everyTombstoneErases, conflictsKeep, voidDisksServe     bool
	voidDisksTrustPeers, queriesOmitLineage, commitsTail                                 bool
}

// isVoid reports whether the mounted disk of n lacks a revival for which n has reported.
func (r rules) isVoid(n *node) bool {
	return !r.isRelease030 && !r.voidDisksClaim && n.reportedNumber > n.mounted.reportedNumber
}

// answersAsLost reports whether a replica with own answers LOST to a query from one with asked.
func (r rules) answersAsLost(own, asked record) bool {
	return !r.queriesOmitLineage && location.GetLineage(own.toWire().Configuration).HasForkedFrom(asked.toWire().Configuration.Lineage)
}

func (r rules) judgeReplica(s *state, own replica, other record, source location.Source, isVoid bool) location.Verdict {
	if r.isRelease030 {
		return judgeAsRelease030(s, own, other, source)
	}
	evidence := location.Evidence{Configuration: other.toWire().GetConfiguration(), Source: source}
	if s.revivalNumber > 0 {
		evidence.IsRevived, evidence.IsVoid = true, isVoid
	}
	if r.trustsPeers && source == location.SourcePeer {
		evidence.Source = location.SourceClaim
	}
	verdict := location.JudgeReplica(own.toWire().Configuration, own.getReplicaID(), evidence)
	switch isConflict := verdict == location.VerdictConflict; {
	case isConflict && r.everyTombstoneErases && other.isDeleted, isConflict && r.conflictsErase && source != location.SourcePeer:
		return location.VerdictErase
	case isConflict && r.conflictsKeep:
		return location.VerdictKeep
	}
	return verdict
}

// applyClaim is the home shard's handling of an update.
func (r rules) applyClaim(s *state, claim record, isRecovering bool) {
	known := s.shard.registered
	isSameGroup := claim.groupID == known.groupID
	isAdmitted := location.AdmitsClaim(claim.toWire(), known.toWire(), s.shard.isRegained) && (s.isIncomplete || isSameGroup || claim.isDeleted)
	if r.isRelease030 {
		isAdmitted = admitsAsRelease030(s, claim, isRecovering)
		if isAdmitted && !isSameGroup || isSameGroup && s.shard.isTentative {
			s.shard.isTentative = isRecovering || claim.isDeleted
		}
	}
	if isAdmitted {
		s.shard.registered, s.shard.isRegained = claim, s.shard.isRegained || !isSameGroup
	}
}

// getIssuedGeneration undoes the subtraction by which release 0.3.0 marked a deletion after a revival.
func getIssuedGeneration(r record) uint8 {
	if r.isDeleted {
		return r.generation + 1
	}
	return r.generation
}

func admitsAsRelease030(s *state, claim record, isRecovering bool) bool {
	known := s.shard.registered
	switch {
	case !known.exists() || claim.groupID == known.groupID:
		return !known.exists() || location.IsNewer(claim.toWire(), known.toWire())
	case known.isDeleted && claim.generation/generationsPerRevival > known.generation/generationsPerRevival:
		return true
	case !known.isDeleted && claim.replaced&(1<<known.groupID) != 0:
		return true
	case !s.shard.isTentative || isRecovering || claim.isDeleted:
		return false
	case claim.generation >= known.generation:
		return !known.isDeleted
	default:
		return getIssuedGeneration(known)+generationsPerRevival < s.shard.lineage.getMinGeneration()
	}
}

// judgeAsRelease030 assumes that a replica that has served since its mount has done so after every revival.
func judgeAsRelease030(s *state, own replica, other record, source location.Source) location.Verdict {
	mayHaveServedAfter := own.hasServed && getIssuedGeneration(other) < s.shard.lineage.getMinGeneration()
	isSuccessor := other.groupID == own.groupID || other.replaced&(1<<own.groupID) != 0
	switch {
	case own.isSameHistory(other) && other.isDeleted, other.generation > own.generation && (isSuccessor || !mayHaveServedAfter):
		return location.VerdictErase
	case other.exists() && other.groupID != own.groupID && source != location.SourcePeer:
		return location.VerdictConflict
	default:
		return location.VerdictKeep
	}
}
