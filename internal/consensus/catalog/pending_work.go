package catalog

import (
	"math"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// HasOwnerDuties reports whether the owner has a move, a deletion or a revival to finish or a record to publish.
func HasOwnerDuties(state *wire.ReplicaState) bool {
	configuration := state.Record.Configuration
	return configuration.TargetOwnerId != 0 || configuration.Deleted || !IsPublished(state) || len(configuration.Members) == 1
}

// HasPendingWork reports whether the replica with state must find its group an owner although no request asks for one.
func HasPendingWork(state *wire.ReplicaState) bool {
	return state.Record.OwnerId == state.ReplicaId && HasOwnerDuties(state) ||
		location.IsMoving(state.Record.Configuration) || state.Record.Configuration.Deleted
}

// IsPublished reports whether the home shard has acknowledged the owner and configuration of state.
// It is meaningful on the owner only.
func IsPublished(state *wire.ReplicaState) bool {
	return state.PublishedIndex == state.Record.Configuration.Index
}

// MayBeDisplaced reports whether the replica with state is the last owner of a group that a repair has moved from its home sites.
func MayBeDisplaced(state *wire.ReplicaState) bool {
	return state.Record.OwnerId == state.ReplicaId && len(state.Record.Configuration.HomeSites) > 0
}

// MayHaveMissedRemoval reports whether the replica with state may have left its group without a failure of any link.
// A non-voter is about to leave. One that has learned of no commit may have been replaced while it was
// dormant, when no comparison covered it.
func MayHaveMissedRemoval(state *wire.ReplicaState) bool {
	return !location.HasVoter(state.Record.Configuration, state.ReplicaId) || state.Commit == 1
}

// GetOpenDuties returns a mask of the wire.Duty values that the replica of key with state may have pending. Any
// entry of its tail may be a change. state may be nil.
func (c *Catalog) GetOpenDuties(key string, state *wire.ReplicaState) uint8 {
	const archiveBit = 1 << wire.Duty_DUTY_ARCHIVE
	configuration, mask := state.GetRecord().GetConfiguration(), uint8(math.MaxUint8)
	if configuration == nil || configuration.Deleted || location.IsShardKey(key) {
		return 0
	}
	if !state.HasTail && state.SettledGeneration == configuration.Generation {
		mask = ^uint8(state.SettledDuties)
	}
	if archiveID := c.env.ArchiveIDs[configuration.Residency]; archiveID == 0 {
		mask &^= archiveBit
	} else if state.SettledArchiveId < archiveID {
		mask |= archiveBit
	}
	return mask
}

// ReviewDuties updates Duties.OpenMask after a change of host.Environment.ArchiveIDs, for the next replicas from cursor.
func (c *Catalog) ReviewDuties(cursor *Cursor, maxCount int) (isComplete bool) {
	return c.entries.scanEntries(cursor, func(e *entry) bool {
		e.duties.OpenMask = c.GetOpenDuties(e.getKey(), c.decodeEntry(e))
		maxCount--
		return maxCount > 0
	})
}

// Duties is the part of a replica's resident entry that package duty reads and writes. It is the index of that package's
// backlog, which therefore needs no memory of its own however large it is.
type Duties struct {
	// PendingSince and RetryAt are in seconds of the clock, and 0 while no duty is known to be pending.
	PendingSince, RetryAt int32
	AttemptCount          uint8
	// OpenMask is the result of GetOpenDuties for the stored state. Only the catalog writes it.
	OpenMask   uint8
	ownerIndex int8
	// labelIndex is that of the residency in host.Environment.Labels, or -1.
	labelIndex int8
}

// GetResidency returns that of the replica with duties.
func (c *Catalog) GetResidency(duties *Duties) string {
	if duties.labelIndex < 0 {
		return ""
	}
	return c.env.Labels[duties.labelIndex]
}

// FindDuties returns nil if key has no active replica. The pointer is valid until the next creation or deletion of one.
func (c *Catalog) FindDuties(key string) *Duties {
	if found := c.entries.findEntry(key); found != nil {
		return &found.duties
	}
	return nil
}

// ScanDuties is ScanSummaries for the replicas that have an open duty in mask, and resets the Duties of the others. It also
// stops when visit returns false. owner is the peer of the owner in the stored state, or nil.
func (c *Catalog) ScanDuties(cursor *Cursor, mask uint8, visit func(key string, duties *Duties, owner *link.Peer, isLoaded bool) bool) (isComplete bool) {
	scannedCount := 0
	return c.entries.scanEntries(cursor, func(e *entry) bool {
		scannedCount++
		if duties := &e.duties; duties.OpenMask&mask != 0 {
			var owner *link.Peer
			if duties.ownerIndex >= 0 {
				owner = e.placement.Peers[duties.ownerIndex]
			}
			return visit(e.getKey(), duties, owner, e.hasFlag(flagPinned)) && scannedCount < maxScannedCount
		} else if duties.PendingSince != 0 {
			duties.PendingSince, duties.RetryAt, duties.AttemptCount = 0, 0, 0
		}
		return scannedCount < maxScannedCount
	})
}

func computeFlags(state *wire.ReplicaState) (flags entryFlags) {
	if HasPendingWork(state) {
		flags |= flagPending
	}
	if state.HasTail {
		flags |= flagHasTail
	}
	if MayBeDisplaced(state) {
		flags |= flagDisplaced
	}
	if MayHaveMissedRemoval(state) {
		flags |= flagMayHaveMissedRemoval
	}
	return flags
}
