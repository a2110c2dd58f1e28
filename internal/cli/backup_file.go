package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/operations/backup"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

// backupFile describes what an intact backup file has and lacks.
type backupFile struct {
	*archive.Summary
	// missingWindowsCount counts the documents that lack the client windows of their snapshot's edits.
	missingWindowsCount uint64
}

func scanBackupFile(ctx context.Context, path string, visit func(*archive.Document)) (*backupFile, error) {
	if path == standardStream {
		return nil, errors.New("this command reads its file twice, so it cannot use standard input or output; name a file, such as ./-")
	}
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return scanBackup(ctx, input, path, visit)
}

// scanBackup starts its errors with name.
func scanBackup(ctx context.Context, input io.Reader, name string, visit func(*archive.Document)) (file *backupFile, err error) {
	file = &backupFile{}
	file.Summary, err = archive.Scan(input, func(document *archive.Document) error {
		if backup.LacksClientWindows(document) {
			file.missingWindowsCount++
		}
		visit(document)
		return ctx.Err()
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	// Every release that records the ID refuses a cluster of another release. Its documents without a window are copies.
	if file.ClusterId != 0 {
		file.missingWindowsCount = 0
	}
	return file, nil
}

// formatPart returns the --part with which the file was written, or "" if it does not record that.
func (f *backupFile) formatPart() string {
	if f.PartitionCount == 0 {
		return ""
	}
	return formatPartition(backup.Partition{Index: int(f.PartitionIndex), Count: int(f.PartitionCount)})
}

// describePart returns a sentence with a leading space, or "" if the file covers the whole cluster.
func (f *backupFile) describePart() string {
	switch f.PartitionCount {
	case 0:
		return " The file is from a release that did not record whether it is a whole backup or one --part."
	case 1:
		return ""
	default:
		return fmt.Sprintf(" The file is only part %s of a backup; the other parts have the other documents.", f.formatPart())
	}
}

func (f *backupFile) newOutcome() bulkOutcome {
	return bulkOutcome{BackupStartedAt: f.StartedAt, Part: f.formatPart(), MissingWindowsCount: f.missingWindowsCount}
}

func (f *backupFile) printWarnings(command *cobra.Command) {
	if documentIDs := f.LostDocumentIds; f.LostCount > 0 {
		command.PrintErrf("Warning: the cluster had lost %d documents, among them %q. Only an earlier backup has them, so keep it.\n",
			f.LostCount, documentIDs[:min(len(documentIDs), maxPrintedFailures)])
	}
	if f.missingWindowsCount > 0 {
		command.PrintErrf("Warning: %d documents lack their client windows, because the command that wrote the file and its cluster "+
			"were of different releases. After a restore, a retry of an edit from before the backup may be applied again.\n", f.missingWindowsCount)
	}
}
