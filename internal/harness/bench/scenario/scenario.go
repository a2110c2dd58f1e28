// Package scenario reads and validates scenario files.
package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Duration is a time.Duration that is written as a Go duration string.
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil {
		return fmt.Errorf("%q is not a duration such as \"500ms\" or \"2m\"", text)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// Range is [min, max], both inclusive.
type Range[T int | float64] []T

// Min returns the lower bound.
func (r Range[T]) Min() T { return r[0] }

// Max returns the upper bound.
func (r Range[T]) Max() T { return r[1] }

// Scenario is a scenario file. Its times count from the end of Warmup.
type Scenario struct {
	Name         string        `toml:"name"`
	Seed         int64         `toml:"seed"`
	Warmup       Duration      `toml:"warmup"`
	Duration     Duration      `toml:"duration"`
	ClosedProbes int           `toml:"closed_probes"`
	ProbeTenant  ProbeTenant   `toml:"probe_tenant"`
	Topology     Topology      `toml:"topology"`
	Documents    []Group       `toml:"documents"`
	Moves        []Move        `toml:"moves"`
	Faults       []Fault       `toml:"faults"`
	Expect       []Expectation `toml:"expect"`
}

// ProbeTenant says whose share of a node the writes after a heal use.
type ProbeTenant string

// The values of probe_tenant. Only SharedTenant judges P5, because one customer may own every document that a fault has hit.
const (
	SharedTenant   ProbeTenant = "shared"
	DocumentTenant ProbeTenant = "document"
)

// Topology describes the sites, nodes and network.
type Topology struct {
	SitesFile             string           `toml:"sites_file"`
	RTTFile               string           `toml:"rtt_file"`
	EdgeSites             int              `toml:"edge_sites"`
	CoreSites             int              `toml:"core_sites"`
	Regions               []string         `toml:"regions"`
	NodesPerSite          Range[int]       `toml:"nodes_per_site"`
	NodesAt               map[Selector]int `toml:"nodes_at"`
	AccessRTTMs           Range[float64]   `toml:"access_rtt_ms"`
	Jitter                float64          `toml:"jitter"`
	Loss                  float64          `toml:"loss"`
	CongestionControl     string           `toml:"congestion_control"`
	NodeMbit              float64          `toml:"node_mbit"`
	SessionsPerConnection int              `toml:"sessions_per_connection"`
	ClientTLS             bool             `toml:"client_tls"`
	DisableStandby        bool             `toml:"disable_standby"`
	TokenLifetime         Duration         `toml:"token_lifetime"`
}

// Group is a set of documents with one workload.
type Group struct {
	Name           string     `toml:"name"`
	Count          int        `toml:"count"`
	EditsPerSecond float64    `toml:"edits_per_second"`
	Zipf           float64    `toml:"zipf"`
	MaxEditorRate  float64    `toml:"max_editor_rate"`
	Editors        Range[int] `toml:"editors"`
	Viewers        Range[int] `toml:"viewers"`
	EditBytes      Range[int] `toml:"edit_bytes"`
	InitialBytes   Range[int] `toml:"initial_bytes"`
	InitialEdits   int        `toml:"initial_edits"`
	ReadsPerSecond float64    `toml:"reads_per_second"`
	ReadFrom       Selector   `toml:"read_from"`
	Locations      []Selector `toml:"locations"`
	SpreadKm       float64    `toml:"spread_km"`
	Turn           Duration   `toml:"turn"`
	CreatedAt      Selector   `toml:"created_at"`
	OpenAt         Duration   `toml:"open_at"`
	OpenOver       Duration   `toml:"open_over"`
	Idle           bool       `toml:"idle"`
	Tabs           Range[int] `toml:"tabs"`
	IdleTabs       int        `toml:"idle_tabs"`
	Bots           int        `toml:"bots"`
	BotRate        float64    `toml:"bot_rate"`
	BackgroundAt   Selector   `toml:"background_at"`
	SeedAt         Selector   `toml:"seed_at"`

	Protocol         Protocol   `toml:"protocol"`
	DisableWrapper   bool       `toml:"disable_wrapper"`
	Session          Duration   `toml:"session"`
	NewFraction      float64    `toml:"new_fraction"`
	DeletedFraction  float64    `toml:"deleted_fraction"`
	PasteFraction    float64    `toml:"paste_fraction"`
	PasteBytes       Range[int] `toml:"paste_bytes"`
	PresenceFraction float64    `toml:"presence_fraction"`
	SnapshotFraction float64    `toml:"snapshot_fraction"`
}

// Protocol is what the clients of a group speak.
type Protocol string

// The protocols.
const (
	Native     Protocol = "native"
	YWebsocket Protocol = "y-websocket"
)

// IsSampled reports whether the documents of group are only sampled after a fault, and need no state of their own.
func (s *Scenario) IsSampled(group *Group) bool { return group.Idle && s.ClosedProbes > 0 }

// NeedsTokens reports whether some clients differ from the others in the claims of their tokens.
func (s *Scenario) NeedsTokens() bool {
	return s.Topology.TokenLifetime.Duration > 0 ||
		slices.ContainsFunc(s.Documents, func(group Group) bool { return group.Tabs.Max() > 1 || group.Bots > 0 })
}

// MoveMode says what happens to the clients of a document whose users move.
type MoveMode string

// The modes of a move.
const (
	Travel  MoveMode = "travel"
	Handoff MoveMode = "handoff"
	Join    MoveMode = "join"
)

// SessionEnd says what becomes of the sessions that a move leaves behind.
type SessionEnd string

// The ends of a session.
const (
	Closed   SessionEnd = "closed"
	LeftOpen SessionEnd = "open"
	Hidden   SessionEnd = "hidden"
	Vanished SessionEnd = "vanished"
)

// Move relocates the users of some documents.
type Move struct {
	Documents   string         `toml:"documents"`
	Count       int            `toml:"count"`
	At          Duration       `toml:"at"`
	AtJitter    Duration       `toml:"at_jitter"`
	Over        Duration       `toml:"over"`
	To          Selector       `toml:"to"`
	DistanceKm  Range[float64] `toml:"distance_km"`
	Mode        MoveMode       `toml:"mode"`
	Offline     Duration       `toml:"offline"`
	OldSessions SessionEnd     `toml:"old_sessions"`
	Repeat      int            `toml:"repeat"`
	Every       Duration       `toml:"every"`
}

// FaultKind is the effect of a fault.
type FaultKind string

// The kinds of fault.
const (
	Crash     FaultKind = "crash"
	PowerLoss FaultKind = "power-loss"
	Pause     FaultKind = "pause"
	Isolate   FaultKind = "isolate"
	Slow      FaultKind = "slow"
	SlowDisk  FaultKind = "slow-disk"
	DiskFull  FaultKind = "disk-full"
	DiskLow   FaultKind = "disk-low"
	ClockSkew FaultKind = "clock-skew"
	Wipe      FaultKind = "wipe"
	Rollback  FaultKind = "rollback"
	Destroy   FaultKind = "destroy"
	Restart   FaultKind = "restart"
)

// FaultKinds lists every FaultKind.
var FaultKinds = []FaultKind{
	Crash, PowerLoss, Pause, Isolate, Slow, SlowDisk, DiskFull, DiskLow, ClockSkew, Wipe, Rollback, Destroy, Restart,
}

// Scope is how much of the cluster one target of a fault is.
type Scope string

// The scopes of a fault.
const (
	ScopeNode   Scope = "node"
	ScopeSite   Scope = "site"
	ScopeDomain Scope = "domain"
	ScopeAll    Scope = "all"
)

// Fault is a failure that the bench injects, possibly several times.
type Fault struct {
	Kind     FaultKind `toml:"kind"`
	At       Duration  `toml:"at"`
	AtJitter Duration  `toml:"at_jitter"`
	Duration Duration  `toml:"duration"`
	Target   Selector  `toml:"target"`
	Scope    Scope     `toml:"scope"`
	Count    int       `toml:"count"`
	Repeat   int       `toml:"repeat"`
	Every    Duration  `toml:"every"`

	Clients      bool     `toml:"clients"`
	OneWay       bool     `toml:"one_way"`
	WANOnly      bool     `toml:"wan_only"`
	Flap         Duration `toml:"flap"`
	Peers        Selector `toml:"peers"`
	PeerFraction float64  `toml:"peer_fraction"`
	DelayMs      float64  `toml:"delay_ms"`
	Offset       Duration `toml:"offset"`
	Age          Duration `toml:"age"`
	DeclareLost  bool     `toml:"declare_lost"`
}

// Expectation is a bound on a key of the report.
type Expectation struct {
	Key string   `toml:"key" json:"key"`
	Min *float64 `toml:"min" json:"min,omitempty"`
	Max *float64 `toml:"max" json:"max,omitempty"`
}

// Scale multiplies document counts, move counts and rates by factor.
func (s *Scenario) Scale(factor float64) {
	scaleCount := func(count int) int { return max(min(count, 1), int(math.Round(float64(count)*factor))) }
	for index := range s.Documents {
		group := &s.Documents[index]
		group.Count = scaleCount(group.Count)
		group.EditsPerSecond *= factor
		group.ReadsPerSecond *= factor
	}
	s.ClosedProbes = scaleCount(s.ClosedProbes)
	for index := range s.Moves {
		s.Moves[index].Count = scaleCount(s.Moves[index].Count)
	}
}

// ScaleEditRates multiplies edit rates and max_editor_rate by factor.
func (s *Scenario) ScaleEditRates(factor float64) {
	for index := range s.Documents {
		s.Documents[index].EditsPerSecond *= factor
		s.Documents[index].MaxEditorRate *= factor
	}
}
