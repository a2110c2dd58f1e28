package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/serving/service"
)

// Limits on a scenario, far above what hardware can run.
const (
	maxTabCount       = 100
	maxCount          = 100_000_000
	maxSiteCount      = 3000
	maxNodesPerSite   = 100
	maxSessionCount   = 1_000_000
	maxRepeatCount    = 100_000
	maxRate           = 1e8
	maxDelayMs        = 3_600_000
	maxDistanceKm     = 1e6
	maxDuration       = 7 * 24 * time.Hour
	maxGroupNameBytes = 200
)

// MinTokenLifetime leaves a client the time to connect with a token.
const MinTokenLifetime = 10 * time.Second

// validator collects the problems of a scenario, each with the path of its key.
type validator struct {
	prefix   string
	problems []error
}

func (v *validator) requireCondition(condition bool, key, format string, arguments ...any) {
	if !condition {
		v.problems = append(v.problems, fmt.Errorf("%s%s %s", v.prefix, key, fmt.Sprintf(format, arguments...)))
	}
}

func checkBounds[T cmp.Ordered](v *validator, key string, value, minimum, maximum T) {
	v.requireCondition(value >= minimum && value <= maximum, key, "is %v, expected %v to %v", value, minimum, maximum)
}

func checkRange[T int | float64](v *validator, key string, value Range[T], minimum, maximum T) {
	v.requireCondition(len(value) == 2 && minimum <= value.Min() && value.Min() <= value.Max() && value.Max() <= maximum,
		key, "is %v, expected [min, max] with %v <= min <= max <= %v", value, minimum, maximum)
}

func checkChoice[T ~string](v *validator, key string, value T, choices ...T) {
	v.requireCondition(slices.Contains(choices, value), key, "is %q, expected one of %v", value, choices)
}

func (v *validator) checkDuration(key string, value Duration) {
	checkBounds(v, key, value.Duration, 0, maxDuration)
}

func (v *validator) checkSelector(key string, selector Selector, keywords ...Selector) {
	_, err := selector.parseMatcher()
	v.requireCondition(err == nil || slices.Contains(keywords, selector), key, "is invalid: %v", err)
}

// checkSchedule checks the keys that moves and faults share.
func (v *validator) checkSchedule(s *Scenario, at Duration, repeat int, every Duration) {
	checkBounds(v, "at", at.Duration, -s.Warmup.Duration, s.Duration.Duration)
	checkBounds(v, "repeat", repeat, 1, maxRepeatCount)
	v.checkDuration("every", every)
	v.requireCondition(repeat <= 1 || every.Duration > 0, "every", "is required when repeat is %d", repeat)
}

// Validate returns an error that names every key whose value is missing or out of range.
func (s *Scenario) Validate() error {
	v := &validator{}
	v.requireCondition(s.Name != "", "name", "is required")
	v.checkDuration("warmup", s.Warmup)
	checkBounds(v, "duration", s.Duration.Duration, time.Millisecond, maxDuration)
	v.requireCondition(len(s.Documents) > 0, "documents", "needs at least one [[documents]] group")
	checkBounds(v, "closed_probes", s.ClosedProbes, 0, maxCount)
	checkChoice(v, "probe_tenant", s.ProbeTenant, SharedTenant, DocumentTenant)
	v.requireCondition(s.ProbeTenant != DocumentTenant || s.Topology.TokenLifetime.Duration > 0,
		"probe_tenant", "is %q, which requires topology.token_lifetime", s.ProbeTenant)
	v.prefix = "topology."
	v.checkTopology(s.Topology)
	for index, group := range s.Documents {
		v.prefix = fmt.Sprintf("documents[%d].", index)
		v.requireCondition(s.FindGroup(group.Name) == index, "name", "%q is used by an earlier group", group.Name)
		checkBounds(v, "open_at", group.OpenAt.Duration, -s.Warmup.Duration, s.Duration.Duration)
		v.checkGroup(group)
		v.checkActivities(s, group)
	}
	for index, move := range s.Moves {
		v.prefix = fmt.Sprintf("moves[%d].", index)
		v.checkMove(s, move)
	}
	for index, fault := range s.Faults {
		v.prefix = fmt.Sprintf("faults[%d].", index)
		v.checkFault(s, fault)
	}
	for index, expectation := range s.Expect {
		v.prefix = fmt.Sprintf("expect[%d].", index)
		v.checkExpectation(expectation)
	}
	return errors.Join(v.problems...)
}

