package backup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/operations/backup"
)

func TestRefusedInspectionIsNotReportedAsIntact(t *testing.T) {
	cluster := &backup.Cluster{Concurrency: 1, Call: func(context.Context, *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
		return &wire.MaintenanceResult{Response: wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "invalid key")}, nil
	}}
	require.ErrorContains(t, cluster.FindLostQuorums(t.Context(), backup.ReviveOptions{DocumentIDs: []string{""}}), "invalid key")
}
