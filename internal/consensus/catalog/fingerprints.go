package catalog

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Fingerprint names a closed replica of a document, and stands for everything that a survey would learn of it. Two replicas
// with equal fingerprints have one settled configuration, one term and one log (rule 12 of docs/internals/consensus.md).
type Fingerprint struct {
	Position uint64
	// Hash is 0 if the replica has no fingerprint.
	Hash uint64
}

// Summary is what the catalog knows of an active replica without decoding its state.
type Summary struct {
	Key string
	// Fingerprint has no hash while the replica is loaded.
	Fingerprint
	Placement                          *Placement
	IsRecovering, MayHaveMissedRemoval bool
}

// computeHash returns the hash in the fingerprint of state, or 0 if a survey would report more than that holds.
func computeHash(key string, state *wire.ReplicaState) uint64 {
	configuration := state.Record.Configuration
	isBehindMinimum := state.CheckpointTerm < state.MinimumTerm || state.CheckpointTerm == state.MinimumTerm && state.CheckpointIndex < state.MinimumIndex
	if state.HasTail || isBehindMinimum || location.IsShardKey(key) || location.IsMoving(configuration) || configuration.Deleted ||
		len(configuration.Members) < location.MinVoterCount || location.FindMember(configuration, state.ReplicaId) == nil {
		return 0
	}
	for _, member := range configuration.Members {
		if member.Role != wire.Role_ROLE_VOTER {
			return 0
		}
	}
	// The random group ID stands for the key.
	encoded := make([]byte, 0, 128)
	for _, field := range [...]uint64{
		configuration.GroupId, configuration.Generation, configuration.Term, configuration.Index, state.Term, state.CheckpointTerm, state.CheckpointIndex,
	} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	for _, revivalID := range configuration.Lineage {
		encoded = binary.LittleEndian.AppendUint64(encoded, revivalID)
	}
	return xxhash.Sum64(encoded) | 1
}

// Describes reports whether f, which has a hash, is the fingerprint that the replica of key with state has when it is closed.
func (f Fingerprint) Describes(key string, state *wire.ReplicaState) bool {
	return f.Hash == computeHash(key, state)
}

// HasFingerprint reports whether the stored replica of key is a settled voter of a document, and has neither a tail nor a minimum to reach.
func (c *Catalog) HasFingerprint(key string) bool {
	found := c.entries.findEntry(key)
	return found != nil && found.hash != 0
}

// ScanSummaries visits the next active replicas from cursor on, as many as suit one turn, and moves cursor past them.
// It reports whether it has reached the end. visit must not change the catalog.
func (c *Catalog) ScanSummaries(cursor *Cursor, visit func(Summary)) (isComplete bool) {
	scannedCount := 0
	return c.entries.scanEntries(cursor, func(e *entry) bool {
		flags := c.getCurrentFlags(e)
		summary := Summary{
			Key: e.getKey(), Fingerprint: Fingerprint{Position: e.position}, Placement: e.placement,
			IsRecovering: e.hasFlag(flagRecovering), MayHaveMissedRemoval: flags&flagMayHaveMissedRemoval != 0,
		}
		if !e.hasFlag(flagPinned) {
			summary.Hash = e.hash
		}
		visit(summary)
		scannedCount++
		return scannedCount < maxScannedCount
	})
}

// findClosedEntry returns the entry of the replica that is not loaded and has fingerprint, or nil.
func (c *Catalog) findClosedEntry(fingerprint Fingerprint) *entry {
	entries, index, _ := c.entries.findIndex(Cursor{position: fingerprint.Position})
	for ; index < len(*entries) && (*entries)[index].position == fingerprint.Position; index++ {
		if e := &(*entries)[index]; e.hash == fingerprint.Hash && e.hash != 0 && !e.hasFlag(flagPinned) {
			return e
		}
	}
	return nil
}

// MatchFingerprint compares the fingerprint of another node's replica with this node's. The caller syncs before it replies.
func (c *Catalog) MatchFingerprint(fingerprint Fingerprint) wire.FingerprintMatch {
	switch found := c.findClosedEntry(fingerprint); {
	case found == nil:
		return wire.FingerprintMatch_FINGERPRINT_MATCH_DIFFERENT
	case found.hasFlag(flagRecovering):
		return wire.FingerprintMatch_FINGERPRINT_MATCH_RECOVERING
	default:
		c.RevokeClaim(found.getKey())
		return wire.FingerprintMatch_FINGERPRINT_MATCH_INTACT
	}
}
