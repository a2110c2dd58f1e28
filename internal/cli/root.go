// Package cli implements the commands of the bivane binary, one file for each.
package cli

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/cli/usage"
)

// NewRootCommand returns the bivane command. Its context ends on SIGINT or SIGTERM.
func NewRootCommand() *cobra.Command {
	return usage.NewRootCommand("bivane", "A serving fabric whose documents follow their editors",
		newCertCommand(),
		newProvisionCommand(),
		newDocCommand(),
		newTokenCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newReviveCommand(),
		newSalvageCommand(),
		newDevCommand(),
		newNodeCommand(),
		newInitCommand(),
		newStatusCommand(),
		newSafeToStopCommand(),
		newCommandGroup("site", "Drain or remove a site, or find the nearest one",
			newDrainCommand(siteTarget), newRemoveCommand(siteTarget), newNearestCommand()),
		newCommandGroup("upgrade", "End a rolling upgrade", newFinalizeCommand()),
		newVersionCommand(),
	)
}

// newCommandGroup returns a command that only has subcommands. Without RunE, cobra would accept an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

// printJSON writes the output of a command that was given --json.
func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
