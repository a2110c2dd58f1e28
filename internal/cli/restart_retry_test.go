package cli

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestCallsToANodeThatStaysDownShareOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failure := error(syscall.ECONNREFUSED)
		call := retryAcrossRestarts(func(context.Context, *wire.MaintenanceCall) (*wire.MaintenanceResult, error) { return nil, failure })
		measureCall := func() time.Duration {
			startedAt := time.Now()
			_, err := call(t.Context(), nil)
			require.Equal(t, failure, err)
			return time.Since(startedAt)
		}
		require.Zero(t, measureCall(), "the node has never answered")
		failure = nil
		measureCall()
		failure = syscall.ECONNREFUSED
		require.GreaterOrEqual(t, measureCall(), restartTimeout)
		require.Zero(t, measureCall())
	})
}
