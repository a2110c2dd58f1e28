package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/operations/backup"
)

func newReviveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revive [ID...]",
		Short: "Find splits that have lost their quorum permanently, and restart them from a surviving replica",
		Long: `Find the splits and home shards that have lost a majority of their replicas permanently. Without IDs, search the whole cluster.

With --accept-data-loss, restart each from its most recent surviving replica. Acknowledged edits that this replica had not received are lost.`,
	}
	flags := addBulkFlags(command)
	options := backup.ReviveOptions{SignOrder: addOperatorKeyFlag(command).signEntry}
	command.Flags().BoolVar(&options.Revive, "accept-data-loss", false, "revive what is found; without it nothing changes")
	command.RunE = func(command *cobra.Command, documentIDs []string) error {
		findings, remainingCount := []backup.Finding{}, 0
		options.DocumentIDs = documentIDs
		options.OnFinding = func(finding backup.Finding) {
			findings = append(findings, finding)
			if finding.Condition != backup.ConditionRevived || finding.Reason != "" {
				remainingCount++
			}
			if !flags.json {
				fmt.Fprintf(command.OutOrStdout(), "%s: %s: %s\n", finding.Group, finding.Condition, describeFinding(finding))
			}
		}
		cluster, err := flags.runWithProgress(command,
			func(cluster *backup.Cluster) error { return cluster.FindLostQuorums(command.Context(), options) },
			func(progress *backup.Progress) string {
				return fmt.Sprintf("listed %d of %d home shards", progress.ShardCount.Load(), location.ShardCount)
			})
		if flags.json {
			err = errors.Join(err, printJSON(command.OutOrStdout(), map[string]any{"findings": findings}))
		}
		if err == nil && remainingCount > 0 {
			err = fmt.Errorf("%d splits or home shards have no quorum, are undecided or do not serve yet", remainingCount)
		}
		if err == nil {
			err = summarizeFailures(command, cluster.Progress.FailureCount.Load(), cluster.ListFailures())
		}
		if err == nil && !flags.json {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Examined %d documents, and revived %d splits or home shards.\n",
				cluster.Progress.DocumentCount.Load(), len(findings))
		}
		return err
	}
	return command
}

func describeFinding(finding backup.Finding) string {
	lost := "lost its replicas on " + strings.Join(finding.LostNodes, ", ")
	switch finding.Condition {
	case backup.ConditionUndecided:
		return finding.Reason
	case backup.ConditionDestroyed:
		if finding.DocumentID == "" {
			return lost + "; none survives: bring back one of their disks, or restore a backup into a new cluster"
		}
		return lost + "; none survives: remove those nodes, and then restore it from a backup or delete it"
	case backup.ConditionRevivable:
		if finding.Reason != "" {
			return fmt.Sprintf("%s; %s, so --accept-data-loss erases it from %s", lost, finding.Reason, finding.Survivor)
		}
		return fmt.Sprintf("%s; --accept-data-loss revives it from %s", lost, finding.Survivor)
	}
	missing := "the last creations and deletions before the loss"
	if finding.Seq != nil {
		missing = fmt.Sprintf("acknowledged edits after seq %d", *finding.Seq)
	}
	description := fmt.Sprintf("%s; revived from %s; %s may be missing", lost, finding.Survivor, missing)
	if finding.Seq != nil && *finding.CommittedSeq < *finding.Seq {
		description += fmt.Sprintf(", and those after seq %d may have been replaced by edits that the survivor had not seen commit", *finding.CommittedSeq)
	}
	if finding.Reason != "" {
		description += "; " + finding.Reason
	}
	return description
}
