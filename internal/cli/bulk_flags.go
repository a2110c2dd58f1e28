package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/operations/backup"
)

const (
	bulkProgressInterval = 2 * time.Second
	maxPrintedFailures   = 20
)

// bulkFlags are the flags of a command that visits many documents.
type bulkFlags struct {
	*adminFlags
	concurrency int
	json        bool
}

// bulkOutcome is the result of a backup or a restore.
type bulkOutcome struct {
	BackupStartedAt string   `json:"backup_started_at,omitempty"`
	DocumentCount   uint64   `json:"documents"`
	FailureCount    uint64   `json:"failure_count"`
	Failures        []string `json:"failures,omitempty"`
	LostCount       uint64   `json:"lost_count,omitempty"`
	LostDocumentIDs []string `json:"lost_document_ids,omitempty"`
	// Part is empty if the file does not record it.
	Part                string `json:"part,omitempty"`
	MissingWindowsCount uint64 `json:"missing_windows_count,omitempty"`
	// These are for a restore from the archive.
	ClusterIDs     []string `json:"cluster_ids,omitempty"`
	PresentCount   uint64   `json:"present_count,omitempty"`
	DeletedCount   uint64   `json:"deleted_count,omitempty"`
	OwnerlessCount uint64   `json:"ownerless_count,omitempty"`
	LastChangeAt   string   `json:"last_change_at,omitempty"`
}

func addBulkFlags(command *cobra.Command) *bulkFlags {
	flags := &bulkFlags{adminFlags: addAdminFlags(command)}
	command.Flags().IntVar(&flags.concurrency, "concurrency", 256, "documents in progress at a time; a restore from the archive takes 2048")
	command.Flags().BoolVar(&flags.json, "json", false, "print JSON")
	return flags
}

// newBulkClient returns a client that uses, and keeps open, at most half of the admin port's connections.
func (f *adminFlags) newBulkClient(ctx context.Context) (admin.Client, error) {
	client, err := f.newClient()
	if err != nil {
		return client, err
	}
	var statistics admin.Statistics
	if err := callAdmin(ctx, client, http.MethodGet, admin.PathStatistics, nil, &statistics); err != nil {
		return client, err
	}
	transport := client.HTTP.Transport.(*http.Transport).Clone()
	transport.MaxConnsPerHost = statistics.MaxAdminConnections / 2
	transport.MaxIdleConnsPerHost = transport.MaxConnsPerHost
	transport.MaxIdleConns = transport.MaxConnsPerHost
	client.HTTP = &http.Client{Transport: &progressTransport{base: transport}}
	return client, nil
}

// connectNode takes a URL that the cluster has named. The token must not leave without TLS unless the operator's URL has none.
func (f *adminFlags) connectNode(ctx context.Context, adminURL string) (backup.CallFunc, error) {
	if strings.HasPrefix(f.url, "https://") && !strings.HasPrefix(adminURL, "https://") {
		return nil, errors.New("the node does not serve HTTPS")
	}
	client, err := (&adminFlags{url: adminURL, token: f.token, caFile: f.caFile}).newBulkClient(ctx)
	return client.CallMaintenance, err
}

// runWithProgress runs work, and meanwhile prints its progress to standard error.
func (f *bulkFlags) runWithProgress(
	command *cobra.Command, work func(*backup.Cluster) error, describeTotal func(*backup.Progress) string,
) (*backup.Cluster, error) {
	if f.concurrency < 1 {
		return nil, fmt.Errorf("--concurrency is %d; it must be at least 1", f.concurrency)
	}
	client, err := f.newBulkClient(command.Context())
	if err != nil {
		return nil, err
	}
	cluster := &backup.Cluster{Call: client.CallMaintenance, Connect: f.connectNode, Concurrency: f.concurrency}

	var printer sync.WaitGroup
	defer printer.Wait()
	ctx, stop := context.WithCancel(command.Context())
	defer stop()
	printer.Go(func() {
		for progress := &cluster.Progress; ; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(bulkProgressInterval):
				command.PrintErrf("%d documents, %.1f MB, %d failed; %s\n",
					progress.DocumentCount.Load(), float64(progress.ByteCount.Load())/1e6, progress.FailureCount.Load(), describeTotal(progress))
			}
		}
	})
	return cluster, work(cluster)
}

// printOutcome prints outcome with --json, and else message. It returns an error if anything failed.
func (f *bulkFlags) printOutcome(command *cobra.Command, outcome bulkOutcome, message string) (err error) {
	if f.json {
		err = printJSON(command.OutOrStdout(), outcome)
	} else {
		_, err = fmt.Fprintln(command.OutOrStdout(), message)
	}
	if err != nil {
		return err
	}
	return summarizeFailures(command, outcome.FailureCount, outcome.Failures)
}

func summarizeFailures(command *cobra.Command, failureCount uint64, failures []string) error {
	if failureCount == 0 {
		return nil
	}
	return fmt.Errorf("%s is incomplete: %d documents or home shards failed, among them\n  %s",
		command.Name(), failureCount, strings.Join(failures[:min(len(failures), maxPrintedFailures)], "\n  "))
}
