package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/client"
)

func newNearestCommand() *cobra.Command {
	command := &cobra.Command{Use: "nearest", Short: "Print a client URL of the site that is nearest to this machine", Args: cobra.NoArgs}
	flags := command.Flags()
	seedURL := flags.String("url", "", "client URL of any node (default $BIVANE_URL or "+defaultClientURL+")")
	caFile := flags.String("ca-file", os.Getenv("BIVANE_CA_FILE"), "authority to trust for HTTPS, beside the system's (BIVANE_CA_FILE)")
	timeout := flags.Duration("timeout", 30*time.Second, "how long to retry")
	printsJSON := flags.Bool("json", false, "print JSON")
	refuseEmptyFlags(flags, "url")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config := client.Config{URLs: []string{cmp.Or(*seedURL, os.Getenv("BIVANE_URL"), defaultClientURL)}}
		if config.TLSConfig, err = loadClientTLSConfig(*caFile); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		nearestURL, err := client.FindNearestURL(ctx, config)
		if err != nil {
			return err
		}
		if *printsJSON {
			return printJSON(command.OutOrStdout(), map[string]string{"url": nearestURL})
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), nearestURL)
		return err
	}
	return command
}
