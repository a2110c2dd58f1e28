package pending

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// maxRunningAttempts is high because an attempt on an unavailable document only waits, for service.RequestTimeout.
	maxRunningAttempts = 256
	// minTakeInterval bounds the cost of schedule.takeDue, which visits every document.
	minTakeInterval = 20 * time.Millisecond
	// The documents that are being read take 1/inputShare of the memory budget up to maxInputBytes, and so do the entries.
	// A larger one runs alone. Decoding takes several times as much.
	inputShare    = 64
	maxInputBytes = 32 << 20
)

// Fabric gives a Releaser access to the documents. All fields are required and goroutine-safe.
type Fabric struct {
	Service service.Service
	// CanPark reports whether every node knows parked updates.
	CanPark func() bool
	// AppendToFull stores update for the author of entry, if the document fits its limit once it is compacted with update.
	AppendToFull func(ctx context.Context, entry *Entry, historyID uint64, update []byte) *protocol.Error
	// OnAppend follows the appends to a document, which may have deleted content.
	OnAppend func(documentID string)
}

// Releaser moves the active entries of a queue into their documents. A queue has at most one.
type Releaser struct {
	queue  *Queue
	fabric Fabric
	// No attempt holds both semaphores. Each has limitBytes.
	scanSlots, entrySlots *semaphore.Weighted
	limitBytes            int
}

// NewReleaser returns a Releaser that does nothing until Run or RunDue.
func NewReleaser(queue *Queue, fabric Fabric) *Releaser {
	limitBytes := max(1, min(queue.config.Gate.GetCapacityBytes()/inputShare, maxInputBytes))
	return &Releaser{queue, fabric, semaphore.NewWeighted(int64(limitBytes)), semaphore.NewWeighted(int64(limitBytes)), limitBytes}
}

// Run starts each attempt when it is due, and returns when ctx and all attempts have ended.
func (r *Releaser) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for ; ctx.Err() == nil; time.Sleep(minTakeInterval) {
		var timeout <-chan time.Time
		if nextAt := r.startDue(ctx, &workers); !nextAt.IsZero() {
			timeout = time.After(nextAt.Sub(r.queue.config.Now()))
		}
		select {
		case <-timeout:
		case <-r.queue.changes:
		case <-ctx.Done():
		}
	}
}

// RunDue runs the attempts that are due at Config.Now, and waits for them.
func (r *Releaser) RunDue(ctx context.Context) {
	var workers sync.WaitGroup
	r.startDue(ctx, &workers)
	workers.Wait()
}

func (r *Releaser) startDue(ctx context.Context, workers *sync.WaitGroup) (nextAt time.Time) {
	q := r.queue
	q.mutex.Lock()
	attempts, nextAt := q.schedule.takeDue(q.config.Now(), maxRunningAttempts)
	q.mutex.Unlock()
	for _, due := range attempts {
		workers.Go(func() {
			result := (&release{Releaser: r, attempt: due}).run(ctx)
			q.updateSchedule(func(now time.Time) { q.schedule.finishAttempt(due.documentID, result, now) })
		})
	}
	return nextAt
}

// reserveInput waits until sizeBytes may be decoded. The budget cannot refuse them, because then a node whose clients
// keep it full would never empty its queue.
func (r *Releaser) reserveInput(ctx context.Context, slots *semaphore.Weighted, sizeBytes int) (free func(), err error) {
	weight := int64(min(sizeBytes+capacity.OperationBytes, r.limitBytes))
	if err := slots.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	memory := r.queue.config.Gate.NewReservation(admission.Background)
	memory.Resize(sizeBytes)
	return func() {
		memory.Release()
		slots.Release(weight)
	}, nil
}
