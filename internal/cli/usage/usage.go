// Package usage builds the root command of a binary, whose usage errors say what was expected.
package usage

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/format/version"
)

// NewRootCommand returns a command that leaves the printing of errors to its caller.
func NewRootCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	root := &cobra.Command{Use: name, Short: summary, Version: version.Get(), SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(subcommands...)
	root.SetFlagErrorFunc(appendUsage)
	wrapArgumentChecks(root)
	return root
}

func wrapArgumentChecks(command *cobra.Command) {
	if checkArguments := command.Args; checkArguments != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			return appendUsage(command, checkArguments(command, arguments))
		}
	}
	for _, subcommand := range command.Commands() {
		wrapArgumentChecks(subcommand)
	}
}

func appendUsage(command *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nUsage: %s\nRun `%s --help` for details", err, command.UseLine(), command.CommandPath())
}
