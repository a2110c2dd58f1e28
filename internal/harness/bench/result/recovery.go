package result

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/harness/checker"
)

// Route groups the probe writes after one heal.
type Route struct {
	// Fault is the index of the injection whose heal has started the probe.
	Fault     int    `json:"fault"`
	EntrySite string `json:"entry_site"`
	Owner     string `json:"owner"`
}

// Recovery describes the probe write to one document.
type Recovery struct {
	Document string `json:"document"`
	Route
	// Faults has the indexes of all injections that the probe covers.
	Faults          []int   `json:"faults"`
	HealedAtSeconds float64 `json:"healed_at_s"`
	// RecoveryMs ends at the ack if IsWritable is set, and otherwise at the failure.
	RecoveryMs float64 `json:"recovery_ms"`
	IsWritable bool    `json:"acknowledged"`
	// SentAfterMs is the part of RecoveryMs in which the generator waited for its earlier probes.
	SentAfterMs   float64  `json:"sent_after_ms"`
	StoredAt      []string `json:"stored_at"`
	ForwardCount  uint32   `json:"forward_hops"`
	RedirectCount uint32   `json:"redirects"`
	WasRetried    bool     `json:"retried"`
}

// RouteRecovery sums the probe writes of one Route.
type RouteRecovery struct {
	Route
	Count int `json:"count"`
	// LateCount of them have missed P5.
	LateCount int     `json:"late_count"`
	MaxMs     float64 `json:"max_ms"`
}

// Recoveries says which probe writes were slow.
type Recoveries struct {
	// Probes includes the MaxSampleCount slowest.
	Probes []Recovery
	Routes []RouteRecovery
	// routeIndexes indexes Routes. It is not encoded, so a decoded value is only merged into another.
	routeIndexes map[Route]int
}

// RecordProbe adds a probe write that has ended.
func (r *Recoveries) RecordProbe(probe Recovery) {
	if r.Probes = append(r.Probes, probe); len(r.Probes) >= 2*MaxSampleCount {
		r.Probes = r.ListSlowestProbes()
	}
	added := RouteRecovery{Route: probe.Route, Count: 1, MaxMs: probe.RecoveryMs}
	if !probe.IsWritable || probe.RecoveryMs > ToMilliseconds(checker.MaxRecoveryTime) {
		added.LateCount = 1
	}
	r.addRoute(added)
}

func (r *Recoveries) addRoute(added RouteRecovery) {
	index, isFound := r.routeIndexes[added.Route]
	if !isFound {
		addCount(&r.routeIndexes, added.Route, len(r.Routes))
		r.Routes = append(r.Routes, added)
		return
	}
	sum := &r.Routes[index]
	sum.Count, sum.LateCount, sum.MaxMs = sum.Count+added.Count, sum.LateCount+added.LateCount, max(sum.MaxMs, added.MaxMs)
}

func (r *Recoveries) merge(other *Recoveries) {
	r.Probes = append(r.Probes, other.Probes...)
	r.Probes = r.ListSlowestProbes()
	for _, route := range other.Routes {
		r.addRoute(route)
	}
}

// ListSlowestProbes returns at most MaxSampleCount probes, the slowest first.
func (r *Recoveries) ListSlowestProbes() []Recovery {
	return selectSlowest(r.Probes, func(probe Recovery) float64 { return probe.RecoveryMs })
}

// ListSlowestRoutes returns at most MaxSampleCount routes, that of the slowest probe first.
func (r *Recoveries) ListSlowestRoutes() []RouteRecovery {
	return selectSlowest(r.Routes, func(route RouteRecovery) float64 { return route.MaxMs })
}

func selectSlowest[T any](samples []T, getMs func(T) float64) []T {
	sorted := append([]T{}, samples...)
	slices.SortStableFunc(sorted, func(a, b T) int { return cmp.Compare(getMs(b), getMs(a)) })
	return sorted[:min(len(sorted), MaxSampleCount)]
}

// CountLateProbes returns how many probes after the heal of the injection at faultIndex have missed P5.
func (r *Recoveries) CountLateProbes(faultIndex int) (count int) {
	for _, route := range r.Routes {
		if route.Fault == faultIndex {
			count += route.LateCount
		}
	}
	return count
}

// Status describes one run of "bivane status" after a heal.
type Status struct {
	AtSeconds         float64 `json:"at_s"`
	DurationSeconds   float64 `json:"duration_s"`
	UnavailableSplits int     `json:"unavailable_splits"`
	IsPartial         bool    `json:"partial"`
	// IsOverlapped is set if a later fault has started before the answer.
	IsOverlapped bool `json:"overlapped"`
}

// UnavailableSplit is an element of "unavailable" in the output of "bivane status --json", with what the bench adds.
type UnavailableSplit struct {
	DocumentID       *string  `json:"document_id,omitempty"`
	HomeShard        *uint32  `json:"home_shard,omitempty"`
	Condition        string   `json:"condition"`
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
	EmptiedNodes     []string `json:"emptied_nodes,omitempty"`
	RemovedNodes     []string `json:"removed_nodes,omitempty"`
	// AtSeconds is when the bench has asked for the status.
	AtSeconds float64 `json:"at_s"`
	// Owner is from a location query after the status. It is empty for a home shard, or if the query has failed.
	Owner string `json:"owner,omitempty"`
}
