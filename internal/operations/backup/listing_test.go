package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

func TestBackupThatOverlapsARevivalIsCompleteOrFails(t *testing.T) {
	for _, c := range []struct {
		registrationDelay           time.Duration
		documentCount, failureCount uint64
	}{{3 * time.Second, 1, 0}, {time.Hour, 0, 1}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster(link.WireVersion, servePages(func() uint64 { return 1 }))
			callNode, startedAt := cluster.Call, time.Now()
			cluster.Call = func(ctx context.Context, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
				if call.GetRequest().GetShardList() != nil && time.Since(startedAt) < c.registrationDelay {
					return &wire.MaintenanceResult{Response: &wire.Response{Listing: &wire.ShardListing{IsIncomplete: true}}}, nil
				}
				return callNode(ctx, call)
			}
			summary, err := archive.Scan(writeFile(t, cluster), func(*archive.Document) error { return nil })
			require.NoError(t, err)
			require.Equal(t, c.documentCount, summary.DocumentCount)
			require.Equal(t, c.failureCount, summary.FailureCount)
		})
	}
}
