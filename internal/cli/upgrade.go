package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/node/admin"
)

func newFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "End a rolling upgrade",
		Long: `Raise the cluster version, which turns on the formats and features of this release.

Every node that answers must run this release, and no split may be under-replicated. Afterwards no node
can go back, and one that returns with the previous release is refused. It is safe to repeat or interrupt.`,
		Args: cobra.NoArgs,
	}
	flags, key := addAdminFlags(command), addOperatorKeyFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := flags.newClient()
		if err != nil {
			return err
		}
		result := &wire.Finalization{}
		if err := key.endorseState(command, client, admin.PathFinalize, result); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The cluster has version %d.\n", result.ClusterVersion)
		return err
	}
	return command
}
