package replay

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

const (
	// Clients leave an isolated site after departureDelay, and return returnDelay after its isolation ends.
	departureDelay = time.Second
	returnDelay    = 5 * time.Second
)

func checkFaultKinds(s *scenario.Scenario) error {
	for index, fault := range s.Faults {
		if !slices.Contains([]scenario.FaultKind{scenario.Slow, scenario.SlowDisk, scenario.Isolate}, fault.Kind) {
			return fmt.Errorf("faults[%d].kind is %q; a replay has only slow, slow-disk and isolate, so use `bivane-bench run`", index, fault.Kind)
		}
	}
	return nil
}

// activeFault is an injection between its start and its end.
type activeFault struct {
	faults.Injection
	run     *run
	targets map[*world.Node]bool
}

func (f *activeFault) coversLink(target, peer *world.Node) bool {
	return f.targets[target] && (!f.IsPartial || slices.Contains(f.PeerSites, f.run.GetSiteIndex(peer)))
}

func (f *activeFault) isBlocked(from, to *world.Node) bool {
	return f.Kind == scenario.Isolate && f.targets[from] != f.targets[to] && (f.coversLink(from, to) || !f.OneWay && f.coversLink(to, from))
}

func (r *run) getLinkDelay(from, to *world.Node) (delay time.Duration) {
	for _, f := range r.faults {
		isInternal := f.targets[from] && f.targets[to] && r.GetSiteIndex(from) == r.GetSiteIndex(to)
		if f.Kind == scenario.Slow && !isInternal && (f.coversLink(from, to) || f.coversLink(to, from)) {
			delay += f.GetDelay()
		}
	}
	return delay
}

func (r *run) updateSyncDelays() {
	for _, node := range r.Nodes() {
		var delay time.Duration
		for _, f := range r.faults {
			if f.Kind == scenario.SlowDisk && f.targets[node] {
				delay += f.GetDelay()
			}
		}
		node.Disk.SetExtraDelay(delay)
	}
}

func (r *run) injectFault(injection faults.Injection) {
	f := &activeFault{injection, r, map[*world.Node]bool{}}
	for _, node := range injection.Nodes {
		f.targets[r.FindNode(node.Name)] = true
	}
	r.faults = append(r.faults, f)
	r.updateSyncDelays()
	partition := r.Block(f.isBlocked)
	duration := min(f.End, r.plan.Scenario.Duration.Duration) - f.Start
	r.AfterFunc(duration, func() {
		r.faults = slices.DeleteFunc(r.faults, func(other *activeFault) bool { return other == f })
		r.updateSyncDelays()
		partition.Heal()
	})
	for site := range r.plan.Sites {
		if f.Kind == scenario.Isolate && f.Scope != scenario.ScopeNode && !f.IsPartial && duration > departureDelay && f.HitsSite(site) {
			r.AfterFunc(departureDelay, func() { r.addIsolations(site, 1) })
			r.AfterFunc(duration+returnDelay, func() { r.addIsolations(site, -1) })
		}
	}
}

// addIsolations changes the number of faults that keep clients away from site, and reconnects those that this moves.
func (r *run) addIsolations(site, count int) {
	r.isolationCounts[site] += count
	for _, m := range r.members {
		if m.HasSession && m.entrySite != r.findEntrySite(m.plan.Site) {
			m.Reconnect()
		}
	}
}

// findEntrySite returns the site nearest to home that is not isolated.
func (r *run) findEntrySite(home int) int {
	sites := r.plan.Neighbours[home]
	return sites[max(0, slices.IndexFunc(sites, func(site int) bool { return r.isolationCounts[site] == 0 }))]
}
