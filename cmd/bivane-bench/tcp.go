package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/harness/bench/kerneltcp"
)

func newTCPCommand() *cobra.Command {
	options := &kerneltcp.Options{}
	command := &cobra.Command{
		Use:   "tcp opens|acks|downloads",
		Short: "Measure six nodes over the kernel's own TCP (needs root)",
		Long: "Start two regions of three sites in network namespaces. \"opens\" reads documents of the other region over an idle\n" +
			"link. \"acks\" types at a document's own site. \"downloads\" does that while the other region reads that site's documents.",
		Example: "  bivane-bench tcp opens --bytes 300000 --loss 0.01",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Workload = arguments[0]
			if err := checkTCPOptions(options); err != nil {
				return err
			}
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			if options.NodeBinary, err = filepath.Abs(cmp.Or(options.NodeBinary, filepath.Join(filepath.Dir(executable), "bivane"))); err != nil {
				return err
			}
			return kerneltcp.Run(command.Context(), options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.NearRTT, "near-rtt", 8*time.Millisecond, "RTT within a region")
	flags.DurationVar(&options.FarRTT, "far-rtt", 165*time.Millisecond, "RTT between the regions")
	flags.Float64Var(&options.Loss, "loss", 0, "fraction of the packets between sites that are lost")
	flags.Float64Var(&options.UplinkMbit, "uplink-mbit", 0, "limit on what each site sends (default: none)")
	flags.IntVar(&options.DocumentBytes, "bytes", 2_000_000, "size of each document")
	flags.IntVar(&options.DocumentCount, "documents", 11, "number of documents")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of \"acks\"")
	flags.StringVar(&options.SetupCommand, "setup", "ip route replace 198.18.0.0/16 dev wan congctl cubic",
		"shell `command` to run in each namespace first")
	flags.StringVar(&options.NodeBinary, "node-binary", "", "bivane `executable` (default: the one beside bivane-bench)")
	return command
}

func checkTCPOptions(options *kerneltcp.Options) error {
	switch {
	case !slices.Contains([]string{"opens", "acks", "downloads"}, options.Workload):
		return fmt.Errorf("unknown workload %q, expected opens, acks or downloads", options.Workload)
	case options.Loss < 0 || options.Loss > 0.5:
		return fmt.Errorf("--loss is %v, expected a fraction from 0 to 0.5", options.Loss)
	case options.UplinkMbit < 0 || min(options.NearRTT, options.FarRTT, options.Duration) < 0:
		return errors.New("--uplink-mbit, --near-rtt, --far-rtt and --duration must not be negative")
	}
	return errors.Join(checkFactor("bytes", float64(options.DocumentBytes)), checkFactor("documents", float64(options.DocumentCount)))
}
