package cli

import (
	"bufio"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

// versionJSON is the form of the HTTP API.
type versionJSON struct {
	Seq      uint64   `json:"seq"`
	Time     string   `json:"time,omitempty"`
	Subjects []string `json:"subjects"`
}

func newDocVersionsCommand(flags *docFlags) *cobra.Command {
	var before, limit uint64
	command := flags.newCommand("versions ID", "List a document's versions, newest first", cobra.ExactArgs(1), func(c *docCall) error {
		if !c.command.Flags().Changed("limit") {
			limit = math.MaxUint64
		}
		listed, hasMore := []versionJSON{}, true
		for hasMore && uint64(len(listed)) < limit {
			ctx, cancel := c.newStepContext()
			versions, hasNextPage, err := c.client.ListVersions(ctx, c.documentID,
				client.VersionOptions{Before: before, Limit: uint32(min(limit-uint64(len(listed)), math.MaxInt32))})
			if cancel(); err != nil {
				return err
			}
			for _, version := range versions {
				listed, before = append(listed, versionJSON{version.Seq, protocol.FormatTime(version.TimeMs), append([]string{}, version.Subjects...)}), version.Seq
			}
			hasMore = hasNextPage
		}
		if c.json {
			return printJSON(c.command.OutOrStdout(), map[string]any{"versions": listed, "more": hasMore})
		}
		output := bufio.NewWriter(c.command.OutOrStdout())
		for _, version := range listed {
			fmt.Fprintf(output, "%d\t%s\t%q\n", version.Seq, version.Time, version.Subjects)
		}
		return output.Flush()
	})
	command.Flags().Uint64Var(&before, "before", 0, "list only the versions below this seq")
	command.Flags().Uint64Var(&limit, "limit", 0, "list at most this many versions (default all)")
	return command
}

// getAtSeq returns the flag --at-seq, or nil.
func (c *docCall) getAtSeq() *uint64 {
	if seq, err := c.command.Flags().GetUint64("at-seq"); err == nil && c.command.Flags().Changed("at-seq") {
		return &seq
	}
	return nil
}

func parseTimeFlag(name, text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return parsed, fmt.Errorf("--%s is %q; it must be an RFC 3339 time, such as 2027-01-31T14:30:00Z", name, text)
	}
	return parsed, nil
}

func (c *docCall) copyDocument(sourceID string) error {
	ctx, cancel := c.newStepContext()
	defer cancel()
	created, err := c.client.Copy(ctx, sourceID, c.documentID, client.CopyOptions{AtSeq: c.getAtSeq(), Residency: c.residency})
	if err != nil {
		return err
	}
	return c.printResult(map[string]any{"id": c.documentID, "created": created}, "%q is a copy of %q", c.documentID, sourceID)
}
