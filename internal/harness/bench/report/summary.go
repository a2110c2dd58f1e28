package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/bivane/fabric/internal/harness/bench/scenario"
)

const (
	maxListedTargets    = 4
	maxListedViolations = 5
)

// NamedDistribution is one row of a table of distributions.
type NamedDistribution struct {
	Name string
	Distribution
}

// ListDistributions returns the group's distributions, named by their keys.
func (g Group) ListDistributions() []NamedDistribution {
	return []NamedDistribution{
		{"ack_ms", g.AckMs}, {"floor_ms", g.FloorMs}, {"excess_ms", g.ExcessMs}, {"overhead_ms", g.OverheadMs},
		{"delivery_ms", g.DeliveryMs}, {"delivery_excess_ms", g.DeliveryExcessMs}, {"presence_ms", g.PresenceMs},
		{"open_ms", g.OpenMs}, {"open_excess_ms", g.OpenExcessMs}, {"read_ms", g.ReadMs}, {"snapshot_ms", g.SnapshotMs},
		{"create_ms", g.CreateMs}, {"delete_ms", g.DeleteMs},
		{"moves.follow_ms", g.Moves.FollowMs}, {"moves.ack_ms", g.Moves.AckMs},
	}
}

func (r *Report) listCostDistributions() []NamedDistribution {
	return []NamedDistribution{
		{"cost.node_cpu_percent", r.Cost.NodeCPUPercent}, {"cost.node_rss_mb", r.Cost.NodeRSSMB},
		{"cost.host_cpu_percent", r.Cost.HostCPUPercent}, {"cost.host_steal_percent", r.Cost.HostStealPercent},
		{"cost.sync_ms", r.Cost.SyncMs}, {"generator_lag_ms", r.GeneratorLagMs},
	}
}

// DescribeTargets lists the first few targets.
func (f Fault) DescribeTargets() string {
	if len(f.Targets) <= maxListedTargets {
		return strings.Join(f.Targets, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(f.Targets[:maxListedTargets], ", "), len(f.Targets)-maxListedTargets)
}

// DescribeSetup says what ran.
func (r *Report) DescribeSetup() string {
	description := fmt.Sprintf("%d sites, %d nodes, %d documents, %d sessions on %d connections, for %g s. Hosts: %d. Placement: %s. Disk: %s. Seed: %d.",
		r.Sites, r.Nodes, r.Documents, r.Sessions, r.Connections, r.DurationSeconds, r.Hosts, r.Placement, r.Disk, r.Seed)
	if r.ProbeTenant == string(scenario.DocumentTenant) {
		description += " Each probe write has its own tenant, so this run does not show that P5 holds."
	}
	if len(r.MissingHosts) > 0 {
		description += fmt.Sprintf(" This report lacks %d of the run's hosts, so no [[expect]] is evaluated: "+
			"merge all with \"bivane-bench report\".", len(r.MissingHosts))
	}
	return description
}

// PrintSummary writes the main figures and each problem as text.
func (r *Report) PrintSummary(output io.Writer) {
	fmt.Fprintf(output, "%s: %s\n\n", r.Name, r.DescribeSetup())
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tcount\tmean\tp50\tp90\tp99\tp999\tmax\t")
	faultRows := []NamedDistribution{
		{"faults.failover_ms", r.Faults.FailoverMs}, {"faults.typist_failover_ms", r.Faults.TypistFailoverMs},
		{"faults.listener_failover_ms", r.Faults.ListenerFailoverMs}, {"faults.y_websocket_failover_ms", r.Faults.YWebsocketFailoverMs},
		{"faults.recovery_ms", r.Faults.RecoveryMs}, {"faults.repair_ms", r.Faults.RepairMs},
		{"unaffected_ack_ms", r.UnaffectedAckMs}, {"faults.lasting_ack_ms", r.Faults.LastingAckMs}, {"faults.settled_ack_ms", r.Faults.SettledAckMs},
	}
	for _, row := range slices.Concat(r.ListDistributions(), faultRows, r.listCostDistributions()) {
		if row.Count > 0 {
			fmt.Fprintf(table, "%s\t%d\t%v\t%v\t%v\t%v\t%v\t%v\t\n", row.Name,
				row.Count, row.Mean, row.P50, row.P90, row.P99, row.P999, row.Max)
		}
	}
	table.Flush()
	r.printPhases(output)
	fmt.Fprintf(output, "\n%d of %d edits acknowledged (%v/s, %v µs of node CPU each), %d moves, %d false failovers, %d violations\n",
		r.Edits.Acknowledged, r.Edits.Offered, r.Edits.PerSecond, r.Cost.NodeCPUMicrosecondsPerEdit,
		r.Moves.Count, r.Faults.FalseFailovers, r.Violations[violationTotalKey])
	for _, problem := range r.ListProblems() {
		fmt.Fprintln(output, "FAILED:", problem)
	}
	for _, violation := range r.Samples.Violations[:min(len(r.Samples.Violations), maxListedViolations)] {
		fmt.Fprintf(output, "  at %.3f s: %v\n", violation.AtSeconds, violation.Violation)
	}
}
