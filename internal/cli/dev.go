package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/harness/dev"
)

func newDevCommand() *cobra.Command {
	var options dev.Options
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run an emulated multi-site cluster on this machine",
		Long: `Run one process for each node on loopback, with the delays of real distances.

Ctrl-C stops every node. The same --dir brings the same sites and documents back. When writes work,
DIR/cluster.json lists each node's URLs, process ID, and the argv that restarts it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, name := range []string{"sites", "nodes-per-site"} {
				if count, _ := command.Flags().GetInt(name); command.Flags().Changed(name) && (count < 1 || count > dev.MaxNodeCount) {
					return fmt.Errorf("--%s: expected 1 to %d, got %d", name, dev.MaxNodeCount, count)
				}
			}
			if options.ArchiveInterval < archive.MinInterval {
				return fmt.Errorf("--archive-interval: expected at least %v, got %v", archive.MinInterval, options.ArchiveInterval)
			}
			return dev.Run(command.Context(), options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", ".bivane-dev", "directory for data, certificates and logs")
	flags.IntVar(&options.SiteCount, "sites", 0, "number of sites (default 12, or every row of --sites-file)")
	flags.IntVar(&options.NodesPerSite, "nodes-per-site", 0, "number of nodes at each site (default 1)")
	flags.IntVar(&options.BasePort, "base-port", 7400, "first port; each node takes three and the demo one (0: any free ports)")
	flags.StringVar(&options.SitesFile, "sites-file", "", "CSV with the columns name,kind,region,failure_domain,latitude,longitude,weight")
	flags.StringVar(&options.ArchiveURL, "archive-url", "", "s3:// or file:// URL of the archive (default: DIR/archive)")
	flags.DurationVar(&options.ArchiveInterval, "archive-interval", archive.DefaultInterval, "longest time before an edit is in the archive")
	flags.BoolVar(&options.RequiresTokens, "tokens", false, "require tokens, signed with DIR/token.key, which is created if needed")
	return command
}
