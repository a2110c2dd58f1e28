// Package result holds the raw measurements of a run, in a form that merges without loss.
package result

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/histogram"
	"github.com/bivane/fabric/internal/harness/checker"
)

// MaxSampleCount bounds each list of examples: slow edits, and violations of one kind.
const MaxSampleCount = 100

// Measurements is what one generator, one host or a whole run measured. Latencies are in milliseconds.
type Measurements struct {
	Documents, Sessions, Connections, Nodes int

	// Groups, Faults and Timeline follow the scenario's groups, the injections and the seconds.
	Groups   []Group
	Faults   []Fault
	Timeline []Second

	GeneratorLag, ForwardHops, LookupHops histogram.Histogram
	Redirects, ClientErrors               uint64
	QuorumLostDocuments, FalseFailovers   int
	// UnavailableSplits is nil unless the host has asked for the status.
	UnavailableSplits  *int
	UnavailableSamples []UnavailableSplit
	Statuses           []Status
	Recoveries         Recoveries
	// MoveCounts counts moves by the names of the previous and the new owner site.
	MoveCounts map[string]map[string]int
	Cost       Cost
	Phases     []HostPhase

	ViolationCounts map[checker.Kind]int
	Violations      []Violation
	SlowEdits       []SlowEdit
	// Failures describes nodes that exited by themselves and faults that could not be injected.
	Failures []string
}

// Group is the measurements of one group of documents.
type Group struct {
	Offered, Acknowledged, Retried, Under50ms uint64

	Ack, Floor, Excess, Overhead, Delivery, DeliveryExcess, Open, Read, Follow, HandoverAck histogram.Histogram
	// HandoverExcess is the part of HandoverAck above the user's RTT and floor.Model.GetHandoverPath.
	HandoverExcess                                                           histogram.Histogram
	OpenFloor, OpenExcess, Presence, Snapshot, Create, Delete, UnaffectedAck histogram.Histogram
	// MoveCounts counts moves by document ID.
	MoveCounts map[string]int
}

// Fault is the measurements of one injection.
type Fault struct {
	Failover, Recovery, Repair histogram.Histogram
	// FailoverByKind is Failover for each WaitKind alone.
	FailoverByKind                      [WaitKindCount]histogram.Histogram
	QuorumLostDocuments, FalseFailovers int
}

// Second is one row of the timeline.
type Second struct {
	Ack   histogram.Histogram
	Moves int
}

// Cost is what the nodes used between the end of warmup and the end of the run.
type Cost struct {
	CPUSeconds, GeneratorCPUSeconds          float64
	InterSiteBytes, MaintenanceBytes, Syncs  uint64
	CPUPercent, RSSMB, Sync, CoordinateError histogram.Histogram
	Hosts                                    []HostLoad
}

// HostLoad is the use of all processors of one host. The peak is that of two seconds.
type HostLoad struct {
	Index          int     `json:"index"`
	CPUPercent     float64 `json:"cpu_percent"`
	PeakCPUPercent float64 `json:"peak_cpu_percent"`
	StealPercent   float64 `json:"steal_percent"`
}

// Violation is a violation and when it was detected, in seconds from the end of warmup.
type Violation struct {
	checker.Violation
	AtSeconds float64 `json:"at_s"`
}

// SlowEdit describes the edit of a document with the highest excess latency.
type SlowEdit struct {
	Document      string   `json:"document"`
	Client        string   `json:"client"`
	AtSeconds     float64  `json:"at_s"`
	AckMs         float64  `json:"ack_ms"`
	FloorMs       float64  `json:"floor_ms"`
	LagMs         float64  `json:"generator_lag_ms"`
	UserSite      string   `json:"user_site"`
	EntrySite     string   `json:"entry_site"`
	Owner         string   `json:"owner"`
	PreviousOwner string   `json:"previous_owner"`
	BestOwner     string   `json:"best_owner"`
	Seq           uint64   `json:"seq"`
	Epoch         uint64   `json:"epoch"`
	StoredAt      []string `json:"stored_at"`
	ForwardCount  uint32   `json:"forward_hops"`
	RedirectCount uint32   `json:"redirects"`
	WasRetried    bool     `json:"retried"`
	// Faults has the indexes of the injections that affected the edit.
	Faults []int `json:"faults"`
}

// Merge adds other to m.
func (m *Measurements) Merge(other *Measurements) {
	m.Documents += other.Documents
	m.Sessions += other.Sessions
	m.Connections += other.Connections
	m.Nodes += other.Nodes
	mergeElements(&m.Groups, other.Groups, (*Group).Merge)
	mergeElements(&m.Faults, other.Faults, (*Fault).Merge)
	mergeElements(&m.Timeline, other.Timeline, (*Second).merge)
	m.GeneratorLag.Merge(&other.GeneratorLag)
	m.ForwardHops.Merge(&other.ForwardHops)
	m.LookupHops.Merge(&other.LookupHops)
	m.Redirects += other.Redirects
	m.ClientErrors += other.ClientErrors
	m.QuorumLostDocuments += other.QuorumLostDocuments
	m.FalseFailovers += other.FalseFailovers
	m.UnavailableSplits = cmp.Or(m.UnavailableSplits, other.UnavailableSplits)
	m.UnavailableSamples = append(m.UnavailableSamples, other.UnavailableSamples...)
	m.Statuses = append(m.Statuses, other.Statuses...)
	m.Recoveries.merge(&other.Recoveries)
	for from, counts := range other.MoveCounts {
		for to, count := range counts {
			m.addMoves(from, to, count)
		}
	}
	m.Cost.merge(&other.Cost)
	m.Phases = append(m.Phases, other.Phases...)
	for kind, count := range other.ViolationCounts {
		addCount(&m.ViolationCounts, kind, count)
	}
	m.mergeSamples(other)
}

