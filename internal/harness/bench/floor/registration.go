package floor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/network/overlay"
)

// homeShard is a home shard whose voters follow the ring, and whose owner is the voter nearest to a quorum.
type homeShard struct {
	owner     int
	quorumRTT time.Duration
}

func listHomeShards(world *geography.Map) (shards []homeShard) {
	ringIDs, ring := make([]uint64, len(world.Sites)), make([]int, len(world.Sites))
	for index, site := range world.Sites {
		ringIDs[index], ring[index] = overlay.ComputeRingID(site.Name), index
	}
	slices.SortFunc(ring, func(a, b int) int { return cmp.Compare(ringIDs[a], ringIDs[b]) })
	for index := range location.ShardCount {
		first, _ := slices.BinarySearchFunc(ring, location.Position(location.ShardKey(index)), func(site int, position uint64) int {
			return cmp.Compare(ringIDs[site], position)
		})
		shards = append(shards, chooseShardOwner(world, chooseShardVoters(world, slices.Concat(ring[first:], ring[:first]))))
	}
	return shards
}

func chooseShardVoters(world *geography.Map, successors []int) (voters []int) {
	for _, site := range successors {
		if !slices.ContainsFunc(voters, func(voter int) bool { return world.Sites[voter].FailureDomain == world.Sites[site].FailureDomain }) {
			if voters = append(voters, site); len(voters) == location.ShardVoterCount {
				return voters
			}
		}
	}
	return voters[:min(len(voters), location.MinShardVoterCount)]
}

func chooseShardOwner(world *geography.Map, voters []int) homeShard {
	best, rtts := homeShard{quorumRTT: math.MaxInt64}, make([]time.Duration, len(voters))
	for _, owner := range voters {
		for index, voter := range voters {
			rtts[index] = world.RTT(owner, voter)
		}
		if slices.Sort(rtts); rtts[len(voters)/2] < best.quorumRTT {
			best = homeShard{owner, rtts[len(voters)/2]}
		}
	}
	return best
}

// GetRegistrationPath returns how long the home shard of documentID takes to register a creation at entrySite.
func (m *Model) GetRegistrationPath(entrySite int, documentID string) time.Duration {
	shard := m.shards[location.HomeShardIndex(location.DocumentKey(documentID))]
	return m.rtts[entrySite][shard.owner] + shard.quorumRTT
}
