package catalog

import (
	"iter"
	"maps"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Class identifies the replicas of documents that have the same nodes in the same order, the same owner among those, and
// the same residency. Only a replica that is closed, has recovered and hasStableConfiguration has one. A question about
// the health of groups is asked once for each Class, without decoding the states of the others.
type Class struct {
	Placement              *Placement
	ownerIndex, labelIndex int8
}

// hasStableConfiguration reports whether state is of a voter of an ordinary document whose members are all voters that stay.
func hasStableConfiguration(key string, state *wire.ReplicaState) bool {
	configuration := state.Record.Configuration
	return !location.IsShardKey(key) && !location.IsMoving(configuration) && !configuration.Deleted && !configuration.CreatedByRestore &&
		location.HasVoter(configuration, state.ReplicaId) &&
		!slices.ContainsFunc(configuration.Members, func(member *wire.Member) bool { return member.Role != wire.Role_ROLE_VOTER || member.Leaving })
}

// getClass returns the zero Class if e has none.
func (e *entry) getClass() Class {
	if e.flags&(flagStable|flagPinned|flagRecovering) != flagStable {
		return Class{}
	}
	return Class{e.placement, e.duties.ownerIndex, e.duties.labelIndex}
}

// FindClass returns the zero Class unless key has an active replica with a Class.
func (c *Catalog) FindClass(key string) Class {
	if found := c.entries.findEntry(key); found != nil {
		return found.getClass()
	}
	return Class{}
}

func (c *Catalog) recordAllocation(state *wire.ReplicaState) {
	member := location.FindMember(state.Record.Configuration, state.ReplicaId)
	if lastUnixMs, isKnown := c.lastAllocationsUnixMs[member.GetBootId()]; !isKnown || member.GetAllocationUnixMs() > lastUnixMs {
		c.lastAllocationsUnixMs[member.GetBootId()] = member.GetAllocationUnixMs()
	}
}

// ListAllocations yields each boot ID for which a replica was allocated that has been active since Open, and the time of the last such allocation.
func (c *Catalog) ListAllocations() iter.Seq2[uint64, int64] {
	return func(yield func(bootID uint64, lastUnixMs int64) bool) {
		for _, bootID := range slices.Sorted(maps.Keys(c.lastAllocationsUnixMs)) {
			if !yield(bootID, c.lastAllocationsUnixMs[bootID]) {
				return
			}
		}
	}
}
