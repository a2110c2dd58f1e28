package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestRestoreLeavesAnEntryNodeThatIsIsolatedOrPaused(t *testing.T) {
	for name, direct := range map[string]CallFunc{
		"isolated": func(context.Context, *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
			return &wire.MaintenanceResult{Response: wire.NewFailure(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "no link works")}, nil
		},
		"paused": func(ctx context.Context, _ *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCluster(0, func(*wire.Request) *wire.Response { return &wire.Response{} })
				cluster.entryNodes = entryNodes{"paris": make([]atomic.Pointer[CallFunc], 1)}
				cluster.entryNodes["paris"][0].Store(&direct)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				_, err := cluster.submitRequest(ctx, "paris", "dnotes", &wire.Request{Operation: &wire.Request_Restore{Restore: &wire.Restore{}}})
				require.NoError(t, err)
				require.NoError(t, ctx.Err())
				require.Nil(t, cluster.entryNodes["paris"][0].Load())
			})
		})
	}
}
