package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bivane/fabric/internal/harness/bench/generator"
	"github.com/bivane/fabric/internal/harness/bench/runner"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
)

const (
	generatorCommandName     = "generator"
	secretVariable           = "BENCH_SECRET"
	defaultMultiHostBasePort = 15000
)

// runFlags holds the flags of "run".
type runFlags struct {
	runner.Options
	seed                      int64
	scale, rateScale, startAt float64
	edgeSites, nodesPerSite   int
	sitesFile, rttFile        string
	probeTenant               string
	baselines                 []string
}

func newRunCommand() *cobra.Command {
	flags := &runFlags{}
	command := &cobra.Command{
		Use:   "run SCENARIO.toml --out DIR",
		Short: "Run a scenario on real node processes, check every answer and write a report",
		Long: "Run a scenario on real node processes, check every answer, and write DIR/report.json and DIR/report.html.\n\n" +
			"Exit status: 0 if every promise and [[expect]] held, 1 if one did not, 2 for bad input or a failed start.",
		Example: "  bivane-bench run scenarios/smoke.toml --out out/smoke",
		Args:    cobra.ExactArgs(1),
		RunE:    flags.runScenario,
	}
	flags.defineFlags(command.Flags())
	return command
}

func (f *runFlags) defineFlags(flags *pflag.FlagSet) {
	flags.SortFlags = false
	flags.StringVar(&f.OutputDirectory, "out", "", "output `directory` (required)")
	flags.Int64Var(&f.seed, "seed", 0, "overrides the scenario's seed")
	flags.Float64Var(&f.scale, "scale", 1, "multiplies document counts, move counts and rates")
	flags.Float64Var(&f.rateScale, "rate-scale", 1, "multiplies edit rates and max_editor_rate")
	flags.IntVar(&f.edgeSites, "edge-sites", 0, "overrides topology.edge_sites")
	flags.IntVar(&f.nodesPerSite, "nodes-per-site", 0, "overrides topology.nodes_per_site")
	flags.StringVar(&f.sitesFile, "sites-file", "", "overrides topology.sites_file")
	flags.StringVar(&f.rttFile, "rtt-file", "", "overrides topology.rtt_file")
	flags.StringVar(&f.probeTenant, "probe-tenant", "", "overrides probe_tenant: shared, or document")
	flags.StringVar(&f.Disk, "disk", runner.DiskReal, "real, or emulated: data on tmpfs and 0.5 ms for each sync")
	flags.StringVar(&f.Placement, "placement", "follow", "follow, or one of the baselines static, regional and central")
	flags.StringVar(&f.ArchiveURL, "archive-url", "", "s3:// or file:// URL to which the core sites archive (default: no archive)")
	flags.IntVar(&f.ReplicaCount, "replicas", 3, "replicas of each document, 3 or 5")
	flags.IntVar(&f.Processors, "processors", 2, "GOMAXPROCS of each node")
	flags.IntVar(&f.MemoryMB, "memory-mb", 0, "memory_mb of each node (default: that of the node)")
	flags.BoolVar(&f.DefersArchive, "defer-archive", false, "configure --archive-url only at the start of warmup, after the documents are loaded")
	flags.BoolVar(&f.SavesProfiles, "profiles", false, "save a CPU profile of the host's busiest node every 20 s")
	flags.StringArrayVar(&f.baselines, "baseline", nil, "output `directory` of a run to compare with in report.html; repeatable")
	flags.StringSliceVar(&f.Hosts, "hosts", nil, "addresses of all hosts of a multi-host run, in the same order on each")
	flags.IntVar(&f.HostIndex, "host-index", 0, "index of this host in --hosts, from 0")
	flags.Float64Var(&f.startAt, "start-at", 0, "Unix `time` at which warmup starts; later if a host is not ready")
	flags.StringVar((*string)(&f.HostLayout), "host-layout", string(workload.Regional),
		"regional puts neighbouring sites on one host, spread on different hosts, and ranges divides them over four by key range")
	flags.IntVar(&f.BasePort, "base-port", 0, "first port (default: free ports, or 15000 with --hosts)")
	flags.StringVar(&f.WorkDirectory, "work-dir", "", "`directory` for the nodes' data while they run (default: --out)")
	flags.BoolVar(&f.KeepFiles, "keep-files", false, "keep the nodes' files and complete logs")
	flags.StringVar(&f.NodeBinary, "node-binary", "",
		"bivane `executable` (default: the one beside bivane-bench, or else built from source)")
}

