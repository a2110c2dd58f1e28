package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/operations"
)

// maxListedNodes is the cluster size above which only nodes that need attention are listed.
const maxListedNodes = 40

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health and load of every site and node",
		Args:  cobra.NoArgs,
	}
	flags := addAdminFlags(command)
	site := command.Flags().String("site", "", "show only this site")
	listsAllNodes := command.Flags().Bool("nodes", false, "list the healthy nodes of a large cluster too")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := flags.newClient()
		if err != nil {
			return err
		}
		var encoded json.RawMessage
		if err := callAdmin(command.Context(), client, http.MethodGet,
			admin.PathStatus+"?site="+url.QueryEscape(*site), nil, &encoded); err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), encoded)
		}
		status := &wire.ClusterStatus{}
		if err := json.Unmarshal(encoded, status); err != nil {
			return err
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		printSites(table, status.Sites)
		printNodes(table, status.Nodes, *listsAllNodes || len(status.Nodes) <= maxListedNodes)
		printUnavailable(table, status)
		printSummary(table, status)
		return table.Flush()
	}
	return command
}

func printSites(table io.Writer, sites []*wire.SiteSummary) {
	fmt.Fprintln(table, "SITE\tFAILURE DOMAIN\tSTATE\tNODES\tRTT MS\tDOCUMENTS\tREPLICAS\tSESSIONS\tEDITS/S\tMOVES/MIN")
	for _, site := range sites {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d/%d\t%.1f\t", site.Name, site.FailureDomain,
			site.State, site.ReachableNodes, site.NodeCount, site.RttMs)
		if site.State == operations.StateUnreachable {
			fmt.Fprintln(table, "-\t-\t-\t-\t-")
		} else {
			fmt.Fprintf(table, "%d\t%d\t%d\t%.0f\t%.0f\n", site.Splits,
				site.Replicas, site.Sessions, site.EditsPerSecond, site.MovesPerMinute)
		}
	}
	fmt.Fprintln(table)
}

func printNodes(table io.Writer, nodes []*wire.NodeStatus, includesHealthy bool) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *wire.NodeStatus) bool {
		return !includesHealthy && node.State == operations.StateHealthy
	})
	if len(nodes) == 0 {
		return
	}
	fmt.Fprintln(table, "NODE\tSITE\tSTATE\tSAFE TO STOP\tREPLICAS\tUPTIME\tVERSION")
	for _, node := range nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t", node.Name, node.Site, node.State)
		if node.State == operations.StateUnreachable {
			fmt.Fprintf(table, "-\t-\t-\t%s\n", cmp.Or(node.Refusal, "-"))
		} else {
			fmt.Fprintf(table, "%t\t%d\t%v\t%s\n", node.SafeToStop, node.Replicas,
				time.Duration(node.UptimeSeconds)*time.Second, node.Version)
		}
	}
	fmt.Fprintln(table)
}

func printSummary(output io.Writer, status *wire.ClusterStatus) {
	if status.ClusterId == "" {
		fmt.Fprintf(output, "Node %s is in no cluster yet: run `bivane init` when the first sites are listed above.\n", status.ReportedBy)
		return
	}
	fmt.Fprintf(output, "Cluster:\t%s, as seen from %s\n", status.ClusterId, status.ReportedBy)
	printVersions(output, status)
	fmt.Fprintf(output, "Nodes:\t%d, of which %d unreachable\n", len(status.Nodes), status.UnreachableNodes)
	fmt.Fprintf(output, "Documents:\t%d\nUnder-replicated splits:\t%d (of documents and home shards)\nUnavailable splits:\t%d\n",
		status.Splits, status.UnderReplicatedSplits, status.UnavailableSplits)
	printFaultCounts(output, status)
	if removed := slices.Concat(status.RemovedSites, status.RemovedNodes); len(removed) > 0 {
		fmt.Fprintf(output, "Removed:\t%s\n", strings.Join(removed, ", "))
	}
	printSettingDifferences(output, status.SettingDifferences)
	printProblems(output, status)
	printNetworkWarning(output, status.Nodes)
	for _, node := range status.Nodes {
		if node.DamagedRanges+node.QuarantinedReplicas > 0 {
			fmt.Fprintf(output, "Node %s has found damage on its disk, and %d of its replicas await repair. Check the disk, and do not empty it.\n",
				node.Name, node.QuarantinedReplicas)
		}
		if node.UnregisteredReplicas > 0 {
			fmt.Fprintf(output, "Node %s has set %d replicas aside after a revival, such as those of %q. They do not serve, and may hold lost edits "+
				"or deleted content. `bivane salvage` lists, saves and discards them.\n", node.Name, node.UnregisteredReplicas, node.UnregisteredDocuments)
		}
	}
	if slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.BlockedReplicas > 0 }) {
		fmt.Fprintln(output,
			"Restarted replicas wait for an unreachable node. Start it, or run `bivane node remove --lost NODE` if its disk is gone.")
	}
}

// printNetworkWarning prints one line, because all machines of a cluster tend to have the same kernel.
func printNetworkWarning(output io.Writer, nodes []*wire.NodeStatus) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *wire.NodeStatus) bool { return node.NetworkWarning == "" })
	if len(nodes) > 0 {
		fmt.Fprintf(output, "Slow TCP on %d of the nodes, such as %s: %s.\n", len(nodes), nodes[0].Name, nodes[0].NetworkWarning)
	}
}
