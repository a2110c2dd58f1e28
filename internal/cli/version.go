package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/network/link"
)

func newVersionCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the versions of the binary and of its disk and wire formats",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if asJSON {
				return printJSON(command.OutOrStdout(), map[string]any{
					"version":             version.Get(),
					"disk_format":         disk.FormatVersion,
					"wire_format":         link.WireVersion,
					"min_cluster_version": version.MinCluster,
					"max_cluster_version": version.MaxCluster,
					"go":                  runtime.Version(),
				})
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "bivane %s (disk format %d, wire format %d, cluster versions %d to %d, %s)\n",
				version.Get(), disk.FormatVersion, link.WireVersion, version.MinCluster, version.MaxCluster, runtime.Version())
			return err
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}
