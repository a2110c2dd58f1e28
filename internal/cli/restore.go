package cli

import (
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/operations/backup"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Write the documents of a backup to a cluster",
		Long: "Write the documents of a backup to a cluster and read them back. " +
			"It changes no document that has other content, and is safe to repeat or interrupt.",
		Args: cobra.ExactArgs(1),
	}
	flags := addBulkFlags(command)
	var options backup.RestoreOptions
	command.Flags().StringArrayVar(&options.DocumentIDs, "document", nil, "restore only this document; may be repeated")
	command.Flags().StringVar(&options.AddedPrefix, "add-prefix", "", "put this before each document ID")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		missingIDs := slices.Clone(options.DocumentIDs)
		summary, err := scanBackupFile(command.Context(), arguments[0], func(document *archive.Document) {
			missingIDs = slices.DeleteFunc(missingIDs, func(id string) bool { return id == document.Id })
		})
		if err != nil {
			return err
		}
		if len(missingIDs) > 0 {
			return fmt.Errorf("--document: the backup does not hold %q", missingIDs)
		}
		if summary.FailureCount > 0 {
			command.PrintErrf("Warning: the backup lacks %d documents or home shards; `bivane backup --verify` lists them.\n",
				summary.FailureCount)
		}
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		cluster, err := flags.runWithProgress(command,
			func(cluster *backup.Cluster) error { return cluster.RestoreBackup(command.Context(), file, options) },
			func(*backup.Progress) string {
				return fmt.Sprintf("the backup has %d documents", summary.DocumentCount)
			})
		if err != nil {
			return err
		}
		outcome := bulkOutcome{
			summary.StartedAt, cluster.Progress.DocumentCount.Load(), cluster.Progress.FailureCount.Load(), cluster.ListFailures(),
		}
		return flags.printOutcome(command, outcome, fmt.Sprintf("Restored and verified %d documents as of %s.",
			outcome.DocumentCount, summary.StartedAt))
	}
	return command
}
