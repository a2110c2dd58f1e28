package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/operations/backup"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy every document to a new file, while the cluster serves",
		Long:  "Copy every document to a new file. Each is a consistent prefix with every edit that was acknowledged before the command began.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addBulkFlags(command)
	part := command.Flags().String("part", "1/1", "copy only part I of N, as I/N, to spread a backup over several nodes")
	verifyOnly := command.Flags().Bool("verify", false, "check an existing FILE and contact no cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := arguments[0]
		partition, err := parsePartition(*part)
		if err != nil {
			return err
		}
		if !*verifyOnly {
			_, err := flags.runWithProgress(command, func(cluster *backup.Cluster) error {
				return writeBackupFile(command.Context(), cluster, path, partition)
			}, func(progress *backup.Progress) string {
				return fmt.Sprintf("listed %d of %d home shards", progress.ShardCount.Load(), partition.CountShards())
			})
			if err != nil {
				return err
			}
		}
		summary, err := scanBackupFile(command.Context(), path, func(*archive.Document) {})
		if err != nil {
			return err
		}
		warnOfLostDocuments(command, summary)
		outcome := bulkOutcome{
			summary.StartedAt, summary.DocumentCount, summary.FailureCount, summary.Failures, summary.LostCount, summary.LostDocumentIds,
		}
		return flags.printOutcome(command, outcome, fmt.Sprintf("Verified %s: %d documents as of %s.",
			path, summary.DocumentCount, summary.StartedAt))
	}
	return command
}

func warnOfLostDocuments(command *cobra.Command, summary *archive.Summary) {
	if documentIDs := summary.LostDocumentIds; summary.LostCount > 0 {
		command.PrintErrf("Warning: the cluster had lost %d documents, among them %q. Only an earlier backup has them, so keep it.\n",
			summary.LostCount, documentIDs[:min(len(documentIDs), maxPrintedFailures)])
	}
}

// parsePartition parses I/N, in which I counts from 1.
func parsePartition(text string) (backup.Partition, error) {
	var ordinal, count int
	_, err := fmt.Sscanf(text+"\n", "%d/%d\n", &ordinal, &count)
	if err != nil || ordinal < 1 || ordinal > count || count > location.ShardCount {
		return backup.Partition{}, fmt.Errorf("--part is %q; it must be I/N with 1 <= I <= N <= %d", text, location.ShardCount)
	}
	return backup.Partition{Index: ordinal - 1, Count: count}, nil
}

// writeBackupFile gives the file its name only when it is complete and synced.
func writeBackupFile(ctx context.Context, cluster *backup.Cluster, path string, partition backup.Partition) error {
	if err := checkAbsent(path); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(cluster.WriteBackup(ctx, archive.NewWriter(file), partition), file.Sync(), file.Close()); err != nil {
		return err
	}
	// Another backup may have finished meanwhile.
	if err := checkAbsent(path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), path), directory.Sync(), directory.Close())
}

func checkAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s already exists", path)
	}
	return nil
}

func scanBackupFile(ctx context.Context, path string, visit func(*archive.Document)) (*archive.Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	summary, err := archive.Scan(file, func(document *archive.Document) error {
		visit(document)
		return ctx.Err()
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return summary, nil
}
