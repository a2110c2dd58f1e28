package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/operations/backup"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

// standardStream is the file name of standard input and standard output.
const standardStream = "-"

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy every document to a new file, while the cluster serves",
		Long: "Copy every document to a new file. Each is a consistent prefix with every edit that was acknowledged before the command began.\n" +
			"The FILE - is standard output, or with --verify standard input.",
		Args: cobra.ExactArgs(1),
	}
	flags := addBulkFlags(command)
	part := command.Flags().String("part", "1/1", "copy only part I of N, as I/N, to spread a backup over several nodes")
	verifyOnly := command.Flags().Bool("verify", false, "check an existing FILE and contact no cluster")
	resumedPath := command.Flags().String("resume", "", "take the documents of this interrupted or incomplete backup from it, and copy only the others")
	refuseEmptyFlags(command.Flags(), "resume")
	command.MarkFlagsMutuallyExclusive("resume", "verify")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := arguments[0]
		partition, err := parsePartition(*part)
		if err != nil {
			return err
		}
		var file *backupFile
		switch {
		case *verifyOnly && path == standardStream:
			file, err = scanBackup(command.Context(), command.InOrStdin(), "standard input", func(*archive.Document) {})
		case *verifyOnly:
			file, err = scanBackupFile(command.Context(), path, func(*archive.Document) {})
		default:
			file, err = flags.runBackup(command, path, *resumedPath, partition)
		}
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

// runBackup writes a backup to path, and returns what a scan of it has found.
func (f *bulkFlags) runBackup(command *cobra.Command, path, resumedPath string, partition backup.Partition) (file *backupFile, err error) {
	var earlier io.Reader
	if resumedPath != "" {
		opened, err := os.Open(resumedPath)
		if err != nil {
			return nil, fmt.Errorf("--resume: %w", err)
		}
		defer opened.Close()
		earlier = opened
	}
	_, err = f.runWithProgress(command, func(cluster *backup.Cluster) (err error) {
		cluster.Call = retryAcrossRestarts(cluster.Call)
		write := func(output *archive.Writer) error {
			return cluster.ResumeBackup(command.Context(), output, partition, earlier)
		}
		if path == standardStream {
			file, err = streamBackup(command, write)
		} else if err = writeBackupFile(path, write); err == nil {
			file, err = scanBackupFile(command.Context(), path, func(*archive.Document) {})
		}
		return err
	}, func(progress *backup.Progress) string {
		return fmt.Sprintf("listed %d of %d home shards", progress.ShardCount.Load(), partition.CountShards())
	})
	return file, err
}

// streamBackup scans the backup while it writes it to standard output. The command's later output goes to standard error.
func streamBackup(command *cobra.Command, write func(*archive.Writer) error) (*backupFile, error) {
	output := command.OutOrStdout()
	command.SetOut(command.ErrOrStderr())
	if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		return nil, errors.New("standard output is a terminal; redirect it, or name a file")
	}
	reader, writer := io.Pipe()
	written := make(chan error, 1)
	go func() {
		written <- write(archive.NewWriter(io.MultiWriter(output, writer)))
		writer.Close()
	}()
	// The scan outlasts an interrupt, so that the writer can end the stream with its summary.
	file, scanErr := scanBackup(context.WithoutCancel(command.Context()), reader, "standard output", func(*archive.Document) {})
	reader.CloseWithError(scanErr)
	return file, cmp.Or(<-written, scanErr)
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

// writeBackupFile gives the file its name only when it is complete and synced. An interrupted one keeps its temporary name.
func writeBackupFile(path string, write func(*archive.Writer) error) error {
	if err := checkAbsent(path); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return err
	}
	writeErr := write(archive.NewWriter(file))
	syncErr := errors.Join(file.Sync(), file.Close())
	if _, isInterrupted := errors.AsType[backup.InterruptedError](writeErr); isInterrupted && syncErr == nil {
		return fmt.Errorf("%w; the documents so far are kept: to continue, repeat the command with --resume %s", writeErr, file.Name())
	}
	defer os.Remove(file.Name())
	if err := errors.Join(writeErr, syncErr); err != nil {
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
