package cli

import (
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
				return writeBackupFile(path, func(output *archive.Writer) error { return cluster.WriteBackup(command.Context(), output, partition) })
			}, func(progress *backup.Progress) string {
				return fmt.Sprintf("listed %d of %d home shards", progress.ShardCount.Load(), partition.CountShards())
			})
			if err != nil {
				return err
			}
		}
		file, err := scanBackupFile(command.Context(), path, func(*archive.Document) {})
		if err != nil {
			return err
		}
		if expected := formatPartition(partition); command.Flags().Changed("part") && file.formatPart() != expected {
			return fmt.Errorf("--part is %s, but %s records the part %q", expected, path, file.formatPart())
		}
		file.printWarnings(command)
		outcome := file.newOutcome()
		outcome.DocumentCount, outcome.FailureCount, outcome.Failures = file.DocumentCount, file.FailureCount, file.Failures
		outcome.LostCount, outcome.LostDocumentIDs = file.LostCount, file.LostDocumentIds
		return flags.printOutcome(command, outcome, fmt.Sprintf("Verified %s: %d documents as of %s.%s",
			path, file.DocumentCount, file.StartedAt, file.describePart()))
	}
	return command
}

func formatPartition(partition backup.Partition) string {
	return fmt.Sprintf("%d/%d", partition.Index+1, partition.Count)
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
func writeBackupFile(path string, write func(*archive.Writer) error) error {
	if err := checkAbsent(path); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(archive.NewWriter(file)), file.Sync(), file.Close()); err != nil {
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