// FindGroup returns the index of the group with the given name, or -1.
func (s *Scenario) FindGroup(name string) int {
	return slices.IndexFunc(s.Documents, func(group Group) bool { return group.Name == name })
}

func (v *validator) checkTopology(topology Topology) {
	checkBounds(v, "edge_sites", topology.EdgeSites, 0, maxSiteCount)
	checkBounds(v, "core_sites", topology.CoreSites, 0, maxSiteCount)
	checkRange(v, "nodes_per_site", topology.NodesPerSite, 1, maxNodesPerSite)
	for selector, nodeCount := range topology.NodesAt {
		v.checkSelector("nodes_at", selector)
		checkBounds(v, "nodes_at", nodeCount, 1, maxNodesPerSite)
	}
	checkRange(v, "access_rtt_ms", topology.AccessRTTMs, 0, maxDelayMs)
	checkBounds(v, "jitter", topology.Jitter, 0, 10)
	checkBounds(v, "loss", topology.Loss, 0, 0.5)
	checkChoice(v, "congestion_control", topology.CongestionControl, "requested", "bbr", "cubic")
	checkBounds(v, "node_mbit", topology.NodeMbit, 0, maxRate)
	checkBounds(v, "sessions_per_connection", topology.SessionsPerConnection, 1, maxSessionCount)
	if topology.TokenLifetime.Duration != 0 {
		checkBounds(v, "token_lifetime", topology.TokenLifetime.Duration, MinTokenLifetime, maxDuration)
	}
}

func (v *validator) checkGroup(group Group) {
	v.requireCondition(group.Name != "" && len(group.Name) <= maxGroupNameBytes, "name", "is required, with at most %d bytes", maxGroupNameBytes)
	v.requireCondition(group.Count >= 1 && group.Count <= maxCount, "count", "is required, from 1 to %d, but is %d", maxCount, group.Count)
	checkBounds(v, "edits_per_second", group.EditsPerSecond, 0, maxRate)
	checkBounds(v, "zipf", group.Zipf, 0, 20)
	checkBounds(v, "max_editor_rate", group.MaxEditorRate, 1e-6, maxRate)
	checkRange(v, "editors", group.Editors, 0, maxSessionCount)
	checkRange(v, "viewers", group.Viewers, 0, maxSessionCount)
	checkRange(v, "edit_bytes", group.EditBytes, 0, service.MaxEditBytes)
	checkRange(v, "initial_bytes", group.InitialBytes, 0, service.MaxDocumentBytes)
	checkBounds(v, "initial_edits", group.InitialEdits, 0, maxCount)
	checkBounds(v, "reads_per_second", group.ReadsPerSecond, 0, maxRate)
	v.checkSelector("read_from", group.ReadFrom, Editors)
	v.requireCondition(len(group.Locations) > 0, "locations", "needs at least one selector")
	for _, location := range group.Locations {
		v.checkSelector("locations", location)
	}
	checkBounds(v, "spread_km", group.SpreadKm, 0, maxDistanceKm)
	v.requireCondition(group.Turn.Duration == 0 || group.Turn.Duration >= time.Millisecond, "turn", "is %v, expected 0s or at least 1ms", group.Turn)
	v.checkSelector("created_at", group.CreatedAt, Editors, FirstEdit, Generated)
	v.requireCondition(group.CreatedAt != Generated || !group.Idle, "created_at", "is %q, but an idle group has no editor to create it", Generated)
	v.checkDuration("open_over", group.OpenOver)
	checkRange(v, "tabs", group.Tabs, 1, maxTabCount)
	checkBounds(v, "idle_tabs", group.IdleTabs, 0, maxSessionCount)
	checkBounds(v, "bots", group.Bots, 0, maxSessionCount)
	checkBounds(v, "bot_rate", group.BotRate, 0, maxRate)
	v.checkSelector("background_at", group.BackgroundAt, Editors)
	v.checkSelector("seed_at", group.SeedAt, Editors)
}

