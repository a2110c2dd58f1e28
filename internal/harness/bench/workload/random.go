package workload

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

// NewRandom returns the random stream that the scenario's seed, purpose and index determine.
func (w *World) NewRandom(purpose string, index int) *rand.Rand {
	key := binary.LittleEndian.AppendUint64([]byte(purpose), uint64(index))
	key = binary.LittleEndian.AppendUint64(key, uint64(w.Scenario.Seed))
	return rand.New(rand.NewPCG(xxhash.Sum64(key), xxhash.Sum64(append(key, 0))))
}

func drawUniform(random *rand.Rand, bounds scenario.Range[int]) int {
	return bounds.Min() + random.IntN(bounds.Max()-bounds.Min()+1)
}

// DrawJitter returns the at_jitter of the element with index of one of the scenario's arrays.
func (w *World) DrawJitter(array string, index int, jitter scenario.Duration) time.Duration {
	return time.Duration(w.NewRandom("jitter "+array, index).Float64() * float64(jitter.Duration)).Truncate(time.Millisecond)
}

// DrawChance returns true with probability. It draws nothing for 0, so a key that is not used changes no other draw.
func DrawChance(random *rand.Rand, probability float64) bool {
	return probability > 0 && random.Float64() < probability
}

// DrawByteCount draws a size log-uniformly from bounds.
func DrawByteCount(random *rand.Rand, bounds scenario.Range[int]) int {
	const lowestBound = 0.5 // The logarithm of a minimum of 0 is not finite.
	low, high := max(float64(bounds.Min()), lowestBound), float64(bounds.Max()+1)
	return min(int(low*math.Pow(high/low, random.Float64())), bounds.Max())
}

// DrawPayload returns byteCount incompressible bytes.
func DrawPayload(random *rand.Rand, byteCount int) []byte {
	payload := make([]byte, 0, byteCount+7)
	for len(payload) < byteCount {
		payload = binary.LittleEndian.AppendUint64(payload, random.Uint64())
	}
	return payload[:byteCount]
}

// selection draws from a set of sites by weight, or uniformly if none has a weight.
type selection struct {
	sites []int
	// drawable holds the sites whose probability is above zero.
	drawable          []int
	cumulativeWeights []float64
}

func newSelection(world *geography.Map, sites []int) *selection {
	hasWeight := slices.ContainsFunc(sites, func(site int) bool { return world.Sites[site].Weight > 0 })
	result, total := &selection{sites: sites}, 0.0
	for _, site := range sites {
		weight := 1.0
		if hasWeight {
			weight = world.Sites[site].Weight
		}
		if weight > 0 {
			total += weight
			result.drawable = append(result.drawable, site)
			result.cumulativeWeights = append(result.cumulativeWeights, total)
		}
	}
	return result
}

func (s *selection) drawSite(random *rand.Rand) int {
	total := s.cumulativeWeights[len(s.cumulativeWeights)-1]
	return s.drawable[sort.SearchFloat64s(s.cumulativeWeights, random.Float64()*total)]
}

// drawDistinctSites returns count sites, or all that can be drawn if those are fewer.
func (s *selection) drawDistinctSites(random *rand.Rand, count int) (sites []int) {
	for len(sites) < min(count, len(s.drawable)) {
		if site := s.drawSite(random); !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	return sites
}
