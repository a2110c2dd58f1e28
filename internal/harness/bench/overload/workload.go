package overload

import (
	"context"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// capacityConcurrency operations in progress saturate a node without a long queue.
	capacityConcurrency = 1000
	setupConcurrency    = 200
	offerInterval       = 2 * time.Millisecond
	// operationTimeout ends an operation that a client library keeps retrying.
	operationTimeout = 2 * time.Minute
	editBytes        = 50
)

type workloadKey struct{ load, clientInterface string }

// workloads holds the functions that create a load's documents and connections, which last until their context ends.
var workloads = map[workloadKey]func(*run, context.Context) (*workload, error){
	{"edits", "native"}:     (*run).prepareNativeEdits,
	{"edits", "http"}:       (*run).prepareHTTPEdits,
	{"edits", "yjs"}:        (*run).prepareYjsEdits,
	{"opens", "native"}:     (*run).prepareNativeOpens,
	{"opens", "yjs"}:        (*run).prepareYjsOpens,
	{"creations", "native"}: (*run).prepareNativeCreations,
	{"creations", "http"}:   (*run).prepareHTTPCreations,
	{"creations", "yjs"}:    (*run).prepareYjsCreations,
	{"reads", "native"}:     (*run).prepareNativeReads,
	{"reads", "http"}:       (*run).prepareHTTPReads,
	{"crowd", "native"}:     (*run).prepareNativeCrowd,
	{"crowd", "http"}:       (*run).prepareHTTPCrowd,
	{"crowd", "yjs"}:        (*run).prepareYjsCrowd,
	{"presence", "native"}:  (*run).prepareNativePresence,
	{"presence", "yjs"}:     (*run).prepareYjsPresence,
	{"compaction", "http"}:  (*run).prepareCompaction,
	{"backup", "native"}:    (*run).prepareBackup,
	{"restore", "native"}:   (*run).prepareRestore,
	{"repair", "native"}:    (*run).prepareRepair,
	{"import", "native"}:    (*run).prepareImport,
	{"erasure", "native"}:   (*run).prepareErasure,
	{"storage", "native"}:   (*run).prepareStorageCompaction,
}

// workload is a sequence of operations.
type workload struct {
	// start begins the operation with index, and does not block. Calls are not concurrent.
	start func(index int, done func(error))
	// maxPendingCount bounds the operations in progress. One that is due beyond it is not sent.
	maxPendingCount int
	// burstCount, unless it is 0, is the number of operations, which all start at once.
	burstCount int
	nextIndex  int
}

// newWorkload runs each operation on its own goroutine.
func newWorkload(ctx context.Context, maxPendingCount int, operation func(ctx context.Context, index int) error) *workload {
	return &workload{maxPendingCount: maxPendingCount, start: func(index int, done func(error)) {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, operationTimeout)
			defer cancel()
			done(operation(ctx, index))
		}()
	}}
}

func newBurst(ctx context.Context, count int, operation func(ctx context.Context, index int) error) *workload {
	burst := newWorkload(ctx, count, operation)
	burst.burstCount = count
	return burst
}

// startOperation releases one unit of pending when the operation ends.
func (w *workload) startOperation(pending *semaphore.Weighted, results *tally) {
	startedAt := time.Now()
	w.start(w.nextIndex, func(err error) {
		results.recordResult(time.Since(startedAt), err)
		pending.Release(1)
	})
	w.nextIndex++
}

// limitPending calls generate with a semaphore of limit units, and then waits until all are free.
func limitPending(limit int, generate func(pending *semaphore.Weighted)) {
	pending := semaphore.NewWeighted(int64(limit))
	generate(pending)
	_ = pending.Acquire(context.Background(), int64(limit)) // It fails only with its context.
}

func (w *workload) runBurst(results *tally) {
	limitPending(w.burstCount, func(pending *semaphore.Weighted) {
		for w.nextIndex < w.burstCount && pending.TryAcquire(1) {
			w.startOperation(pending, results)
		}
	})
}

// measureCapacity returns the successful operations a second of a closed loop.
func (w *workload) measureCapacity(ctx context.Context, results *tally) float64 {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, capacityDuration)
	defer cancel()
	limitPending(min(capacityConcurrency, w.maxPendingCount), func(pending *semaphore.Weighted) {
		for pending.Acquire(ctx, 1) == nil {
			w.startOperation(pending, results)
		}
	})
	return float64(results.SuccessCount) / time.Since(startedAt).Seconds()
}

// offerRate runs an open loop for duration, and then waits for the backlog.
func (w *workload) offerRate(ctx context.Context, perSecond float64, duration time.Duration, results *tally) {
	limitPending(w.maxPendingCount, func(pending *semaphore.Weighted) {
		for startedAt, dueCount := time.Now(), 0.0; time.Since(startedAt) < duration && sleep(ctx, offerInterval); {
			for endCount := time.Since(startedAt).Seconds() * perSecond; dueCount < endCount; dueCount++ {
				if pending.TryAcquire(1) {
					w.startOperation(pending, results)
				}
			}
		}
	})
}

// forEachIndex calls prepare concurrently with each index below count.
func forEachIndex(count int, prepare func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(setupConcurrency)
	for index := range count {
		group.Go(func() error { return prepare(index) })
	}
	return group.Wait()
}

func (r *run) getDocumentID(index int) string { return "stored-" + strconv.Itoa(index%r.DocumentCount) }

func getCreatedID(index int) string { return "created-" + strconv.Itoa(index) }
