package main

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/harness/bench/overload"
)

const typistCommandName = "typist"

func newOverloadCommand() *cobra.Command {
	options := &overload.Options{}
	command := &cobra.Command{
		Use:   "overload edits|opens|creations|reads|crowd|presence|compaction|backup|restore|repair|import|erasure|storage",
		Short: "Overload one node of a small cluster, beside a typist on another document",
		Long: "Start three nodes and load the first. \"edits\", \"opens\", \"creations\" and \"reads\" measure its capacity and then\n" +
			"offer a multiple of it. In \"crowd\", all clients open one document of 600 KB at once. In \"presence\", they are\n" +
			"its viewers and all set their presence at once. \"compaction\" compacts a Yjs\n" +
			"document of 49 MB. The remaining loads work on stored documents of 50 KB, of which one in 500 has 20 MB: \"repair\"\n" +
			"sends them to an emptied follower, \"import\" moves them to the node, \"erasure\" deletes 20 a second, and \"storage\"\n" +
			"keeps the store compacting with writes of 10 MB/s.",
		Example: "  bivane-bench overload edits --interface http",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			executable, err := os.Executable()
			if err = errors.Join(err, checkChoice("interface", options.Interface, "native", "http", "yjs"),
				checkFactor("factor", options.Factor), checkFactor("clients", float64(options.ClientCount)),
				checkFactor("documents", float64(options.DocumentCount)), checkFactor("processors", float64(options.Processors)),
			); err != nil {
				return err
			}
			if options.NodeBinary == "" {
				options.NodeBinary = filepath.Join(filepath.Dir(executable), "bivane")
			}
			options.Load, options.TypistCommand = arguments[0], []string{executable, typistCommandName}
			return overload.Run(command.Context(), options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Interface, "interface", "native", "native, http or yjs")
	flags.Float64Var(&options.Factor, "factor", 10, "offered rate, as a multiple of the capacity")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of the overload")
	flags.IntVar(&options.ClientCount, "clients", 1000, "connections")
	flags.IntVar(&options.DocumentCount, "documents", 5000, "documents that are edited, opened or read")
	flags.IntVar(&options.Processors, "processors", 1, "GOMAXPROCS of each node; the clients use the remaining cores")
	flags.BoolVar(&options.UsesRealDisk, "real-disk", false, "keep the data in the temporary directory, with real syncs")
	flags.BoolVar(&options.HasTenants, "tenants", false, "require tokens, and make the load and the typist two tenants")
	flags.IntVar(&options.BasePort, "base-port", 0, "first port (default: free ports)")
	flags.StringVar(&options.NodeBinary, "node-binary", "", "bivane `executable` (default: the one beside bivane-bench)")
	return command
}

func newTypistCommand() *cobra.Command {
	return &cobra.Command{
		Use:    typistCommandName + " URL",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return overload.RunTypist(command.Context(), arguments[0], command.InOrStdin(), command.OutOrStdout())
		},
	}
}
