// Package workload derives a run's sites, nodes, documents, users and edit times from a scenario.
//
// Everything here is a pure function of the scenario and its seed, so each process on each host
// computes the same plan without communication.
package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/floor"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

const minimumFailureDomains = 3

// World is the topology of a run. It is immutable. Sites are indexes into Map.Sites.
type World struct {
	*geography.Map
	Scenario *scenario.Scenario
	Floor    *floor.Model
	// SiteIndexes and FailureDomains have each site's name as their key.
	SiteIndexes    map[string]int
	FailureDomains map[string]string
	// NodeCounts holds the number of nodes of each site.
	NodeCounts []int
	// Neighbours[s] lists every site by its distance from s, starting with s.
	Neighbours  [][]int
	distancesKm [][]float64
	selections  map[scenario.Selector]*selection
}

// User is the position and the access network of one client.
type User struct {
	geography.Point
	AccessRTT time.Duration
	// Site is the nearest site.
	Site int
}

// NewWorld loads and samples the map of a valid scenario, and resolves its selectors.
func NewWorld(s *scenario.Scenario) (*World, error) {
	topology := s.Topology
	fullMap, err := geography.Load(topology.SitesFile, topology.RTTFile)
	if err != nil {
		return nil, err
	}
	sample, err := fullMap.Sample(geography.SampleOptions{
		EdgeSites: topology.EdgeSites, CoreSites: topology.CoreSites, Regions: topology.Regions,
		RequiredSites: s.ListNamedSites(), Seed: uint64(s.Seed),
	})
	if err != nil {
		return nil, err
	}
	if count := sample.CountFailureDomains(); count < minimumFailureDomains {
		return nil, fmt.Errorf("the topology has %d failure domains, expected at least %d", count, minimumFailureDomains)
	}
	world := &World{
		Map: sample, Scenario: s, Floor: floor.NewModel(sample),
		SiteIndexes: map[string]int{}, FailureDomains: map[string]string{}, selections: map[scenario.Selector]*selection{},
	}
	random := world.NewRandom("nodes", 0)
	for index, site := range sample.Sites {
		world.SiteIndexes[site.Name] = index
		world.FailureDomains[site.Name] = site.FailureDomain
		world.NodeCounts = append(world.NodeCounts, drawUniform(random, topology.NodesPerSite))
		world.addNeighbours(index)
	}
	for _, selector := range s.ListSelectors() {
		sites, err := selector.Resolve(sample)
		if err != nil {
			return nil, err
		}
		world.selections[selector] = newSelection(sample, world.narrowRandomSelector(selector, sites))
	}
	for _, selector := range slices.Sorted(maps.Keys(topology.NodesAt)) {
		for _, site := range world.MatchSites(selector) {
			world.NodeCounts[site] = topology.NodesAt[selector]
		}
	}
	return world, nil
}

// narrowRandomSelector draws by weight. It returns the sites of any other selector unchanged.
func (w *World) narrowRandomSelector(selector scenario.Selector, sites []int) []int {
	switch site := newSelection(w.Map, sites).drawSite(w.NewRandom(string(selector), 0)); selector {
	case scenario.RandomSite:
		return []int{site}
	case scenario.RandomRegion:
		return w.FilterSites(func(other geography.Site) bool { return other.Region == w.Sites[site].Region })
	default:
		return sites
	}
}

// FindBestCore returns the core site with the least mean ack path from entrySites. There must be one.
func (w *World) FindBestCore(entrySites []int) int {
	return w.Floor.FindBestAmong(entrySites, w.FilterSites(func(site geography.Site) bool { return site.IsCore }))
}

func (w *World) addNeighbours(site int) {
	distances, neighbours := make([]float64, len(w.Sites)), []int{site}
	for other := range w.Sites {
		if other != site {
			distances[other] = geography.DistanceKm(w.Sites[site].Point, w.Sites[other].Point)
			neighbours = append(neighbours, other)
		}
	}
	slices.SortStableFunc(neighbours, func(a, b int) int { return cmp.Compare(distances[a], distances[b]) })
	w.distancesKm = append(w.distancesKm, distances)
	w.Neighbours = append(w.Neighbours, neighbours)
}

// MatchSites returns the sites of one of the scenario's selectors.
func (w *World) MatchSites(selector scenario.Selector) []int {
	return slices.Clone(w.selections[selector].sites)
}

// DrawSite draws a site of one of the scenario's selectors, by weight.
func (w *World) DrawSite(random *rand.Rand, selector scenario.Selector) int {
	return w.selections[selector].drawSite(random)
}

// drawDestination draws a site of move.To at the required distance from origin, or else returns
// the closest fit.
func (w *World) drawDestination(random *rand.Rand, move *scenario.Move, origin int) int {
	getDistanceError := func(site int) float64 {
		distance := w.distancesKm[origin][site]
		return max(move.DistanceKm.Min()-distance, distance-move.DistanceKm.Max(), 0)
	}
	candidates := w.selections[move.To].drawable
	fitting := slices.DeleteFunc(slices.Clone(candidates), func(site int) bool { return getDistanceError(site) > 0 })
	if len(fitting) == 0 {
		return slices.MinFunc(candidates, func(a, b int) int { return cmp.Compare(getDistanceError(a), getDistanceError(b)) })
	}
	return newSelection(w.Map, fitting).drawSite(random)
}

// DrawUser draws a user uniformly from the disc of radius spreadKm around the site centre.
func (w *World) DrawUser(random *rand.Rand, centre int, spreadKm float64) User {
	radius := spreadKm * math.Sqrt(random.Float64())
	access := w.Scenario.Topology.AccessRTTMs
	user := User{
		Point:     w.Sites[centre].Displace(radius, random.Float64()*2*math.Pi),
		AccessRTT: time.Duration((access.Min() + random.Float64()*(access.Max()-access.Min())) * float64(time.Millisecond)),
		Site:      centre,
	}
	nearestKm := geography.DistanceKm(user.Point, w.Sites[centre].Point)
	for _, site := range w.Neighbours[centre][1:] {
		if w.distancesKm[centre][site] >= radius+nearestKm {
			break // By the triangle inequality, no later site is nearer to the user.
		}
		if distance := geography.DistanceKm(user.Point, w.Sites[site].Point); distance < nearestKm {
			user.Site, nearestKm = site, distance
		}
	}
	return user
}

// GetUserRTT returns the RTT between a user and a site.
func (w *World) GetUserRTT(user User, site int) time.Duration {
	return user.AccessRTT + geography.PropagationRTT(user.Point, w.Sites[site].Point)
}
