// Package logging writes a node's log without ever making the node wait for its reader.
package logging

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLines = 4096
	maxQueuedBytes = 1 << 20
	flushTimeout   = time.Second
)

// Logger is a slog.Logger whose lines wait in a bounded queue for their output. It drops a line if the
// queue is full or the write fails, and reports their number once the output works again.
type Logger struct {
	*slog.Logger
	queue *queue
}

// New returns a logger with the handler that newHandler builds. Its goroutine lasts until the process ends.
func New(output io.Writer, newHandler func(io.Writer) slog.Handler) *Logger {
	q := &queue{items: make(chan item, maxQueuedLines)}
	l := &Logger{slog.New(newHandler(q)), q}
	go l.writeLines(output)
	return l
}

// CountDroppedLines returns the number of lines that were not written.
func (l *Logger) CountDroppedLines() uint64 { return l.queue.droppedCount.Load() }

// Flush waits until the queued lines are written, or for flushTimeout.
func (l *Logger) Flush() {
	flushed, timeout := make(chan struct{}), time.After(flushTimeout)
	select {
	case l.queue.items <- item{flushed: flushed}:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}

func (l *Logger) writeLines(output io.Writer) {
	var reportedCount uint64
	isWorking := true
	for next := range l.queue.items {
		if next.flushed != nil {
			close(next.flushed)
		} else {
			isWorking = l.queue.writeLine(output, next.line)
		}
		if count := l.CountDroppedLines(); isWorking && count > reportedCount && len(l.queue.items) == 0 {
			l.Warn("dropped log lines, because their reader was slow or gone", "line_count", count-reportedCount)
			reportedCount = count
		}
	}
}

// item is a line, or a request to close flushed.
type item struct {
	line    []byte
	flushed chan struct{}
}

type queue struct {
	items        chan item
	byteCount    atomic.Int64
	droppedCount atomic.Uint64
}

// Write receives one line from a slog.Handler, which serializes its calls.
func (q *queue) Write(line []byte) (int, error) {
	if q.byteCount.Load() < maxQueuedBytes {
		select {
		case q.items <- item{line: bytes.Clone(line)}:
			q.byteCount.Add(int64(len(line)))
			return len(line), nil
		default:
		}
	}
	q.droppedCount.Add(1)
	return len(line), nil
}

// writeLine reports whether output has accepted a line that has left the queue.
func (q *queue) writeLine(output io.Writer, line []byte) bool {
	_, err := output.Write(line)
	q.byteCount.Add(-int64(len(line)))
	if err != nil {
		q.droppedCount.Add(1)
	}
	return err == nil
}