// RecordViolation counts a violation, and keeps it as a sample if it is among the first of its kind.
func (m *Measurements) RecordViolation(violation checker.Violation, at time.Duration) {
	addCount(&m.ViolationCounts, violation.Kind, 1)
	if m.ViolationCounts[violation.Kind] <= MaxSampleCount {
		m.Violations = append(m.Violations, Violation{Violation: violation, AtSeconds: at.Seconds()})
	}
}

// RecordMove counts a document's move between two sites, at a time after warmup.
func (m *Measurements) RecordMove(groupIndex int, documentID, from, to string, at time.Duration) {
	addCount(&m.Groups[groupIndex].MoveCounts, documentID, 1)
	m.addMoves(from, to, 1)
	if second := int(at / time.Second); second < len(m.Timeline) {
		m.Timeline[second].Moves++
	}
}

// RecordTimelineAck adds an ack that arrived at a time after warmup to the timeline.
func (m *Measurements) RecordTimelineAck(latency, at time.Duration) {
	if second := int(at / time.Second); second < len(m.Timeline) {
		m.Timeline[second].Ack.RecordCoarse(ToMilliseconds(latency))
	}
}

// addMoves counts moves between two sites.
func (m *Measurements) addMoves(from, to string, count int) {
	if m.MoveCounts == nil {
		m.MoveCounts = map[string]map[string]int{}
	}
	counts := m.MoveCounts[from]
	addCount(&counts, to, count)
	m.MoveCounts[from] = counts
}

// mergeSamples keeps the slowest edits, and the earliest violations of each kind.
func (m *Measurements) mergeSamples(other *Measurements) {
	m.Failures = append(m.Failures, other.Failures...)
	m.SlowEdits = append(m.SlowEdits, other.SlowEdits...)
	slices.SortStableFunc(m.SlowEdits, func(a, b SlowEdit) int { return cmp.Compare(b.AckMs-b.FloorMs, a.AckMs-a.FloorMs) })
	m.SlowEdits = m.SlowEdits[:min(len(m.SlowEdits), MaxSampleCount)]

	m.Violations = append(m.Violations, other.Violations...)
	slices.SortStableFunc(m.Violations, func(a, b Violation) int { return cmp.Compare(a.AtSeconds, b.AtSeconds) })
	counts := map[checker.Kind]int{}
	m.Violations = slices.DeleteFunc(m.Violations, func(violation Violation) bool {
		counts[violation.Kind]++
		return counts[violation.Kind] > MaxSampleCount
	})
}

// Merge adds other to g.
func (g *Group) Merge(other *Group) {
	g.Offered += other.Offered
	g.Acknowledged += other.Acknowledged
	g.Retried += other.Retried
	g.Under50ms += other.Under50ms
	g.Ack.Merge(&other.Ack)
	g.Floor.Merge(&other.Floor)
	g.Excess.Merge(&other.Excess)
	g.Overhead.Merge(&other.Overhead)
	g.Delivery.Merge(&other.Delivery)
	g.DeliveryExcess.Merge(&other.DeliveryExcess)
	g.Open.Merge(&other.Open)
	g.OpenFloor.Merge(&other.OpenFloor)
	g.OpenExcess.Merge(&other.OpenExcess)
	g.Presence.Merge(&other.Presence)
	g.Snapshot.Merge(&other.Snapshot)
	g.Create.Merge(&other.Create)
	g.Delete.Merge(&other.Delete)
	g.UnaffectedAck.Merge(&other.UnaffectedAck)
	g.Read.Merge(&other.Read)
	g.Follow.Merge(&other.Follow)
	g.HandoverAck.Merge(&other.HandoverAck)
	g.HandoverExcess.Merge(&other.HandoverExcess)
	for document, count := range other.MoveCounts {
		addCount(&g.MoveCounts, document, count)
	}
}

// Merge adds other to f.
func (f *Fault) Merge(other *Fault) {
	f.Failover.Merge(&other.Failover)
	for kind := range f.FailoverByKind {
		f.FailoverByKind[kind].Merge(&other.FailoverByKind[kind])
	}
	f.Recovery.Merge(&other.Recovery)
	f.Repair.Merge(&other.Repair)
	f.QuorumLostDocuments += other.QuorumLostDocuments
	f.FalseFailovers += other.FalseFailovers
}

func (s *Second) merge(other *Second) {
	s.Ack.Merge(&other.Ack)
	s.Moves += other.Moves
}

func (c *Cost) merge(other *Cost) {
	c.CPUSeconds += other.CPUSeconds
	c.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	c.InterSiteBytes += other.InterSiteBytes
	c.MaintenanceBytes += other.MaintenanceBytes
	c.Syncs += other.Syncs
	c.Hosts = append(c.Hosts, other.Hosts...)
	c.CPUPercent.Merge(&other.CPUPercent)
	c.RSSMB.Merge(&other.RSSMB)
	c.Sync.Merge(&other.Sync)
	c.CoordinateError.Merge(&other.CoordinateError)
}

func mergeElements[T any](target *[]T, source []T, merge func(target, source *T)) {
	*target = append(*target, make([]T, max(0, len(source)-len(*target)))...)
	for index := range source {
		merge(&(*target)[index], &source[index])
	}
}

// addCount adds count to the element key of a map, which it creates if it is nil.
func addCount[K comparable](counts *map[K]int, key K, count int) {
	if *counts == nil {
		*counts = map[K]int{}
	}
	(*counts)[key] += count
}