// checkActivities checks the keys for what users do beside typing.
func (v *validator) checkActivities(s *Scenario, group Group) {
	checkChoice(v, "protocol", group.Protocol, Native, YWebsocket)
	v.checkDuration("session", group.Session)
	checkBounds(v, "new_fraction", group.NewFraction, 0, 1)
	checkBounds(v, "deleted_fraction", group.DeletedFraction, 0, 1)
	checkBounds(v, "paste_fraction", group.PasteFraction, 0, 1)
	checkRange(v, "paste_bytes", group.PasteBytes, 0, service.MaxEditBytes)
	checkBounds(v, "presence_fraction", group.PresenceFraction, 0, 1)
	checkBounds(v, "snapshot_fraction", group.SnapshotFraction, 0, 1)
	hasSessions, isOpenAtStart := group.Session.Duration > 0, group.OpenAt.Duration == 0 && group.OpenOver.Duration == 0 && !group.Idle
	v.requireCondition(hasSessions || group.NewFraction+group.DeletedFraction == 0, "session", "is required with new_fraction or deleted_fraction")
	v.requireCondition(!hasSessions || isOpenAtStart, "session", "cannot be combined with open_at, open_over or idle")
	v.requireCondition(group.Protocol != YWebsocket || group.SnapshotFraction+group.ReadsPerSecond == 0 && !group.Idle,
		"protocol", "is %q, which cannot be combined with snapshot_fraction, reads_per_second or idle", group.Protocol)
	v.requireCondition(!s.IsSampled(&group) || group.InitialEdits == 0 && group.ReadsPerSecond == 0 && group.CreatedAt == Editors,
		"idle", "cannot be combined with initial_edits, reads_per_second or created_at in a scenario with closed_probes")
}

func (v *validator) checkMove(s *Scenario, move Move) {
	group := s.FindGroup(move.Documents)
	v.requireCondition(group >= 0, "documents", "is %q, which names no [[documents]] group", move.Documents)
	v.requireCondition(group < 0 || !s.Documents[group].Idle, "documents", "is %q, an idle group, which has no users", move.Documents)
	checkBounds(v, "count", move.Count, 0, maxCount)
	v.checkSchedule(s, move.At, move.Repeat, move.Every)
	v.checkDuration("at_jitter", move.AtJitter)
	v.checkDuration("over", move.Over)
	v.checkSelector("to", move.To)
	checkRange(v, "distance_km", move.DistanceKm, 0, maxDistanceKm)
	checkChoice(v, "mode", move.Mode, Travel, Handoff, Join)
	v.checkDuration("offline", move.Offline)
	v.requireCondition(move.Offline.Duration == 0 || move.Mode != Join, "offline", "applies to the modes travel and handoff, not to %q", move.Mode)
	switch move.Mode {
	case Travel:
		checkChoice(v, "old_sessions", move.OldSessions, Closed, Vanished)
	case Handoff:
		checkChoice(v, "old_sessions", move.OldSessions, Closed, LeftOpen, Hidden, Vanished)
	case Join:
		v.requireCondition(move.OldSessions == Closed, "old_sessions", "applies to the modes travel and handoff, not to %q", move.Mode)
	}
}

func (v *validator) checkFault(s *Scenario, fault Fault) {
	const maxFlapCount = 1000
	checkChoice(v, "kind", fault.Kind, FaultKinds...)
	v.checkSchedule(s, fault.At, fault.Repeat, fault.Every)
	v.checkDuration("at_jitter", fault.AtJitter)
	v.checkDuration("duration", fault.Duration)
	v.checkSelector("target", fault.Target, Busiest)
	checkChoice(v, "scope", fault.Scope, ScopeNode, ScopeSite, ScopeDomain, ScopeAll)
	checkBounds(v, "count", fault.Count, 1, maxSiteCount*maxNodesPerSite)
	v.checkSelector("peers", fault.Peers, Busiest)
	checkBounds(v, "peer_fraction", fault.PeerFraction, 0, 1)
	checkBounds(v, "delay_ms", fault.DelayMs, 0, maxDelayMs)
	v.checkDuration("age", fault.Age)
	v.checkDuration("flap", fault.Flap)
	v.requireCondition(fault.Flap.Duration == 0 || fault.Flap.Duration >= fault.Duration.Duration/maxFlapCount, "flap", "must be 0, or at least a thousandth of duration")
}

func (v *validator) checkExpectation(expectation Expectation) {
	v.requireCondition(expectation.Key != "", "key", "is required")
	v.requireCondition(expectation.Min != nil || expectation.Max != nil, "max", "or min is required")
	for _, bound := range []*float64{expectation.Min, expectation.Max} {
		v.requireCondition(bound == nil || math.Abs(*bound) <= math.MaxFloat64, "max", "and min must be finite")
	}
}
