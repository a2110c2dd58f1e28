package geography

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	minimumExtraSiteKm = 30
	maximumExtraSiteKm = 400
	// failureDomainRadiusKm is how near to its city an extra site shares the city's failure domain.
	failureDomainRadiusKm = 200
	sampleStream          = 0x5173
)

// SampleOptions selects the sites of a run.
type SampleOptions struct {
	EdgeSites, CoreSites int
	// Regions restricts the edge sites. Empty means every region.
	Regions []string
	// RequiredSites names edge sites that the sample includes before any other.
	RequiredSites []string
	Seed          uint64
}

// Sample returns the first CoreSites core sites followed by EdgeSites edge sites. Fewer edge sites
// than the map has are a weighted sample that covers every region, as far as EdgeSites allows.
// Sites beyond those of the map are generated around its cities and share their weight.
func (m *Map) Sample(options SampleOptions) (*Map, error) {
	if options.EdgeSites < 0 || options.CoreSites < 0 {
		return nil, fmt.Errorf("edge_sites %d and core_sites %d must not be negative", options.EdgeSites, options.CoreSites)
	}
	for _, region := range options.Regions {
		if !slices.Contains(Regions, region) {
			return nil, fmt.Errorf("region %q is not one of %s", region, strings.Join(Regions, ", "))
		}
	}
	cores := m.FilterSites(func(site Site) bool { return site.IsCore })
	edges := m.FilterSites(func(site Site) bool {
		return !site.IsCore && (len(options.Regions) == 0 || slices.Contains(options.Regions, site.Region))
	})
	if options.CoreSites > len(cores) {
		return nil, fmt.Errorf("core_sites is %d, but the map has %d core sites", options.CoreSites, len(cores))
	}
	if options.EdgeSites > 0 && len(edges) == 0 {
		return nil, fmt.Errorf("the map has no edge site in regions %q", options.Regions)
	}
	random := rand.New(rand.NewPCG(options.Seed, sampleStream))
	if options.EdgeSites < len(edges) {
		edges = m.drawSites(edges, options, random)
	}
	sample := m.SelectSites(slices.Concat(cores[:options.CoreSites], edges))
	sample.addExtraSites(options.CoreSites, options.EdgeSites-len(edges), random)
	return sample, nil
}

// drawSites draws EdgeSites of the candidates by weight, without replacement, one per region first.
func (m *Map) drawSites(candidates []int, options SampleOptions, random *rand.Rand) []int {
	keys := make([]float64, len(m.Sites))
	for _, index := range candidates {
		keys[index] = random.ExpFloat64() / m.Sites[index].Weight
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	getPriority := func(index int) int { return slices.Index(options.RequiredSites, m.Sites[index].Name) }
	preferRequired := func(a, b int) int { return cmp.Compare(getPriority(b), getPriority(a)) }
	slices.SortStableFunc(candidates, preferRequired) // A required site represents its region.
	drawn := m.preferDistinct(candidates, func(site Site) string { return site.Region })
	slices.SortStableFunc(drawn, preferRequired)
	drawn = drawn[:options.EdgeSites]
	slices.Sort(drawn)
	return drawn
}

// preferDistinct moves the first site with each key ahead of the others.
func (m *Map) preferDistinct(indexes []int, getKey func(Site) string) []int {
	var distinct, repeated []int
	seen := map[string]bool{}
	for _, index := range indexes {
		if key := getKey(m.Sites[index]); seen[key] {
			repeated = append(repeated, index)
		} else {
			seen[key] = true
			distinct = append(distinct, index)
		}
	}
	return append(distinct, repeated...)
}

// addExtraSites appends count sites around the sites from firstCity on, in equal numbers.
func (m *Map) addExtraSites(firstCity, count int, random *rand.Rand) {
	cityCount := len(m.Sites) - firstCity
	for rank, offset := range random.Perm(cityCount) {
		index := firstCity + offset
		extraCount := (count + cityCount - 1 - rank) / cityCount
		m.Sites[index].Weight /= float64(extraCount + 1)
		for number := range extraCount {
			site := m.Sites[index]
			site.Name = fmt.Sprintf("%s-x%d", site.Name, number+1)
			distance := minimumExtraSiteKm + random.Float64()*(maximumExtraSiteKm-minimumExtraSiteKm)
			site.Point = site.Displace(distance, random.Float64()*2*math.Pi)
			if distance > failureDomainRadiusKm {
				site.FailureDomain = site.Name
			}
			m.Sites, m.cities = append(m.Sites, site), append(m.cities, m.cities[index])
		}
	}
}

// developmentSites has four neighbouring failure domains on each of three continents.
var developmentSites = []string{
	"paris", "london", "amsterdam", "frankfurt",
	"new-york", "washington", "boston", "toronto",
	"tokyo", "osaka", "seoul", "fukuoka",
}

// DefaultDevelopmentSiteCount is the default size of a development cluster.
const DefaultDevelopmentSiteCount = 12

// SelectDevelopmentSites returns count sites for a development cluster, in distinct failure domains
// as far as possible. A smaller count gives a prefix of a larger one. On the built-in map, the
// first 12 are four neighbouring failure domains on each of three continents.
func (m *Map) SelectDevelopmentSites(count int) (*Map, error) {
	if count < 1 {
		return nil, fmt.Errorf("the site count is %d, expected at least 1", count)
	}
	getRank := func(index int) int {
		if rank := slices.Index(developmentSites, m.Sites[index].Name); rank >= 0 {
			return rank
		}
		return len(developmentSites)
	}
	indexes := m.FilterSites(func(Site) bool { return true })
	slices.SortStableFunc(indexes, func(a, b int) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(m.Sites[b].Weight, m.Sites[a].Weight))
	})
	indexes = m.preferDistinct(indexes, func(site Site) string { return site.FailureDomain })
	selection := m.SelectSites(indexes[:min(count, len(indexes))])
	selection.addExtraSites(0, count-len(selection.Sites), rand.New(rand.NewPCG(0, sampleStream)))
	return selection, nil
}
