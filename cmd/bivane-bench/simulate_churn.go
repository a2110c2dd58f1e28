package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation"
)

func newChurnCommand() *cobra.Command {
	var config simulation.ChurnConfig
	var sitesFile string
	sample := geography.SampleOptions{CoreSites: 3}
	command := &cobra.Command{
		Use:   "churn",
		Short: "Simulate a long run in which 5% of the sites crash, pause or are cut off each hour",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.Duration <= 0 || config.OpenDocumentCount <= 0 || config.ClosedDocumentCount < 0 {
				return errors.New("--duration and --open-documents must be positive, and --closed-documents must not be negative")
			}
			sites, err := geography.Load(sitesFile, "")
			if err != nil {
				return err
			}
			sample.Seed = config.Seed
			if config.Sites, err = sites.Sample(sample); err != nil {
				return err
			}
			config.OnProgress = func(result simulation.ChurnResult) { command.PrintErrln(formatChurnResult(result)) }
			result := simulation.RunChurn(command.Context(), config)
			fmt.Fprintln(command.OutOrStdout(), formatChurnResult(result))
			if result.Violation != nil {
				return fmt.Errorf("%w: %w", errCheckFailed, result.Violation)
			}
			return command.Context().Err()
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the run")
	flags.DurationVar(&config.Duration, "duration", 24*time.Hour, "simulated time")
	flags.StringVar(&sitesFile, "sites-file", "", "CSV of sites (default: the built-in map)")
	flags.IntVar(&sample.EdgeSites, "edge-sites", 300, "number of edge sites, beside 3 core sites")
	flags.IntVar(&config.OpenDocumentCount, "open-documents", 300, "documents with one editor each")
	flags.IntVar(&config.ClosedDocumentCount, "closed-documents", 2700, "documents that are only stored")
	return command
}

func formatChurnResult(result simulation.ChurnResult) string {
	return fmt.Sprintf("%v: %d faults, %d failovers, %d of %d edits over 1 s (%.5f%%), longest %v, %d documents lost a quorum",
		result.Elapsed, result.FaultCount, result.FailoverCount, result.SlowEditCount, result.EditCount,
		100*float64(result.SlowEditCount)/float64(max(1, result.EditCount)), result.MaxAckLatency.Round(time.Millisecond), result.QuorumLossCount)
}
