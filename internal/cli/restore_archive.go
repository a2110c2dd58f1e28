package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/operations/backup"
	"github.com/bivane/fabric/internal/storage/objectstore"
)

// archiveConcurrency allows thousands of documents a second, each of which takes several round trips between continents.
const archiveConcurrency = 2048

// archiveFlags are the flags of a restore from the archive.
type archiveFlags struct{ url, atTime, storedBefore, clusterID string }

func addArchiveFlags(command *cobra.Command) *archiveFlags {
	flags := &archiveFlags{}
	command.Flags().StringVar(&flags.url, "archive-url", "", "restore from this archive, s3://BUCKET/PREFIX or file:///PATH, in place of a FILE")
	command.Flags().StringVar(&flags.atTime, "at-time", "", "with --archive-url: restore the state at this RFC 3339 time (default: the latest)")
	command.Flags().StringVar(&flags.storedBefore, "stored-before", "", "with --archive-url: ignore the objects that the bucket has received since this RFC 3339 time")
	command.Flags().StringVar(&flags.clusterID, "cluster-id", "", "with --archive-url: the cluster to read, if the archive has several")
	refuseEmptyFlags(command.Flags(), "archive-url", "at-time", "stored-before", "cluster-id")
	return flags
}

func (f *archiveFlags) checkArguments(_ *cobra.Command, arguments []string) error {
	switch {
	case len(arguments) > 1 || (len(arguments) == 1) == (f.url != ""):
		return errors.New("pass either one FILE or --archive-url")
	case f.url == "" && f.atTime+f.storedBefore+f.clusterID != "":
		return errors.New("--at-time, --stored-before and --cluster-id need --archive-url")
	default:
		return nil
	}
}

func (f *archiveFlags) openSource(command *cobra.Command) (source backup.ArchiveSource, err error) {
	source.TimeMs = history.Latest
	if f.atTime != "" {
		parsed, err := parseTimeFlag("at-time", f.atTime)
		if err != nil {
			return source, err
		}
		source.TimeMs = parsed.UnixMilli()
	}
	if f.clusterID != "" {
		if source.ClusterID, err = strconv.ParseUint(f.clusterID, 16, 64); err != nil || source.ClusterID == 0 {
			return source, fmt.Errorf("--cluster-id is %q; it must be 16 hexadecimal digits, as in the archive's keys", f.clusterID)
		}
	}
	if source.Store, err = objectstore.Open(command.Context(), f.url); err != nil {
		return source, fmt.Errorf("--archive-url: %w", err)
	}
	if f.storedBefore != "" {
		limit, err := parseTimeFlag("stored-before", f.storedBefore)
		if err != nil {
			return source, err
		}
		source.Store = history.HideLaterObjects(source.Store, limit)
	}
	return source, nil
}

func (f *archiveFlags) runRestore(command *cobra.Command, flags *bulkFlags, options backup.RestoreOptions) error {
	source, err := f.openSource(command)
	if err != nil {
		return err
	}
	if !command.Flags().Changed("concurrency") {
		flags.concurrency = archiveConcurrency
	}
	var restored backup.ArchiveOutcome
	describeSkipped := func(*backup.Progress) string {
		return fmt.Sprintf("%d were present already, and %d stay deleted", restored.PresentCount.Load(), restored.DeletedCount.Load())
	}
	cluster, err := flags.runWithProgress(command,
		func(cluster *backup.Cluster) error {
			cluster.Call = retryAcrossRestarts(cluster.Call)
			return cluster.RestoreArchive(command.Context(), source, options, &restored)
		}, describeSkipped)
	if err != nil {
		return err
	}
	outcome := bulkOutcome{
		DocumentCount: cluster.Progress.DocumentCount.Load(), FailureCount: cluster.Progress.FailureCount.Load(), Failures: cluster.ListFailures(),
		PresentCount: restored.PresentCount.Load(), DeletedCount: restored.DeletedCount.Load(), OwnerlessCount: restored.OwnerlessCount.Load(),
	}
	var details string
	if timeMs := restored.LastChangeMs.Load(); timeMs != 0 {
		outcome.LastChangeAt = time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano)
		details = fmt.Sprintf(" Their last change is from %s.", outcome.LastChangeAt)
	}
	if outcome.OwnerlessCount > 0 {
		details += fmt.Sprintf(" %d had no owner that could upload its last changes.", outcome.OwnerlessCount)
	}
	for _, clusterID := range restored.ClusterIDs {
		outcome.ClusterIDs = append(outcome.ClusterIDs, fmt.Sprintf("%016x", clusterID))
	}
	return flags.printOutcome(command, outcome, fmt.Sprintf("Restored and verified %d documents from the archive of cluster %s; %s.%s",
		outcome.DocumentCount, strings.Join(outcome.ClusterIDs, " and "), describeSkipped(nil), details))
}
