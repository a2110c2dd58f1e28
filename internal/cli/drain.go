package cli

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/signing"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/operations"
)

// targetKind is the command that a drain or remove command belongs to.
type targetKind string

const (
	siteTarget targetKind = "site"
	nodeTarget targetKind = "node"
)

func (k targetKind) newTarget(name string) admin.Target {
	if k == siteTarget {
		return admin.Target{Site: name}
	}
	return admin.Target{Node: name}
}

func newDrainCommand(kind targetKind) *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: fmt.Sprintf("Move every replica off a %s", kind),
		Long: fmt.Sprintf(`Move every replica off a %s while it keeps serving clients, and wait until it has none.

It stays draining, also after a restart or Ctrl-C, until it is removed or --cancel is given.`, kind),
		Args: cobra.ExactArgs(1),
	}
	flags, key := addAdminFlags(command), addOperatorKeyFlag(command)
	isCancel := command.Flags().Bool("cancel", false, "end the drain, so that it takes replicas again")
	shouldWait := command.Flags().Bool("wait", true, "show progress until no replica is left")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := flags.newClient()
		if err != nil {
			return err
		}
		target, err := requestDrain(command, client, key, &admin.DrainRequest{Target: kind.newTarget(arguments[0]), Cancel: *isCancel})
		if err != nil {
			return err
		}
		outcome := "Started draining"
		if *isCancel {
			outcome = "Cancelled draining"
		} else if *shouldWait {
			if err := waitUntilDrained(command, client, target); err != nil {
				return err
			}
			outcome = "Drained"
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s %s.\n", outcome, operations.DescribeTarget(target))
		return err
	}
	return command
}

// requestDrain returns the request's target with its site.
func requestDrain(command *cobra.Command, client admin.Client, key *operatorKey, request *admin.DrainRequest) (*wire.Target, error) {
	resolved, value := &wire.Target{}, signing.DrainRequested
	if request.Cancel {
		value = signing.DrainCancelled
	}
	isExpected := expectEntry(signing.DrainOrderPrefix+signing.FormatTarget(request.Site, request.Node), value)
	return resolved, key.sendCommand(command.Context(), client, signedCall{admin.PathDrain, request, &request.Approval, isExpected}, resolved)
}

func waitUntilDrained(command *cobra.Command, client admin.Client, target *wire.Target) error {
	lowestCount := uint32(math.MaxUint32)
	return followProgress(command, client, url.Values{"site": {target.Site}, "fresh": {"false"}}, func(status *wire.ClusterStatus) (string, error) {
		isTarget := func(node *wire.NodeStatus) bool { return operations.MatchesTarget(target, node.Site, node.Name) }
		if !slices.ContainsFunc(status.Nodes, isTarget) {
			return "", fmt.Errorf("node %q no longer lists %s, which may have been removed before it was drained",
				status.ReportedBy, operations.DescribeTarget(target))
		}
		var replicaCount, unregisteredCount, queuedCount uint32
		hasSpooledObjects := false
		for _, node := range status.Nodes {
			switch {
			case !isTarget(node):
			case node.State == operations.StateUnreachable:
				return fmt.Sprintf("Waiting for node %q, which is unreachable.", node.Name), nil
			case !node.Draining:
				return "", fmt.Errorf("node %q is not draining: the drain was cancelled, the node is new, "+
					"or the drain is suspended until the cluster has another failure domain", node.Name)
			default:
				replicaCount += node.Replicas
				unregisteredCount += node.UnregisteredReplicas
				queuedCount += node.QueuedConnections
				hasSpooledObjects = hasSpooledObjects || node.HasSpooledObjects
			}
		}
		if replicaCount == 0 && queuedCount > 0 {
			return fmt.Sprintf("Connections with queued y-websocket updates: %d", queuedCount),
				fmt.Errorf("%s stays draining, because it has the only copy of the y-websocket updates of %d connections, which wait for "+
					"their documents or for earlier updates; `remove --lost --force` discards them", operations.DescribeTarget(target), queuedCount)
		}
		if replicaCount == 0 && hasSpooledObjects {
			return "Waiting for the upload of the last changes of deleted documents.",
				fmt.Errorf("%s stays draining, because it has changes of deleted documents that the archive lacks: repair the archive; "+
					"`remove --lost --force` discards them", operations.DescribeTarget(target))
		}
		if replicaCount == 0 {
			return "", nil
		}
		line := fmt.Sprintf("Replicas left on %s: %d", operations.DescribeTarget(target), replicaCount)
		if replicaCount < lowestCount {
			lowestCount = replicaCount
			return line, nil
		}
		obstacle := "they were set aside after a revival: save and erase them with `bivane salvage FILE --discard`"
		if replicaCount > unregisteredCount {
			obstacle = findDrainObstacle(command, client)
		}
		if obstacle != "" {
			return line, fmt.Errorf("%s stays draining, but its last %d replicas do not move, and %s",
				operations.DescribeTarget(target), replicaCount, obstacle)
		}
		return line, nil
	})
}

// findDrainObstacle returns a fault of the cluster that can stop a drain, or "" if none is known.
func findDrainObstacle(command *cobra.Command, client admin.Client) string {
	status := &wire.ClusterStatus{}
	switch err := callAdmin(command.Context(), client, http.MethodGet, admin.PathStatus+"?fresh=false", nil, status); {
	case err != nil:
		return fmt.Sprintf("the cluster's status is unknown: %v", err)
	case status.UsableFailureDomains < status.TargetReplicas:
		return fmt.Sprintf("only %d failure domains take replicas, while each document needs %d: start the unreachable nodes, or add a site",
			status.UsableFailureDomains, status.TargetReplicas)
	case status.UnavailableSplits > status.UnreachableDocuments:
		// An unreachable document has no replica on a node that answers.
		return fmt.Sprintf("%d splits or home shards have no quorum: `bivane status` lists them", status.UnavailableSplits)
	default:
		return operations.DescribeShardShortage(status)
	}
}
