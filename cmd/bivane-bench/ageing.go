package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation"
)

func newAgeingCommand() *cobra.Command {
	var config simulation.AgeingConfig
	var sample geography.SampleOptions
	command := &cobra.Command{
		Use:   "ageing",
		Short: "Simulate days of site failures, and compare the closed documents with the first day",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Duration <= 0 || config.NodesPerSite <= 0 || config.DocumentsPerSite <= 0 {
				return errors.New("--duration, --nodes-per-site and --documents-per-site must be positive")
			}
			sample.Seed = config.Seed
			if config.Sites, err = geography.LoadBuiltIn().Sample(sample); err != nil {
				return err
			}
			result := simulation.RunAgeing(command.Context(), config)
			fmt.Fprintln(command.OutOrStdout(), result)
			if result.Violation != nil {
				return fmt.Errorf("%w: %w", errCheckFailed, result.Violation)
			}
			return command.Context().Err()
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the run")
	flags.DurationVar(&config.Duration, "duration", 30*24*time.Hour, "simulated time")
	flags.IntVar(&sample.EdgeSites, "edge-sites", 16, "number of sites")
	flags.StringSliceVar(&sample.Regions, "regions", []string{"europe"}, "regions of the sites")
	flags.IntVar(&config.NodesPerSite, "nodes-per-site", 1, "nodes of each site")
	flags.IntVar(&config.DocumentsPerSite, "documents-per-site", 10, "documents that are written at each site before the first failure")
	return command
}
