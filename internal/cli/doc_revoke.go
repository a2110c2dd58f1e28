package cli

import (
	"errors"

	"github.com/spf13/cobra"
)

func newDocRevokeCommand(flags *docFlags) *cobra.Command {
	var prefix string
	var isForAll bool
	command := flags.newCommand("revoke SUBJECT {--prefix PREFIX | --all}", "End a user's sessions, and refuse the tokens that were issued so far",
		cobra.ExactArgs(1), func(c *docCall) error {
			if prefix == "" && !isForAll {
				return errors.New("--prefix is empty; to revoke the subject for all documents, use --all")
			}
			subject := c.documentID
			ctx, cancel := c.newStepContext()
			defer cancel()
			if err := c.client.Revoke(ctx, subject, prefix); err != nil {
				return err
			}
			return c.printResult(map[string]any{"subject": subject, "prefix": prefix}, "Revoked the tokens of %q under the prefix %q.", subject, prefix)
		})
	command.Flags().StringVar(&prefix, "prefix", "", "revoke for the documents under this prefix, such as team-7/")
	command.Flags().BoolVar(&isForAll, "all", false, "revoke for all documents and for the admin port")
	command.MarkFlagsOneRequired("prefix", "all")
	command.MarkFlagsMutuallyExclusive("prefix", "all")
	return command
}
