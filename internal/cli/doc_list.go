package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

// newPrefixCommand returns a command whose optional argument is a prefix.
func (f *docFlags) newPrefixCommand(usage, summary string, run func(*docCall) error) *cobra.Command {
	command := f.newCommand(usage, summary, cobra.MaximumNArgs(1), run)
	runWithPrefix := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runWithPrefix(command, append(arguments, "")[:1])
	}
	return command
}

func newDocListCommand(flags *docFlags) *cobra.Command {
	var after string
	var limit uint32
	command := flags.newPrefixCommand("list [PREFIX]", "List the documents that a prefix covers, one on each line",
		func(c *docCall) error { return c.listDocuments(after, limit) })
	command.Flags().StringVar(&after, "after", "", "start after this ID")
	command.Flags().Uint32Var(&limit, "limit", 0, "the most documents to list (default all)")
	return command
}

func (c *docCall) listDocuments(after string, limit uint32) error {
	output := c.command.OutOrStdout()
	for remaining, hasMore := cmp.Or(limit, math.MaxUint32), true; hasMore && remaining > 0; {
		ctx, cancel := c.newStepContext()
		list, err := c.client.List(ctx, c.documentID, client.ListOptions{After: after, Limit: min(remaining, protocol.MaxListedDocuments)})
		cancel()
		if err != nil {
			return err
		}
		for _, document := range list.Documents {
			listed := document.ToJSON()
			if c.json {
				err = json.NewEncoder(output).Encode(listed)
			} else {
				_, err = fmt.Fprintf(output, "%q\tseq %d\t%d bytes\t%s\n", listed.ID, listed.Seq, listed.SizeBytes, listed.UpdatedAt)
			}
			if err != nil {
				return err
			}
			after = listed.ID
		}
		remaining, hasMore = remaining-uint32(len(list.Documents)), list.More
	}
	return nil
}

func newDocChangesCommand(flags *docFlags) *cobra.Command {
	var cursor string
	var follows bool
	command := flags.newPrefixCommand("changes [PREFIX]", "Print the documents that have changed, and the cursor from which to continue",
		func(c *docCall) error {
			if follows {
				return c.followChanges(cursor)
			}
			return c.readChanges(cursor)
		})
	command.Flags().StringVar(&cursor, "cursor", "", "continue from this cursor (default: every document)")
	command.Flags().BoolVarP(&follows, "follow", "f", false, "wait for further changes")
	return command
}

func (c *docCall) readChanges(cursor string) error {
	for {
		ctx, cancel := c.newStepContext()
		page, err := c.client.ReadChanges(ctx, c.documentID, cursor)
		cancel()
		if err != nil {
			return err
		}
		if err := c.printChanges(page, !page.More); err != nil || !page.More {
			return err
		}
		cursor = page.Cursor
	}
}

func (c *docCall) followChanges(cursor string) error {
	for page, err := range c.client.WatchChanges(c.command.Context(), c.documentID, cursor) {
		if c.command.Context().Err() != nil {
			break
		}
		if err == nil {
			err = c.printChanges(page, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// printChanges prints one line for page with --json, and otherwise one for each change.
func (c *docCall) printChanges(page *client.ChangePage, isLast bool) error {
	if c.json {
		return json.NewEncoder(c.command.OutOrStdout()).Encode(page.ToJSON())
	}
	var lines strings.Builder
	for _, change := range page.Changes {
		if change.Deleted {
			fmt.Fprintf(&lines, "%q\tdeleted\n", change.Id)
		} else {
			fmt.Fprintf(&lines, "%q\tseq %d\n", change.Id, change.Seq)
		}
	}
	if isLast {
		fmt.Fprintf(&lines, "cursor: %s\n", page.Cursor)
	}
	_, err := io.WriteString(c.command.OutOrStdout(), lines.String())
	return err
}
