package cli

import "github.com/spf13/cobra"

func newDocCompactCommand(shared *docFlags) *cobra.Command {
	var keepsDeleted bool
	summary := "Replace the edits of a Yjs document with a snapshot"
	command := shared.newCommand("compact ID", summary, cobra.ExactArgs(1), func(c *docCall) error {
		ctx, cancel := c.newStepContext()
		defer cancel()
		if err := c.client.CompactYjsDocument(ctx, c.documentID, keepsDeleted); err != nil {
			return err
		}
		return c.printResult(map[string]any{"id": c.documentID}, "compacted %q", c.documentID)
	})
	command.Flags().BoolVar(&keepsDeleted, "keep-deleted", false, "keep deleted content, now and in every later compaction, as gc: false does")
	return command
}
