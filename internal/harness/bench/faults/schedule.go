// Package faults resolves a scenario's faults to nodes and times, from the seed.
package faults

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

// Node identifies a node by its site's index and its own name.
type Node struct {
	Site int
	Name string
}

// GetNode returns the node with the given index in a site.
func GetNode(world *workload.World, site, index int) Node {
	return Node{site, world.Sites[site].FormatNodeName(index)}
}

// Injection is one occurrence of a fault.
type Injection struct {
	scenario.Fault
	// Start and End count from the end of warmup.
	Start, End time.Duration
	// Onset and FinalEnd span all the injections of a fault that flaps.
	Onset, FinalEnd time.Duration
	Nodes           []Node
	// Targets names the nodes if the scope is node, and otherwise the sites.
	Targets []string
	// IsPartial limits a link fault to the links between Nodes and PeerSites.
	IsPartial bool
	PeerSites []int
}

// GetHealTime returns when the fault is scheduled to heal.
func (i *Injection) GetHealTime() time.Duration {
	if i.Kind == scenario.Destroy && !i.DeclareLost {
		return i.Start
	}
	return i.End
}

// GetDelay returns delay_ms.
func (i *Injection) GetDelay() time.Duration {
	return time.Duration(i.DelayMs * float64(time.Millisecond))
}

// StopsReplicas reports whether the targets' replicas cannot take part in any quorum.
func (i *Injection) StopsReplicas() bool {
	switch i.Kind {
	case scenario.Isolate, scenario.Slow, scenario.ClockSkew, scenario.Restart:
		return false
	case scenario.SlowDisk:
		return i.GetDelay() >= time.Second
	default:
		return true
	}
}

// HitsSite reports whether a node of the site is a target.
func (i *Injection) HitsSite(site int) bool {
	return slices.ContainsFunc(i.Nodes, func(node Node) bool { return node.Site == site })
}

// BuildSchedule returns the run's injections in the order of their start.
func BuildSchedule(plan *workload.Plan) []Injection {
	var schedule []Injection
	var busiestTimes []time.Duration
	for index, fault := range plan.Scenario.Faults {
		start := fault.At.Duration + plan.DrawJitter("faults", index, fault.AtJitter)
		for round := 0; round < fault.Repeat && start <= plan.Scenario.Duration.Duration; round++ {
			schedule = append(schedule, Injection{Fault: fault, Start: start, End: start + fault.Duration.Duration})
			if fault.Target == scenario.Busiest || fault.Peers == scenario.Busiest {
				busiestTimes = append(busiestTimes, start)
			}
			start += fault.Every.Duration
		}
	}
	slices.SortStableFunc(schedule, func(a, b Injection) int { return cmp.Compare(a.Start, b.Start) })
	rates, destroyed := plan.GetSiteRates(busiestTimes), map[Node]bool{}
	for index := range schedule {
		resolver := resolver{World: plan.World, random: plan.NewRandom("fault", index), destroyed: destroyed}
		if rateIndex := slices.Index(busiestTimes, schedule[index].Start); rateIndex >= 0 {
			resolver.siteRates = rates[rateIndex]
		}
		resolver.resolveInjection(&schedule[index])
	}
	return splitFlapping(schedule)
}

// splitFlapping replaces each injection that flaps by one for each of its active periods, all with the same targets.
func splitFlapping(schedule []Injection) (split []Injection) {
	for _, whole := range schedule {
		whole.Onset, whole.FinalEnd = whole.Start, whole.End
		if whole.Flap.Duration == 0 {
			split = append(split, whole)
			continue
		}
		for part := whole; part.Start < whole.End; part.Start += 2 * whole.Flap.Duration {
			part.End = min(part.Start+whole.Flap.Duration, whole.End)
			part.Duration.Duration = part.End - part.Start
			split = append(split, part)
		}
	}
	slices.SortStableFunc(split, func(a, b Injection) int { return cmp.Compare(a.Start, b.Start) })
	return split
}

// IsLasting reports whether a fault has been in force, or flapping, from duration before at until a second after it.
func IsLasting(schedule []Injection, at, duration time.Duration) bool {
	return slices.ContainsFunc(schedule, func(i Injection) bool { return i.Onset+duration <= at && at+time.Second <= i.FinalEnd })
}

