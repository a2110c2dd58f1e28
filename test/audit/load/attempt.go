package load

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// attempt times one request. Its ctx ends after attemptTimeout, or for a transfer with a first byte after operationTimeout.
type attempt struct {
	ctx         context.Context
	cancel      context.CancelFunc
	timer       *time.Timer
	recorder    *history.Recorder
	hasTransfer bool
	firstByteAt atomic.Int64
}

func (w *workload) beginAttempt(event history.Event) *attempt {
	ctx, cancel := context.WithCancel(context.Background())
	return &attempt{ctx: ctx, cancel: cancel, timer: time.AfterFunc(attemptTimeout, cancel), recorder: w.recorder, hasTransfer: event.HasTransfer()}
}

func (a *attempt) handleFirstByte() {
	if a.firstByteAt.CompareAndSwap(0, int64(a.recorder.GetTime())) && a.hasTransfer {
		a.timer.Reset(operationTimeout)
	}
}

// finish returns the time of the first byte, or 0.
func (a *attempt) finish() time.Duration {
	a.timer.Stop()
	a.cancel()
	return time.Duration(a.firstByteAt.Load())
}
