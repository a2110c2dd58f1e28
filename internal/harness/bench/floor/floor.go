// Package floor computes the lowest ack latency that the map allows.
package floor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/placement"
)

// followTolerance is how far above the floor an owner's path may be once a document has followed.
const followTolerance = 10 * time.Millisecond

// Model holds the RTTs of a map, without jitter or faults. Sites are indexes into the map.
type Model struct {
	rtts [][]time.Duration
	// replicaRTTs[s] is the RTT from s to its nearest site in another failure domain.
	replicaRTTs []time.Duration
	// shards is indexed like the home shards.
	shards []homeShard
}

// NewModel returns the model of a map that has at least two failure domains.
func NewModel(world *geography.Map) *Model {
	model := &Model{shards: listHomeShards(world)}
	for from, site := range world.Sites {
		row, replicaRTT := make([]time.Duration, len(world.Sites)), time.Duration(math.MaxInt64)
		for to, other := range world.Sites {
			row[to] = world.RTT(from, to)
			if other.FailureDomain != site.FailureDomain {
				replicaRTT = min(replicaRTT, row[to])
			}
		}
		model.rtts, model.replicaRTTs = append(model.rtts, row), append(model.replicaRTTs, replicaRTT)
	}
	return model
}

// GetPath returns the ack latency, without the user's own RTT, of an edit that enters at entrySite
// and is ordered at owner.
func (m *Model) GetPath(entrySite, owner int) time.Duration {
	return m.rtts[entrySite][owner] + m.replicaRTTs[owner]
}

// GetReplicaRTT returns the RTT from owner to its nearest site in another failure domain.
func (m *Model) GetReplicaRTT(owner int) time.Duration { return m.replicaRTTs[owner] }

// GetHandoverPath returns how long an edit may wait for the network while its document changes sites.
func (m *Model) GetHandoverPath(previousOwner, owner int) time.Duration {
	return 3 * m.rtts[previousOwner][owner]
}

// getMeanPath returns the mean of GetPath over entrySites, which has one element per editor. The
// editors of a document have equal long-run rates.
func (m *Model) getMeanPath(entrySites []int, owner int) time.Duration {
	return m.sumPaths(entrySites, owner) / time.Duration(max(len(entrySites), 1))
}

func (m *Model) sumPaths(entrySites []int, owner int) time.Duration {
	var sum time.Duration
	for _, entrySite := range entrySites {
		sum += m.GetPath(entrySite, owner)
	}
	return sum
}

// FindBestOwner returns the site that minimises the mean of GetPath over entrySites.
func (m *Model) FindBestOwner(entrySites []int) int {
	best, bestSum := 0, time.Duration(math.MaxInt64)
	for owner := range m.rtts {
		if sum := m.sumPaths(entrySites, owner); sum < bestSum {
			best, bestSum = owner, sum
		}
	}
	return best
}

// FindPlacedOwner returns the site that has the best score of placement for entrySites. For distant editors it
// is nearer to the slowest of them than FindBestOwner.
func (m *Model) FindPlacedOwner(entrySites []int) int {
	best, bestScore, paths := 0, time.Duration(math.MaxInt64), make([]time.Duration, len(entrySites))
	for owner := range m.rtts {
		for index, entrySite := range entrySites {
			paths[index] = m.GetPath(entrySite, owner)
		}
		if score := placement.ComputeScore(paths); score < bestScore {
			best, bestScore = owner, score
		}
	}
	return best
}

// FindBestAmong is FindBestOwner among at least one of owners.
func (m *Model) FindBestAmong(entrySites, owners []int) int {
	return slices.MinFunc(owners, func(a, b int) int { return cmp.Compare(m.sumPaths(entrySites, a), m.sumPaths(entrySites, b)) })
}

// IsDistant reports whether a document at owner has yet to follow the editors at entrySites.
func (m *Model) IsDistant(entrySites []int, owner, bestOwner int) bool {
	return m.getMeanPath(entrySites, owner)-m.getMeanPath(entrySites, bestOwner) > followTolerance
}
