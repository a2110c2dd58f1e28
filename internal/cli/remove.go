package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/signing"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/operations"
)

func newRemoveCommand(kind targetKind) *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: fmt.Sprintf("Take a %s out of the cluster permanently", kind),
		Long: fmt.Sprintf(`Drain a %s, wait until it has no replica, and take it out of the cluster.

With --lost, declare that it and its disks are gone: nothing waits for it any longer, and its replicas
are rebuilt from the others. A removal cannot be undone, and the name cannot be used again.`, kind),
		Args: cobra.ExactArgs(1),
	}
	flags, key := addAdminFlags(command), addOperatorKeyFlag(command)
	isLost := command.Flags().Bool("lost", false, "it is down and will not return")
	isForced := command.Flags().Bool("force", false,
		"with --lost: also if it still answers, if no node remembers the name, or if at most half of the sites are reachable")
	shouldWait := command.Flags().Bool("wait", false, "after the removal, show progress until no split is under-replicated")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := flags.newClient()
		if err != nil {
			return err
		}
		switch target := kind.newTarget(arguments[0]); {
		case *isLost && *isForced:
			err = requestRemoval(command, client, key, target, operations.RemoveForced)
		case *isLost:
			err = requestRemoval(command, client, key, target, operations.RemoveLost)
		case *isForced:
			err = errors.New("--force requires --lost")
		default:
			err = drainAndRemove(command, client, key, target)
		}
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(command.OutOrStdout(), "Removed %s %q.\n", kind, arguments[0]); err != nil || !*shouldWait {
			return err
		}
		if err = followProgress(command, client, nil, describeRepairProgress); err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), "Every split has all its replicas again.")
		}
		return err
	}
	return command
}

func requestRemoval(command *cobra.Command, client admin.Client, key *operatorKey, target admin.Target, mode operations.RemovalMode) error {
	request := &admin.RemoveRequest{Target: target, Mode: string(mode)}
	isExpected := expectEntry(signing.RemovalPrefix+signing.FormatTarget(target.Site, target.Node), "")
	return key.sendCommand(command.Context(), client, signedCall{admin.PathRemove, request, &request.Approval, isExpected}, nil)
}

func drainAndRemove(command *cobra.Command, client admin.Client, key *operatorKey, target admin.Target) error {
	// The first attempt succeeds for a target that is already drained or removed.
	if requestRemoval(command, client, key, target, operations.RemoveDrained) == nil {
		return nil
	}
	resolved, err := requestDrain(command, client, key, &admin.DrainRequest{Target: target})
	if err != nil {
		return err
	}
	if err := waitUntilDrained(command, client, resolved); err != nil {
		return fmt.Errorf("%s is not removed yet: %w", operations.DescribeTarget(resolved), err)
	}
	return requestRemoval(command, client, key, target, operations.RemoveDrained)
}

func describeRepairProgress(status *wire.ClusterStatus) (string, error) {
	if status.UnderReplicatedSplits == 0 {
		return "", nil
	}
	if status.UsableFailureDomains < status.TargetReplicas && status.UnreachableNodes == 0 {
		return "", fmt.Errorf("the repair cannot finish: %s", strings.Join(status.Problems, "; "))
	}
	if status.UnderReplicatedSplits == status.LostDocuments {
		return "", fmt.Errorf("%d documents are lost; `bivane status` lists them", status.LostDocuments)
	}
	line := fmt.Sprintf("Splits left to repair: %d, of which %d have no quorum", status.UnderReplicatedSplits, status.UnavailableSplits)
	if shortage := operations.DescribeShardShortage(status); shortage != "" && status.UnreachableNodes == 0 {
		return line, fmt.Errorf("the repair cannot finish: %s", shortage)
	}
	if status.UnderReplicatedSplits <= status.UnavailableSplits && status.UnreachableNodes == 0 {
		return line, fmt.Errorf("%d splits have no quorum although every node answers, so they cannot be repaired: run `bivane revive`",
			status.UnavailableSplits)
	}
	return line, nil
}
