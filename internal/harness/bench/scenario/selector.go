package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

// Selector names a set of sites, or is one of the keywords that some keys take instead.
type Selector string

// The selectors without an argument, and the keywords.
const (
	Any       Selector = "any"
	Core      Selector = "core"
	Busiest   Selector = "busiest"
	Editors   Selector = "editors"
	FirstEdit Selector = "first-edit"
	Generated Selector = "generated"
	// These stand for one site, and the region of another, which the seed draws for the whole run.
	RandomSite   Selector = "random-site"
	RandomRegion Selector = "random-region"
)

type siteMatcher func(world *geography.Map) []int

func filterBy(matches func(geography.Site) bool) siteMatcher {
	return func(world *geography.Map) []int { return world.FilterSites(matches) }
}

func (s Selector) parseMatcher() (siteMatcher, error) {
	kind, argument, _ := strings.Cut(string(s), ":")
	switch {
	case s == Any || s == RandomSite || s == RandomRegion:
		return filterBy(func(geography.Site) bool { return true }), nil
	case s == Core:
		return filterBy(func(site geography.Site) bool { return site.IsCore }), nil
	case kind == "site" && argument != "":
		return filterBy(func(site geography.Site) bool { return site.Name == argument }), nil
	case kind == "region" && slices.Contains(geography.Regions, argument):
		return filterBy(func(site geography.Site) bool { return site.Region == argument }), nil
	case kind == "region":
		return nil, fmt.Errorf("%q names none of the regions %s", s, strings.Join(geography.Regions, ", "))
	case kind == "near":
		return parseNear(argument)
	}
	return nil, fmt.Errorf("%q is not any, core, region:NAME, site:NAME, near:LAT,LON, random-site or random-region", s)
}

func parseNear(argument string) (siteMatcher, error) {
	latitudeText, longitudeText, _ := strings.Cut(argument, ",")
	latitude, latitudeErr := strconv.ParseFloat(strings.TrimSpace(latitudeText), 64)
	longitude, longitudeErr := strconv.ParseFloat(strings.TrimSpace(longitudeText), 64)
	point := geography.Point{Latitude: latitude, Longitude: longitude}
	if errors.Join(latitudeErr, longitudeErr) != nil || !point.IsValid() {
		return nil, fmt.Errorf("%q is not a valid near:LAT,LON", "near:"+argument)
	}
	return func(world *geography.Map) []int {
		if site := world.FindNearestEdgeSite(point); site >= 0 {
			return []int{site}
		}
		return nil
	}, nil
}

// Resolve returns the indexes of the matching sites, of which there is at least one. For a random
// selector, those are the candidates.
func (s Selector) Resolve(world *geography.Map) ([]int, error) {
	matchSites, err := s.parseMatcher()
	if err != nil {
		return nil, err
	}
	sites := matchSites(world)
	if len(sites) == 0 {
		return nil, fmt.Errorf("the selector %q matches none of the run's %d sites", s, len(world.Sites))
	}
	return sites, nil
}

// ListSelectors returns the selectors that the scenario uses, without keywords.
func (s *Scenario) ListSelectors() []Selector {
	selectors := slices.Sorted(maps.Keys(s.Topology.NodesAt))
	for _, group := range s.Documents {
		selectors = append(append(selectors, group.Locations...), group.ReadFrom, group.CreatedAt, group.BackgroundAt, group.SeedAt)
	}
	for _, move := range s.Moves {
		selectors = append(selectors, move.To)
	}
	for _, fault := range s.Faults {
		selectors = append(selectors, fault.Target, fault.Peers)
	}
	return slices.DeleteFunc(selectors, func(s Selector) bool { return s == Busiest || s == Editors || s == FirstEdit || s == Generated })
}

// ListNamedSites returns the names in the scenario's site:NAME selectors.
func (s *Scenario) ListNamedSites() []string {
	var names []string
	for _, selector := range s.ListSelectors() {
		if name, isNamed := strings.CutPrefix(string(selector), "site:"); isNamed {
			names = append(names, name)
		}
	}
	return names
}
