package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/harness/bench/report"
	"github.com/bivane/fabric/internal/harness/bench/result"
)

func newReportCommand() *cobra.Command {
	var outputDirectory string
	var isPartial bool
	command := &cobra.Command{
		Use:   "report DIR...",
		Short: "Merge the results of a run's hosts, and compare them with baselines",
		Long: "Merge the output directories of a run's hosts into one report.json and report.html.\n" +
			"Directories with another --placement than the first appear as baselines. The exit status is that of \"run\".",
		Example: "  bivane-bench report out/host-* --out out/merged\n  bivane-bench report out/follow out/static out/central",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			runs, err := readRuns(directories)
			if err != nil {
				return err
			}
			for _, run := range runs {
				if missing := run.ListMissingHosts(); len(missing) > 0 && !isPartial {
					return fmt.Errorf("the %s run lacks the directories of the hosts %v; --partial reports without them",
						run.Setup.Placement, missing)
				}
			}
			return writeReport(command, cmp.Or(outputDirectory, directories[0]), runs)
		},
	}
	command.Flags().StringVar(&outputDirectory, "out", "", "output `directory` (default: the first DIR)")
	command.Flags().BoolVar(&isPartial, "partial", false, "allow missing hosts, and then evaluate no [[expect]]")
	return command
}

// readRuns returns one merged result for each placement, in the order of first appearance.
func readRuns(directories []string) ([]*result.Result, error) {
	var runs []*result.Result
	for _, directory := range directories {
		part, err := result.Read(directory)
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(runs, func(run *result.Result) bool { return run.Setup.Placement == part.Setup.Placement })
		if index < 0 {
			runs = append(runs, part)
		} else if err := runs[index].Merge(part); err != nil {
			return nil, fmt.Errorf("merge %s: %w", directory, err)
		}
	}
	return runs, nil
}

// writeReport reports the first of runs, with the others as its baselines.
func writeReport(command *cobra.Command, outputDirectory string, runs []*result.Result) error {
	var reports []*report.Report
	for _, run := range runs {
		built, err := report.Build(run)
		if err != nil {
			return err
		}
		reports = append(reports, built)
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	if err := reports[0].WriteFiles(outputDirectory, reports[1:]); err != nil {
		return err
	}
	output := command.OutOrStdout()
	reports[0].PrintSummary(output)
	for _, baseline := range reports[1:] {
		fmt.Fprintf(output, "ack_ms of %s: p50 %v (%v times), p99 %v (%v times)\n", baseline.Placement,
			baseline.AckMs.P50, baseline.AckMs.P50/reports[0].AckMs.P50, baseline.AckMs.P99, baseline.AckMs.P99/reports[0].AckMs.P99)
	}
	fmt.Fprintln(output, "Report:", filepath.Join(outputDirectory, "report.html"))
	if !reports[0].Passed {
		return fmt.Errorf("%w: %s", errCheckFailed, reports[0].ListProblems()[0])
	}
	return nil
}
