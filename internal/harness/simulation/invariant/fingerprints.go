package invariant

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
)

// noteMatches counts a peer that has found a fingerprint equal as a reporter for the replica.
func (b *bootHistory) noteMatches(answered namedCall, matches []wire.FingerprintMatch) {
	for _, batch := range b.queries[answered] {
		if len(matches) != len(batch.Positions) {
			continue // The reply is to a call of another boot or machine.
		}
		for index, position := range batch.Positions {
			replica := b.replicas[b.storedByPosition[position].name]
			if replica == nil || matches[index] == wire.FingerprintMatch_FINGERPRINT_MATCH_DIFFERENT {
				continue
			}
			if !slices.Contains(replica.reporters, answered.peerName) {
				replica.reporters = append(replica.reporters, answered.peerName)
			}
		}
	}
}

// checkRecoveryMarks checks each recovery by a fingerprint. Such a replica has no minimum, so its own log must have
// everything that was committed before the boot (I8).
func (b *bootHistory) checkRecoveryMarks(marks *wire.RecoveryMarks) {
	for _, position := range marks.Positions {
		stored := b.storedByPosition[position]
		key, replica := stored.key, b.replicas[stored.name]
		// The replica may have been written since, in the same turn.
		if replica == nil || !replica.isRecovering {
			continue
		}
		replica.isRecovering = false
		state := ReadState(b.written, key)
		if state == nil {
			continue // It was removed in the same turn, or damage has erased its state.
		}
		b.checkReporters(key, replica)
		if last := (raft.Position{Term: state.CheckpointTerm, Index: state.CheckpointIndex}); last.IsBefore(replica.committed) && !b.mayLackSyncedKeys(key) {
			b.monitor.reportf("I8 recovery of a stale log by its fingerprint", "%s recovered %s at %v, which had committed %v", b.node, key, last, replica.committed)
		}
	}
}
