package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/operations/backup"
	"github.com/bivane/fabric/internal/operations/backup/archive"
	"github.com/bivane/fabric/internal/security/auth"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore {FILE | --archive-url URL}",
		Short: "Write the documents of a backup or of the archive to a cluster",
		Long: "Write the documents of a backup or of the archive to a cluster and read them back. " +
			"It changes no document that has other content, and is safe to repeat or interrupt.",
	}
	flags, archiveFlags := addBulkFlags(command), addArchiveFlags(command)
	command.Args = archiveFlags.checkArguments
	var options backup.RestoreOptions
	command.Flags().StringArrayVar(&options.DocumentIDs, "document", nil, "restore only this document; may be repeated")
	command.Flags().StringVar(&options.AddedPrefix, "add-prefix", "", "put this before each document ID; needs --document, --prefix or --all")
	command.Flags().StringArrayVar(&options.Prefixes, "prefix", nil, "restore only the documents that a token with this prefix covers; may be repeated")
	isAllIntended := command.Flags().Bool("all", false, "with --add-prefix: copy every document of every tenant under that prefix")
	refuseEmptyFlags(command.Flags(), "add-prefix")
	command.MarkFlagsMutuallyExclusive("all", "document")
	command.MarkFlagsMutuallyExclusive("all", "prefix")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if slices.Contains(options.Prefixes, "") {
			return errors.New("--prefix must not be empty")
		}
		if archiveFlags.url != "" {
			if options.AddedPrefix != "" && options.SelectsAll() && !*isAllIntended {
				return fmt.Errorf("--add-prefix would let every token that covers %q read all documents of the archive: "+
					"select documents with --prefix or --document, or confirm with --all", options.AddedPrefix)
			}
			return archiveFlags.runRestore(command, flags, options)
		}
		missingIDs, missingPrefixes := slices.Clone(options.DocumentIDs), slices.Clone(options.Prefixes)
		summary, err := scanBackupFile(command.Context(), arguments[0], func(document *archive.Document) {
			missingIDs = slices.DeleteFunc(missingIDs, func(id string) bool { return id == document.Id })
			missingPrefixes = slices.DeleteFunc(missingPrefixes, func(prefix string) bool { return auth.PrefixCovers(prefix, document.Id) })
		})
		if err != nil {
			return err
		}
		if len(missingIDs) > 0 {
			return fmt.Errorf("--document: the backup does not hold %q.%s", missingIDs, summary.describePart())
		}
		if len(missingPrefixes) > 0 {
			return fmt.Errorf("--prefix: the backup holds no document under %q.%s", missingPrefixes, summary.describePart())
		}
		if options.AddedPrefix != "" && options.SelectsAll() && !*isAllIntended {
			return fmt.Errorf("--add-prefix would let every token that covers %q read all %d documents of the backup: "+
				"select documents with --prefix or --document, or confirm with --all", options.AddedPrefix, summary.DocumentCount)
		}
		summary.printWarnings(command)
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
			func(cluster *backup.Cluster) error {
				cluster.Call = retryAcrossRestarts(cluster.Call)
				return cluster.RestoreBackup(command.Context(), file, options)
			},
			func(*backup.Progress) string {
				return fmt.Sprintf("the backup has %d documents", summary.DocumentCount)
			})
		if err != nil {
			return err
		}
		outcome := summary.newOutcome()
		outcome.DocumentCount = cluster.Progress.DocumentCount.Load()
		outcome.FailureCount, outcome.Failures = cluster.Progress.FailureCount.Load(), cluster.ListFailures()
		return flags.printOutcome(command, outcome, fmt.Sprintf("Restored and verified %d documents as of %s.%s",
			outcome.DocumentCount, summary.StartedAt, summary.describePart()))
	}
	return command
}
