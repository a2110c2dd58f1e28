package repair

import (
	"math"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// minWriteLimit is the pressure up to which a disk takes every write.
var minWriteLimit = host.GetGrowthLimit(math.MaxUint64)

// needsOwnSpace reports whether the group of key admits some write only because the replica ownID has the space for it. An owner
// admits a write if a quorum has at most the host.DiskPressure that its size allows, so this compares the quorums for each limit.
func (r *Repairer) needsOwnSpace(key string, configuration *wire.Configuration, ownID uint64, isOtherServing func(*wire.Member) bool) bool {
	getPressure := func(member *wire.Member) host.DiskPressure { return r.Links.GetPeer(member.Node).GetDiskPressure() }
	if location.IsShardKey(key) || !slices.ContainsFunc(configuration.Members, func(member *wire.Member) bool { return getPressure(member) > minWriteLimit }) {
		return false
	}
	hasQuorumWithSpace := func(limit host.DiskPressure, countsOwn bool) bool {
		return r.Recovery.HasConnectedQuorum(configuration, func(member *wire.Member) bool {
			return getPressure(member) <= limit && (isOtherServing(member) || countsOwn && member.ReplicaId == ownID)
		})
	}
	for limit := minWriteLimit; limit <= host.PressureExhausted; limit++ {
		if hasQuorumWithSpace(limit, true) && !hasQuorumWithSpace(limit, false) {
			return true
		}
	}
	return false
}
