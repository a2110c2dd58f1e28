package generator

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/harness/checker"
)

// Each timeout counts from the last progress, so that it does not depend on the size of a run.
const (
	stageTimeout = 30 * time.Second
	// Loading overloads the busiest nodes on purpose, and they may refuse one generator while they serve others.
	preloadTimeout = 5 * time.Minute
	drainTimeout   = checker.MaxRecoveryTime + 5*time.Second
	repairTimeout  = 60 * time.Second
	pollInterval   = 50 * time.Millisecond
)

// sleepFor waits for duration and reports whether ctx is still active.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// waitWhileProgressing returns when countRemaining is 0, or has not changed for timeout.
func waitWhileProgressing(ctx context.Context, timeout time.Duration, countRemaining func() int) {
	remaining, lastChange := countRemaining(), time.Now()
	for remaining != 0 && time.Since(lastChange) < timeout && sleepFor(ctx, pollInterval) {
		if current := countRemaining(); current != remaining {
			remaining, lastChange = current, time.Now()
		}
	}
}

// forEachDocument runs action for every document, Job.Concurrency at a time.
func (g *generator) forEachDocument(ctx context.Context, action func(*document, context.Context) error) error {
	return g.runConcurrently(ctx, slices.Values(g.documents), g.job.Concurrency, stageTimeout, action)
}

// prepareDocuments is forEachDocument for the stages in which other hosts may still be loading.
func (g *generator) prepareDocuments(ctx context.Context, action func(*document, context.Context) error) error {
	return g.runConcurrently(ctx, slices.Values(g.documents), g.job.Concurrency, preloadTimeout, action)
}

// runConcurrently cancels the actions' context at the first error, and when no response has arrived for timeout.
func (g *generator) runConcurrently(
	ctx context.Context, documents iter.Seq[*document], concurrency int, timeout time.Duration, action func(*document, context.Context) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		waitWhileProgressing(ctx, timeout, func() int { return 1 + int(g.recorder.responseCount.Load()) })
		cancel(fmt.Errorf("no request made progress for %v", timeout))
	}()
	group, actionCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for document := range documents {
		group.Go(func() error {
			if err := action(document, actionCtx); err != nil {
				return fmt.Errorf("document %q: %w", document.plan.ID, explainError(ctx, err))
			}
			return nil
		})
	}
	return group.Wait()
}

// explainError adds the reason for which ctx ended, if it has.
func explainError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %w", context.Cause(ctx), err)
	}
	return err
}

// taskGroup is a set of goroutines that can be counted and cancelled.
type taskGroup struct {
	ctx       context.Context
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup
	count     atomic.Int64
}

func newTaskGroup(ctx context.Context) *taskGroup {
	group := &taskGroup{}
	group.ctx, group.cancel = context.WithCancel(ctx)
	return group
}

func (t *taskGroup) startTask(task func(context.Context)) {
	t.count.Add(1)
	t.waitGroup.Go(func() {
		defer t.count.Add(-1)
		task(t.ctx)
	})
}

func (t *taskGroup) countTasks() int { return int(t.count.Load()) }

func (t *taskGroup) cancelTasks() {
	t.cancel()
	t.waitGroup.Wait()
}