func checkChoice[T comparable](flag string, value T, choices ...T) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("--%s is %v, expected one of %v", flag, value, choices)
	}
	return nil
}

func checkFactor(flag string, value float64) error {
	if value <= 0 || math.IsNaN(value) || math.IsInf(value, 0) {
		return fmt.Errorf("--%s is %v, expected a positive number", flag, value)
	}
	return nil
}

func (f *runFlags) validateFlags() error {
	switch {
	case f.OutputDirectory == "":
		return errors.New("--out is required")
	case f.HostIndex < 0 || f.HostIndex >= max(1, len(f.Hosts)):
		return fmt.Errorf("--host-index is %d, but --hosts names %d hosts", f.HostIndex, len(f.Hosts))
	case slices.Contains(f.Hosts, "") || len(slices.Compact(slices.Sorted(slices.Values(f.Hosts)))) < len(f.Hosts):
		return fmt.Errorf("--hosts %q has an empty or repeated address", f.Hosts)
	}
	return errors.Join(
		checkChoice("disk", f.Disk, runner.DiskReal, runner.DiskEmulated),
		checkChoice("placement", f.Placement, "follow", "static", "regional", "central"),
		checkChoice("replicas", f.ReplicaCount, 3, 5),
		checkChoice("host-layout", f.HostLayout, workload.Regional, workload.Spread, workload.Ranges),
		checkFactor("scale", f.scale), checkFactor("rate-scale", f.rateScale), checkFactor("processors", float64(f.Processors)),
	)
}

func (f *runFlags) loadScenario(command *cobra.Command, path string) (*scenario.Scenario, error) {
	loaded, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed("seed") {
		loaded.Seed = f.seed
	}
	if command.Flags().Changed("sites-file") {
		loaded.Topology.SitesFile = f.sitesFile
	}
	if command.Flags().Changed("rtt-file") {
		loaded.Topology.RTTFile = f.rttFile
	}
	if command.Flags().Changed("probe-tenant") {
		loaded.ProbeTenant = scenario.ProbeTenant(f.probeTenant)
	}
	if command.Flags().Changed("edge-sites") {
		loaded.Topology.EdgeSites = f.edgeSites
	}
	if command.Flags().Changed("nodes-per-site") {
		loaded.Topology.NodesPerSite = scenario.Range[int]{f.nodesPerSite, f.nodesPerSite}
	}
	loaded.Scale(f.scale)
	loaded.ScaleEditRates(f.rateScale)
	return loaded, loaded.Validate()
}

// completeOptions sets the options whose defaults depend on the environment or on other flags.
func (f *runFlags) completeOptions(command *cobra.Command) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	f.GeneratorCommand, f.Progress = []string{executable, generatorCommandName}, command.ErrOrStderr()
	if sibling, err := exec.LookPath(filepath.Join(filepath.Dir(executable), "bivane")); err == nil {
		f.NodeBinary = cmp.Or(f.NodeBinary, sibling)
	}
	if f.startAt > 0 {
		f.StartAt = time.UnixMilli(int64(f.startAt * 1000))
	}
	if len(f.Hosts) > 0 {
		f.BasePort = cmp.Or(f.BasePort, defaultMultiHostBasePort)
		f.Secret = fmt.Sprint(os.Getenv(secretVariable), f.Hosts, f.startAt)
	}
	return nil
}

func (f *runFlags) runScenario(command *cobra.Command, arguments []string) error {
	if err := errors.Join(f.validateFlags(), f.completeOptions(command)); err != nil {
		return err
	}
	loaded, err := f.loadScenario(command, arguments[0])
	if err != nil {
		return err
	}
	baselines, err := readRuns(f.baselines)
	if err != nil {
		return err
	}
	run, err := runner.RunScenario(command.Context(), loaded, f.Options)
	if err != nil {
		return err
	}
	if err := run.Write(f.OutputDirectory); err != nil {
		return err
	}
	return writeReport(command, f.OutputDirectory, slices.Insert(baselines, 0, run))
}

// newGeneratorCommand returns the command that "run" starts as its child processes.
func newGeneratorCommand() *cobra.Command {
	return &cobra.Command{
		Use:    generatorCommandName,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := generator.Serve(command.Context(), command.InOrStdin(), command.OutOrStdout())
			if command.Context().Err() != nil {
				return nil // The parent reports the signal, once.
			}
			return err
		},
	}
}
