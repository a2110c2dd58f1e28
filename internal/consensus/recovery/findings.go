package recovery

import (
	"maps"

	"github.com/bivane/fabric/internal/network/link"
)

type memberKey struct {
	key       string
	replicaID uint64
}

// findings holds what the comparisons have found out, so that a census counts closed groups too.
// Each value is the number of the pass that repeats the comparison. The entry expires when that
// pass ends, unless the pass has renewed it.
type findings struct {
	passNumber      int
	unverifiedPeers map[*link.Peer]int
	deficient       map[memberKey]int
}

func (f *findings) markUnverified(peer *link.Peer) {
	if f.unverifiedPeers == nil {
		f.unverifiedPeers = map[*link.Peer]int{}
	}
	f.unverifiedPeers[peer] = f.passNumber + 1
}

func (f *findings) markDeficient(key string, replicaID uint64) {
	if f.deficient == nil {
		f.deficient = map[memberKey]int{}
	}
	f.deficient[memberKey{key, replicaID}] = f.passNumber + 1
}

func (f *findings) expireEntries() {
	maps.DeleteFunc(f.unverifiedPeers, func(_ *link.Peer, passNumber int) bool { return passNumber <= f.passNumber })
	maps.DeleteFunc(f.deficient, func(_ memberKey, passNumber int) bool { return passNumber <= f.passNumber })
	if len(f.deficient) == 0 {
		f.deficient = nil
	}
}

// IsUnverified reports whether peer may lack any of its replicas: it has restarted or returned, and
// no comparison with it has ended since.
func (r *Recovery) IsUnverified(peer *link.Peer) bool {
	return r.postponed[peer] || r.findings.unverifiedPeers[peer] > 0
}

// IsDeficient reports whether a recent comparison found a replica of key lost, or behind without an owner.
func (r *Recovery) IsDeficient(key string, replicaID uint64) bool {
	return r.findings.deficient[memberKey{key, replicaID}] > 0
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
