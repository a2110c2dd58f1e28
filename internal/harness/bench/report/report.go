// Package report turns a run's measurements into report.json, report.html and a verdict.
package report

import (
	"encoding/json"
	"math"
	"strconv"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/histogram"
	"github.com/bivane/fabric/internal/harness/bench/result"
)

// Number is a measured value. JSON has null for infinity.
type Number float64

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if n.isInfinite() {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(n)*1e6) / 1e6)
}

func (n Number) isInfinite() bool { return math.IsInf(float64(n), 0) }

// String formats the number with about three significant digits.
func (n Number) String() string {
	switch {
	case n.isInfinite():
		return "infinite"
	case math.Abs(float64(n)) >= 100:
		return strconv.FormatFloat(float64(n), 'f', 0, 64)
	default:
		return strconv.FormatFloat(float64(n), 'g', 3, 64)
	}
}

// Distribution summarises a histogram. Every field of an empty one is 0.
type Distribution struct {
	Count uint64 `json:"count"`
	Mean  Number `json:"mean"`
	P50   Number `json:"p50"`
	P90   Number `json:"p90"`
	P99   Number `json:"p99"`
	P999  Number `json:"p999"`
	Max   Number `json:"max"`

	source *histogram.Histogram
}

func newDistribution(h *histogram.Histogram) Distribution {
	return Distribution{
		Count: h.Count(), Mean: Number(h.Mean()), P50: Number(h.Quantile(0.5)), P90: Number(h.Quantile(0.9)),
		P99: Number(h.Quantile(0.99)), P999: Number(h.Quantile(0.999)), Max: Number(h.Quantile(1)), source: h,
	}
}

// Report is the content of report.json. docs/reference/bench-reports.md defines each key.
type Report struct {
	Name            string    `json:"name"`
	Passed          bool      `json:"passed"`
	Seed            int64     `json:"seed"`
	Placement       string    `json:"placement"`
	Disk            string    `json:"disk"`
	ProbeTenant     string    `json:"probe_tenant"`
	WarmupEndedAt   time.Time `json:"warmup_ended_at"`
	DurationSeconds float64   `json:"duration_s"`
	Sites           int       `json:"sites"`
	Nodes           int       `json:"nodes"`
	Hosts           int       `json:"hosts"`
	MissingHosts    []int     `json:"missing_hosts,omitempty"`
	HostLayout      string    `json:"host_layout,omitempty"`
	HostRTTMs       Number    `json:"host_rtt_ms"`
	Documents       int       `json:"documents"`
	Sessions        int       `json:"sessions"`
	Connections     int       `json:"connections"`
	Group
	GeneratorLagMs Distribution     `json:"generator_lag_ms"`
	ClientErrors   uint64           `json:"client_errors"`
	Groups         map[string]Group `json:"groups"`
	Routing        Routing          `json:"routing"`
	Faults         Faults           `json:"faults"`
	Cost           Cost             `json:"cost"`
	Phases         []Phase          `json:"phases"`
	Violations     map[string]int   `json:"violations"`
	Failures       []string         `json:"failures"`
	Expectations   []Verdict        `json:"expectations"`
	Timeline       []Second         `json:"timeline"`
	Samples        Samples          `json:"samples"`

	source *result.Result
}

// Group holds the figures that exist for the run and for each group of documents.
type Group struct {
	Edits      Edits        `json:"edits"`
	AckMs      Distribution `json:"ack_ms"`
	FloorMs    Distribution `json:"floor_ms"`
	ExcessMs   Distribution `json:"excess_ms"`
	OverheadMs Distribution `json:"overhead_ms"`
	DeliveryMs Distribution `json:"delivery_ms"`
	// DeliveryExcessMs is DeliveryMs above the mean of the ack paths of the author and the subscriber.
	DeliveryExcessMs Distribution `json:"delivery_excess_ms"`
	OpenMs           Distribution `json:"open_ms"`
	OpenFloorMs      Distribution `json:"open_floor_ms"`
	OpenExcessMs     Distribution `json:"open_excess_ms"`
	UnaffectedAckMs  Distribution `json:"unaffected_ack_ms"`
	PresenceMs       Distribution `json:"presence_ms"`
	SnapshotMs       Distribution `json:"snapshot_ms"`
	CreateMs         Distribution `json:"create_ms"`
	DeleteMs         Distribution `json:"delete_ms"`
	ReadMs           Distribution `json:"read_ms"`
	Moves            Moves        `json:"moves"`
}

