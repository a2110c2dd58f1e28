package capacity

import (
	"io"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// sliceDuration is the CPU time that a Worker is granted at once.
	sliceDuration = 250 * time.Microsecond
	// writeChunkBytes can be encrypted and written within a slice.
	writeChunkBytes = 128 << 10
)

// Worker divides the long work of one goroutine into slices, which the event loop schedules in a class.
// A nil Worker never waits.
type Worker struct {
	gate     *Gate
	class    admission.Class
	sliceEnd time.Time
}

// NewWorker returns a Worker that has no slice yet.
func (g *Gate) NewWorker(class admission.Class) *Worker { return &Worker{gate: g, class: class} }

// Yield precedes each step of the work, and waits for a slice unless the last one still lasts. While the
// event loop hangs, the work continues slowly, so that clients can be told of that.
func (w *Worker) Yield() {
	if w == nil || time.Until(w.sliceEnd) > 0 {
		return
	}
	w.gate.waitForStart(math.MaxInt64, func(start func()) { w.gate.GrantCPU(w.class, sliceDuration, start) })
	w.sliceEnd = time.Now().Add(sliceDuration)
}

// waitForStart returns true when the event loop calls the start that it got from post, or false if it hangs,
// has stopped or exceeds timeout.
func (g *Gate) waitForStart(timeout time.Duration, post func(start func())) bool {
	started, postedAt := make(chan struct{}), time.Now()
	post(func() { close(started) })
	for !g.IsClosed() {
		select {
		case <-started:
			return true
		case <-time.After(hangDuration):
			if g.IsHung() || time.Since(postedAt) >= timeout {
				return false
			}
		}
	}
	return false
}

// WrapWriter returns a writer that calls Yield before each chunk that it writes to destination.
func (w *Worker) WrapWriter(destination io.Writer) io.Writer { return slicedWriter{destination, w} }

type slicedWriter struct {
	destination io.Writer
	worker      *Worker
}

func (w slicedWriter) Write(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		w.worker.Yield()
		count, err := w.destination.Write(chunk)
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}
