package recovery

import (
	"maps"

	"github.com/bivane/fabric/internal/network/link"
)

type memberKey struct {
	key       string
	replicaID uint64
}

// deficiency is a finding about one replica.
type deficiency struct {
	passNumber int
	// behindEpoch is 0 for a lost replica. Otherwise the replica was behind in a group whose last owner had this epoch.
	behindEpoch uint64
}

// findings holds what the comparisons have found out, so that a census counts closed groups too.
// Each entry has the number of the pass that repeats the comparison. The entry expires when that
// pass ends, unless the pass has renewed it.
type findings struct {
	passNumber      int
	unverifiedPeers map[*link.Peer]int
	deficient       map[memberKey]deficiency
	// deficientKeys has the highest passNumber in deficient for each key.
	deficientKeys map[string]int
}

func (f *findings) markUnverified(peer *link.Peer) {
	if f.unverifiedPeers == nil {
		f.unverifiedPeers = map[*link.Peer]int{}
	}
	f.unverifiedPeers[peer] = f.passNumber + 1
}

// markDeficient marks a lost replica.
func (f *findings) markDeficient(key string, replicaID uint64) { f.markBehind(key, replicaID, 0) }

func (f *findings) markBehind(key string, replicaID, epoch uint64) {
	if f.deficient == nil {
		f.deficient, f.deficientKeys = map[memberKey]deficiency{}, map[string]int{}
	}
	f.deficient[memberKey{key, replicaID}], f.deficientKeys[key] = deficiency{f.passNumber + 1, epoch}, f.passNumber+1
}

func (f *findings) expireEntries() {
	maps.DeleteFunc(f.unverifiedPeers, func(_ *link.Peer, passNumber int) bool { return passNumber <= f.passNumber })
	maps.DeleteFunc(f.deficient, func(_ memberKey, found deficiency) bool { return found.passNumber <= f.passNumber })
	maps.DeleteFunc(f.deficientKeys, func(_ string, passNumber int) bool { return passNumber <= f.passNumber })
	if len(f.deficient) == 0 {
		f.deficient, f.deficientKeys = nil, nil
	}
}

// IsUnverified reports whether peer may lack any of its replicas: it has restarted or returned, and
// no comparison with it has ended since.
func (r *Recovery) IsUnverified(peer *link.Peer) bool {
	return r.postponed[peer] || r.findings.unverifiedPeers[peer] > 0
}

// HasFindings is false only if IsDeficient and IsBehind are false for every replica of key.
func (r *Recovery) HasFindings(key string) bool {
	_, hasMissingVoter := r.FindMissingVoter(key)
	return hasMissingVoter || r.findings.deficientKeys[key] > 0
}

// IsDeficient reports whether a recent comparison found a replica of key lost.
func (r *Recovery) IsDeficient(key string, replicaID uint64) bool {
	found, isMarked := r.findings.deficient[memberKey{key, replicaID}]
	return isMarked && found.behindEpoch == 0 || r.isMissingVoter(key, replicaID)
}

// IsBehind reports whether a recent comparison found a replica of key behind without an owner, and the group has had no new owner
// since. An owner sends the missing entries, and reports the members that stay behind.
func (r *Recovery) IsBehind(key string, replicaID uint64) bool {
	epoch := r.findings.deficient[memberKey{key, replicaID}].behindEpoch
	return epoch != 0 && r.engine.Catalog().FindState(key).GetRecord().GetEpoch() <= epoch
}

// HandleQuarantinedMember counts the replica as deficient. The comparisons renew that until it is replaced.
func (r *Recovery) HandleQuarantinedMember(key string, peer *link.Peer, replicaID uint64) {
	r.findings.markDeficient(key, replicaID)
	r.compareAgain(key, peer)
}

// VerifyAgain compares every replica shared with peer in the next pass. Until then peer is unverified.
func (r *Recovery) VerifyAgain(peer *link.Peer) {
	r.findings.markUnverified(peer)
	r.next.peers[peer] = true
	r.sweep.RequestPass(r.retryDelay)
}
