package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/operations/backup"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

func newSalvageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "salvage [FILE]",
		Short: "List, save or discard the replicas that nodes have set aside after a revival",
		Long: `List the documents whose replicas nodes have set aside, because a revived home shard does not register them.

With FILE, copy each from its most recent replica to a new backup file, which "bivane restore" reads. They may hold content that was deleted.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addBulkFlags(command)
	documentIDs := command.Flags().StringArray("document", nil, "only this document; may be repeated")
	shouldDiscard := command.Flags().Bool("discard", false, "erase the replicas once FILE has them; without FILE, erase those of --document unsaved")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if *shouldDiscard && len(paths)+len(*documentIDs) == 0 {
			return errors.New("--discard needs a FILE that saves the replicas first, or --document")
		}
		if slices.Contains(paths, standardStream) {
			return errors.New("FILE is read back before any replica is discarded, so it cannot be standard output")
		}
		histories := []*backup.Salvaged{}
		cluster, err := flags.runWithProgress(command, func(cluster *backup.Cluster) error {
			listed, err := cluster.ListUnregistered(command.Context(), *documentIDs)
			if histories = append(histories, listed...); err == nil && len(paths) > 0 {
				err = writeSalvageFile(command.Context(), cluster, paths[0], histories)
			}
			for _, history := range histories {
				if err == nil && *shouldDiscard && history.Outcome != backup.OutcomeFailed && history.Outcome != backup.OutcomeSkipped {
					err = cluster.DiscardUnregistered(command.Context(), history)
				}
			}
			return err
		}, func(*backup.Progress) string { return "salvaging" })
		if err != nil {
			return err
		}
		return errors.Join(printSalvaged(command, histories, flags.json),
			summarizeFailures(command, cluster.Progress.FailureCount.Load(), cluster.ListFailures()))
	}
	return command
}

// writeSalvageFile reads the file back, because the replicas may be discarded next.
func writeSalvageFile(ctx context.Context, cluster *backup.Cluster, path string, histories []*backup.Salvaged) error {
	if err := writeBackupFile(path, func(output *archive.Writer) error { return cluster.WriteSalvage(ctx, output, histories) }); err != nil {
		return err
	}
	_, err := scanBackupFile(ctx, path, func(*archive.Document) {})
	return err
}

func printSalvaged(command *cobra.Command, histories []*backup.Salvaged, isJSON bool) error {
	if isJSON {
		return printJSON(command.OutOrStdout(), map[string]any{"histories": histories})
	}
	discardedCount := 0
	for _, history := range histories {
		outcome := map[string]string{
			backup.OutcomeListed:  "set aside",
			backup.OutcomeSaved:   fmt.Sprintf("saved up to seq %d", history.Seq),
			backup.OutcomeDeleted: "not saved, because it was deleted",
			backup.OutcomeSkipped: "not saved, because the file has a later history of this ID: repeat the command after discarding that",
			backup.OutcomeFailed:  "not saved, because it could not be read",
		}[history.Outcome]
		if history.IsDiscarded {
			outcome += "; discarded"
			discardedCount++
		}
		fmt.Fprintf(command.OutOrStdout(), "document %q, history %d, on %s: %s\n",
			history.DocumentID, history.HistoryID, strings.Join(history.Nodes, ", "), outcome)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "Found %d histories that are set aside, and discarded %d.\n", len(histories), discardedCount)
	return err
}
