package backup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/operations/backup"
)

func TestSearchForLostQuorumsFailsWhileANodeHasNotRegisteredItsDocuments(t *testing.T) {
	cluster := &backup.Cluster{Concurrency: 8, Call: func(_ context.Context, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
		if call.GetListSites() {
			return &wire.MaintenanceResult{ListingGap: "node a-1 is down"}, nil
		}
		return &wire.MaintenanceResult{Response: &wire.Response{}}, nil
	}}
	require.NoError(t, cluster.FindLostQuorums(t.Context(), backup.ReviveOptions{Revive: true}))
	require.Equal(t, []string{"documents may be missing, because node a-1 is down"}, cluster.ListFailures())
}