// ListQuietHeals returns, in order, the heal times after which no fault is in force for duration.
func ListQuietHeals(schedule []Injection, duration time.Duration) (times []time.Duration) {
	for _, healed := range schedule {
		at := healed.GetHealTime()
		if !slices.ContainsFunc(schedule, func(other Injection) bool { return other.Start <= at+duration && other.GetHealTime() > at }) {
			times = append(times, at)
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// resolver draws the targets of one injection.
type resolver struct {
	*workload.World
	random    *rand.Rand
	siteRates []float64
	// destroyed holds the nodes that earlier injections destroyed, which are never drawn again.
	destroyed map[Node]bool
}

func (r *resolver) resolveInjection(injection *Injection) {
	injection.Nodes, injection.Targets = r.drawNodes(&injection.Fault), []string{}
	for _, node := range injection.Nodes {
		target := r.Sites[node.Site].Name
		if injection.Scope == scenario.ScopeNode {
			target = node.Name
		}
		injection.Targets = append(injection.Targets, target)
		r.destroyed[node] = injection.Kind == scenario.Destroy
	}
	injection.Targets = slices.Compact(injection.Targets)
	injection.IsPartial = injection.WANOnly || injection.Peers != scenario.Any || injection.PeerFraction < 1
	if injection.IsPartial {
		peers := slices.DeleteFunc(r.rankSites(injection.Peers), injection.HitsSite)
		if injection.Peers == scenario.Busiest {
			peers = takeFirst(peers, 1)
		}
		injection.PeerSites = takeFirst(peers, int(math.Ceil(injection.PeerFraction*float64(len(peers)))))
	}
}

// rankSites returns the surviving sites of selector: by falling rate for busiest, otherwise shuffled.
func (r *resolver) rankSites(selector scenario.Selector) []int {
	var sites []int
	if selector == scenario.Busiest {
		sites = r.FilterSites(func(geography.Site) bool { return true })
		slices.SortStableFunc(sites, func(a, b int) int { return cmp.Compare(r.siteRates[b], r.siteRates[a]) })
	} else {
		sites = shuffleSlice(r.random, r.MatchSites(selector))
	}
	return slices.DeleteFunc(sites, func(site int) bool { return len(r.listNodes(site)) == 0 })
}

func (r *resolver) drawNodes(fault *scenario.Fault) []Node {
	sites, isBusiest := r.rankSites(fault.Target), fault.Target == scenario.Busiest
	switch {
	case fault.Scope == scenario.ScopeNode && isBusiest:
		var nodes []Node
		for _, site := range takeFirst(sites, fault.Count) {
			nodes = append(nodes, shuffleSlice(r.random, r.listNodes(site))[0])
		}
		return nodes
	case fault.Scope == scenario.ScopeNode:
		return takeFirst(shuffleSlice(r.random, r.listNodes(sites...)), fault.Count)
	case fault.Scope == scenario.ScopeDomain:
		domains := map[string]bool{}
		for _, site := range sites {
			if len(domains) < fault.Count {
				domains[r.Sites[site].FailureDomain] = true
			}
		}
		return r.listNodes(r.FilterSites(func(site geography.Site) bool { return domains[site.FailureDomain] })...)
	case fault.Scope == scenario.ScopeAll && !isBusiest:
		return r.listNodes(slices.Sorted(slices.Values(sites))...)
	default:
		return r.listNodes(takeFirst(sites, fault.Count)...)
	}
}

func (r *resolver) listNodes(sites ...int) []Node {
	var nodes []Node
	for _, site := range sites {
		for index := range r.NodeCounts[site] {
			if node := GetNode(r.World, site, index); !r.destroyed[node] {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

func takeFirst[T any](elements []T, count int) []T { return elements[:min(count, len(elements))] }

func shuffleSlice[T any](random *rand.Rand, elements []T) []T {
	random.Shuffle(len(elements), func(a, b int) { elements[a], elements[b] = elements[b], elements[a] })
	return elements
}

// HasStartBetween reports whether any of injections starts from start to end, both inclusive.
func HasStartBetween(injections []Injection, start, end time.Duration) bool {
	return slices.ContainsFunc(injections, func(injection Injection) bool { return start <= injection.Start && injection.Start <= end })
}