// Edits counts the edits that were scheduled after warmup.
type Edits struct {
	Offered           uint64 `json:"offered"`
	Acknowledged      uint64 `json:"acknowledged"`
	Unacknowledged    uint64 `json:"unacknowledged"`
	PerSecond         Number `json:"per_second"`
	Retried           uint64 `json:"retried"`
	Under50msFraction Number `json:"under_50ms_fraction"`
}

// Moves describes the changes of owner site.
type Moves struct {
	Count          int          `json:"count"`
	PerMinute      Number       `json:"per_minute"`
	MaxPerDocument int          `json:"max_per_document"`
	FollowMs       Distribution `json:"follow_ms"`
	AckMs          Distribution `json:"ack_ms"`
	AckExcessMs    Distribution `json:"ack_excess_ms"`
}

// Routing describes how requests found their owners.
type Routing struct {
	ForwardHops              Distribution `json:"forward_hops"`
	LookupHops               Distribution `json:"lookup_hops"`
	Redirects                uint64       `json:"redirects"`
	MaintenanceBytesFraction Number       `json:"maintenance_bytes_fraction"`
	CoordinateError          Distribution `json:"coordinate_error"`
}

// FaultFigures holds the figures that exist for the run and for each fault.
type FaultFigures struct {
	FailoverMs           Distribution `json:"failover_ms"`
	TypistFailoverMs     Distribution `json:"typist_failover_ms"`
	ListenerFailoverMs   Distribution `json:"listener_failover_ms"`
	YWebsocketFailoverMs Distribution `json:"y_websocket_failover_ms"`
	RecoveryMs           Distribution `json:"recovery_ms"`
	LateWrites           int          `json:"late_writes"`
	RepairMs             Distribution `json:"repair_ms"`
	QuorumLostDocuments  int          `json:"quorum_lost_documents"`
	FalseFailovers       int          `json:"false_failovers"`
}

// Faults describes the effect of the faults.
type Faults struct {
	FaultFigures
	UnavailableSplits *int            `json:"unavailable_splits,omitempty"`
	Statuses          []result.Status `json:"statuses,omitempty"`
	LastingAckMs      Distribution    `json:"lasting_ack_ms"`
	SettledAckMs      Distribution    `json:"settled_ack_ms"`
	Each              []Fault         `json:"each"`
}

// Fault describes one injection.
type Fault struct {
	Kind            string   `json:"kind"`
	AtSeconds       float64  `json:"at_s"`
	DurationSeconds float64  `json:"duration_s"`
	Targets         []string `json:"targets"`
	FaultFigures
}

// Cost describes the resources that the run used.
type Cost struct {
	NodeCPUMicrosecondsPerEdit      Number            `json:"node_cpu_us_per_edit"`
	GeneratorCPUMicrosecondsPerEdit Number            `json:"generator_cpu_us_per_edit"`
	WANBytesPerEdit                 Number            `json:"wan_bytes_per_edit"`
	WANBytesPerNodeSecond           Number            `json:"wan_bytes_per_node_second"`
	SyncsPerEdit                    Number            `json:"syncs_per_edit"`
	NodeCPUPercent                  Distribution      `json:"node_cpu_percent"`
	NodeRSSMB                       Distribution      `json:"node_rss_mb"`
	SyncMs                          Distribution      `json:"sync_ms"`
	HostCPUPercent                  Distribution      `json:"host_cpu_percent"`
	HostStealPercent                Distribution      `json:"host_steal_percent"`
	Hosts                           []result.HostLoad `json:"hosts"`
}

// Second is one row of the timeline.
type Second struct {
	Second       int          `json:"second"`
	Acknowledged uint64       `json:"acknowledged"`
	AckMs        Distribution `json:"ack_ms"`
	Moves        int          `json:"moves"`
	// Faults is the number of faults that were active.
	Faults int `json:"faults"`
}

// Samples holds examples for debugging.
type Samples struct {
	Violations        []result.Violation        `json:"violations"`
	SlowEdits         []result.SlowEdit         `json:"slow_edits"`
	SlowRecoveries    []result.Recovery         `json:"slow_recoveries"`
	RecoveryRoutes    []result.RouteRecovery    `json:"recovery_routes"`
	UnavailableSplits []result.UnavailableSplit `json:"unavailable_splits"`
}
