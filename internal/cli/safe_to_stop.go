package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/node/admin"
)

func newSafeToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "safe-to-stop",
		Short: "Check that some nodes can stop together",
		Long: `Exit with status 0 if no document becomes unavailable while all selected nodes are down, and otherwise
with status 1 and the reasons. Each flag takes a list, and may be repeated.`,
		Args: cobra.NoArgs,
	}
	flags := addAdminFlags(command)
	nodes := command.Flags().StringSlice("node", nil, "nodes to stop")
	sites := command.Flags().StringSlice("site", nil, "sites to stop")
	domains := command.Flags().StringSlice("failure-domain", nil, "failure domains to stop")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := flags.newClient()
		if err != nil {
			return err
		}
		query := url.Values{}
		for parameter, names := range map[string][]string{"nodes": *nodes, "sites": *sites, "failure_domains": *domains} {
			query.Set(parameter, strings.Join(names, ","))
		}
		var encoded json.RawMessage
		if err := callAdmin(command.Context(), client, http.MethodGet, admin.PathSafeToStop+"?"+query.Encode(), nil, &encoded); err != nil {
			return err
		}
		check := &wire.StopCheck{}
		if err := json.Unmarshal(encoded, check); err != nil {
			return err
		}
		if *isJSON {
			err = printJSON(command.OutOrStdout(), encoded)
		} else if check.SafeToStop {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Safe to stop: %s\n", strings.Join(check.Nodes, ", "))
		}
		if err == nil && !check.SafeToStop {
			return fmt.Errorf("not safe to stop: %s", strings.Join(check.Reasons, "; "))
		}
		return err
	}
	return command
}
