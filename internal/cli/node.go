package cli

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/harness/nodeplatform"
	"github.com/bivane/fabric/internal/node"
	"github.com/bivane/fabric/internal/node/config"
)

func newNodeCommand() *cobra.Command {
	var configFile string
	var isCheck bool
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one node, or drain or remove one",
		Long: `Run one node until SIGTERM or SIGINT, which hand its documents over first.

Each flag is also a key of the TOML file and an environment variable: --data-dir is data_dir and
BIVANE_DATA_DIR. Flags override variables, which override the file.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(configFile, command.Flags())
			if err != nil {
				return err
			}
			if isCheck {
				return checkNode(command, settings)
			}
			err = node.Run(command.Context(), settings, nodeplatform.Load, command.ErrOrStderr())
			if node.NeedsNewProcess(err) && command.Context().Err() == nil {
				return errors.Join(err, replaceProcess())
			}
			return err
		},
	}
	command.Flags().SortFlags = false
	command.Flags().StringVar(&configFile, "config", os.Getenv("BIVANE_CONFIG"), "TOML configuration file")
	command.Flags().BoolVar(&isCheck, "check", false, "check the configuration, certificates and keys, and start nothing")
	config.AddFlags(command.Flags())
	command.AddCommand(newDrainCommand(nodeTarget), newRemoveCommand(nodeTarget))
	return command
}

func checkNode(command *cobra.Command, settings *config.Config) error {
	description, err := node.Check(command.Context(), settings)
	if err != nil {
		return err
	}
	for _, warning := range description.Warnings {
		command.PrintErrf("Warning: %s.\n", warning)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "The configuration of node %q of site %q is valid. Peers dial %s, and its certificate expires on %s.\n",
		description.Name, description.Site, settings.PeerAdvertise, description.ExpiresAt.Format(time.DateOnly))
	return err
}

// replaceProcess starts a new boot under the same process ID. It returns only after a failure.
func replaceProcess() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}
