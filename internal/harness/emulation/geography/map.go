// Package geography is the map of an emulated world: its sites and the RTTs between them.
//
// Only the emulation, the simulator and the bench may import it. The fabric measures distances.
package geography

import (
	"slices"
	"strconv"
	"time"
)

// Regions lists the valid values of Site.Region.
var Regions = []string{"north-america", "south-america", "europe", "africa", "asia", "oceania"}

// Site is one row of a sites file.
type Site struct {
	Name          string
	IsCore        bool
	Region        string
	FailureDomain string
	Point
	// Weight is the site's relative share of users.
	Weight float64
}

// FormatNodeName returns the name of the site's node with the given index, which counts from 0.
func (s Site) FormatNodeName(index int) string { return s.Name + "-" + strconv.Itoa(index+1) }

// Map is an immutable set of sites. Methods identify a site by its index in Sites.
type Map struct {
	Sites []Site
	// measured is nil when RTTs come from the distance model.
	measured *measurements
	// cities[i] is the row of measured for Sites[i], or for the city that it was generated around.
	cities []int
}

// measurements is a symmetric RTT matrix and the position of each of its rows.
type measurements struct {
	rtts   [][]time.Duration
	points []Point
}

// NewMap returns a map of sites whose RTTs come from the distance model.
func NewMap(sites []Site) *Map {
	cities := make([]int, len(sites))
	for index := range cities {
		cities[index] = index
	}
	return &Map{Sites: sites, cities: cities}
}

// RTT returns the symmetric round-trip time between sites a and b, which is zero inside a site.
func (m *Map) RTT(a, b int) time.Duration {
	if a == b {
		return 0
	}
	a, b = min(a, b), max(a, b)
	cityA, cityB := m.cities[a], m.cities[b]
	if m.measured == nil || cityA == cityB {
		return interSiteBaseRTT + PropagationRTT(m.Sites[a].Point, m.Sites[b].Point)
	}
	return m.measured.rtts[cityA][cityB] +
		PropagationRTT(m.Sites[a].Point, m.measured.points[cityA]) +
		PropagationRTT(m.Sites[b].Point, m.measured.points[cityB])
}

// FindSite returns the index of the site with the given name, or -1.
func (m *Map) FindSite(name string) int {
	return slices.IndexFunc(m.Sites, func(site Site) bool { return site.Name == name })
}

// FindNearestEdgeSite returns the index of the edge site nearest to point, or -1 if there is none.
func (m *Map) FindNearestEdgeSite(point Point) int {
	nearest, nearestKm := -1, 0.0
	for index, site := range m.Sites {
		if site.IsCore {
			continue
		}
		if distance := DistanceKm(point, site.Point); nearest < 0 || distance < nearestKm {
			nearest, nearestKm = index, distance
		}
	}
	return nearest
}

// CountFailureDomains returns the number of distinct failure domains.
func (m *Map) CountFailureDomains() int {
	domains := map[string]bool{}
	for _, site := range m.Sites {
		domains[site.FailureDomain] = true
	}
	return len(domains)
}

// SelectSites returns the map of the sites with the given indexes, in that order.
func (m *Map) SelectSites(indexes []int) *Map {
	subset := &Map{measured: m.measured}
	for _, index := range indexes {
		subset.Sites = append(subset.Sites, m.Sites[index])
		subset.cities = append(subset.cities, m.cities[index])
	}
	return subset
}

// FilterSites returns the indexes of the sites that match, in ascending order.
func (m *Map) FilterSites(matches func(Site) bool) []int {
	var indexes []int
	for index, site := range m.Sites {
		if matches(site) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
