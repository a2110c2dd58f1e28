package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bivane/fabric/internal/harness/bench/replay"
	"github.com/bivane/fabric/internal/harness/bench/result"
)

func newReplayCommand() *cobra.Command {
	flags := &runFlags{}
	command := &cobra.Command{
		Use:   "replay SCENARIO.toml --out DIR",
		Short: "Run a scenario's editors and moves in simulated time",
		Long: "Run a scenario's editors and moves on the simulator, and write a report as \"run\" does. Use it for placement\n" +
			"over hours or on hundreds of sites. It has no reads and no fault that stops a node, and does not model\n" +
			"CPU time or a node's bandwidth.",
		Example: "  bivane-bench replay scenarios/ping-pong-long.toml --out out/ping-pong-long",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.validateFlags(); err != nil {
				return err
			}
			loaded, err := flags.loadScenario(command, arguments[0])
			if err != nil {
				return err
			}
			run, err := replay.Run(command.Context(), loaded, flags.Placement)
			if err != nil {
				return err
			}
			return writeReport(command, flags.OutputDirectory, []*result.Result{run})
		},
	}
	runFlagSet := &pflag.FlagSet{}
	flags.defineFlags(runFlagSet)
	for _, name := range []string{"out", "seed", "scale", "rate-scale", "sites-file", "rtt-file", "placement"} {
		command.Flags().AddFlag(runFlagSet.Lookup(name))
	}
	return command
}
