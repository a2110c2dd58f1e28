package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/harness/simulation"
)

const (
	// simulationGCPercent trades memory for speed: a run allocates much and keeps little.
	simulationGCPercent = 800
	progressSeedCount   = 1000
)

func newSimulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run the fabric under seeded faults in the deterministic simulator",
		Long: "Each seed gives exactly one run: a cluster, clients and rounds of faults. The run checks the invariants\n" +
			"throughout, and recovery after each round. The exit status is 1 if a seed has a violation.",
		Example: "  bivane-bench simulate --seed 1 --runs 1000\n  bivane-bench simulate --seed 417 --trace",
		PreRun:  func(*cobra.Command, []string) { debug.SetGCPercent(simulationGCPercent) },
	}
	addSeedRunner(command, simulation.RunSeed)
	command.AddCommand(newChurnCommand(), newAgeingCommand(), newSimulateOverloadCommand())
	return command
}

func newSimulateOverloadCommand() *cobra.Command {
	var config simulation.OverloadConfig
	loads := strings.Join(simulation.ListLoads(), ", ")
	command := &cobra.Command{
		Use:     "overload",
		Short:   "Simulate more load than a site can serve, and check that it slows down and recovers",
		Example: "  bivane-bench simulate overload --runs 16\n  bivane-bench simulate overload --load edits --duration 1m",
		PreRunE: func(*cobra.Command, []string) error {
			if config.Duration <= 0 || config.CPUSlowdown != 0 && !(config.CPUSlowdown >= 1 && config.CPUSlowdown <= 100) ||
				config.Load != "" && !slices.Contains(simulation.ListLoads(), config.Load) {
				return fmt.Errorf("--duration must be positive, --slowdown from 1 to 100, and --load one of %s", loads)
			}
			return nil
		},
	}
	addSeedRunner(command, func(seed uint64, trace io.Writer) simulation.Result { return config.RunSeed(seed, trace) })
	command.Flags().StringVar(&config.Load, "load", "", "one of "+loads+" (default: each in turn)")
	command.Flags().Float64Var(&config.CPUSlowdown, "slowdown", 0, "how many times slower than a server's core each node is (default: 20, 30 or 40)")
	command.Flags().DurationVar(&config.Duration, "duration", 30*time.Second, "simulated time of the overload")
	return command
}

// addSeedRunner makes command call run for the seeds that its flags select.
func addSeedRunner(command *cobra.Command, run func(seed uint64, trace io.Writer) simulation.Result) {
	var firstSeed, runCount uint64
	var showsTrace, showsCounters bool
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if runCount == 0 || showsTrace && runCount > 1 {
			return errors.New("--runs must be at least 1, and exactly 1 with --trace")
		}
		results := simulation.RunSeeds(command.Context(), firstSeed, runCount, run)
		if showsTrace {
			trace := bufio.NewWriter(command.OutOrStdout())
			results = slices.Values([]simulation.Result{run(firstSeed, trace)})
			if err := trace.Flush(); err != nil {
				return err
			}
		}
		return printSimulationResults(command, results, runCount, showsCounters)
	}
	command.Flags().Uint64Var(&firstSeed, "seed", 1, "first seed")
	command.Flags().Uint64Var(&runCount, "runs", 1, "number of consecutive seeds")
	command.Flags().BoolVar(&showsTrace, "trace", false, "print every message, fault and response of the seed")
	command.Flags().BoolVar(&showsCounters, "counters", false, "print how often each protocol step, fault and client outcome occurred")
}

func printSimulationResults(command *cobra.Command, results iter.Seq[simulation.Result], runCount uint64, showsCounters bool) error {
	output, counters := command.OutOrStdout(), simulation.Counters{}
	var finishedCount, violationCount uint64
	var simulated time.Duration
	for result := range results {
		simulated += result.SimulatedDuration
		for name, count := range result.Counters {
			counters[name] += count
		}
		if result.Load != nil {
			fmt.Fprintf(output, "seed %d: %v\n", result.Seed, result.Load)
		}
		if result.Violation != nil {
			violationCount++
			fmt.Fprintf(output, "seed %d: %v\n", result.Seed, result.Violation)
		}
		finishedCount++
		if finishedCount%progressSeedCount == 0 {
			command.PrintErrf("%d of %d seeds\n", finishedCount, runCount)
		}
	}
	if showsCounters {
		printCounters(output, counters)
	}
	fmt.Fprintf(output, "%d seeds, %v simulated, %d edits acknowledged, %d violations\n",
		finishedCount, simulated.Round(time.Second), counters["client.ack"], violationCount)
	switch {
	case violationCount > 0:
		return fmt.Errorf("%w: run a failing seed with --trace to see its events", errCheckFailed)
	case finishedCount < runCount:
		return fmt.Errorf("interrupted after %d of %d seeds", finishedCount, runCount)
	default:
		return nil
	}
}

func printCounters(output io.Writer, counters simulation.Counters) {
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		fmt.Fprintf(output, "%12d %s\n", counters[name], name)
	}
}
