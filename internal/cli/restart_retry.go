package cli

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/operations/backup"
)

const (
	// restartTimeout exceeds a graceful stop and the start of a node with many replicas.
	restartTimeout    = 2 * time.Minute
	restartRetryDelay = 500 * time.Millisecond
)

// retryAcrossRestarts repeats the calls that fail while their node restarts, each of which must be safe to repeat.
// A node that has never answered fails at once.
func retryAcrossRestarts(call backup.CallFunc) backup.CallFunc {
	var hasAnswered atomic.Bool
	// The calls share the deadline of an outage, so the command ends then, and not when each of its later calls has waited too.
	var deadline atomic.Pointer[time.Time]
	return func(ctx context.Context, request *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
		for {
			result, err := call(ctx, request)
			if err == nil {
				hasAnswered.Store(true)
				deadline.Store(nil)
				return result, nil
			}
			deadline.CompareAndSwap(nil, new(time.Now().Add(restartTimeout)))
			refusal, isRefusal := errors.AsType[*admin.Error](err)
			if shared := deadline.Load(); shared != nil && time.Now().After(*shared) || !hasAnswered.Load() ||
				isRefusal && refusal.Status < http.StatusInternalServerError || errors.Is(err, errStalled) {
				return nil, err
			}
			select {
			case <-time.After(restartRetryDelay):
			case <-ctx.Done():
				return nil, err
			}
		}
	}
}
