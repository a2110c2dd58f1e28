package logging

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// faultyOutput blocks while its mutex is held, and fails while err is set.
type faultyOutput struct {
	sync.Mutex
	text bytes.Buffer
	err  error
}

func (o *faultyOutput) Write(line []byte) (int, error) {
	o.Lock()
	defer o.Unlock()
	if o.err != nil {
		return 0, o.err
	}
	return o.text.Write(line)
}

func (o *faultyOutput) waitForText(t *testing.T, expected string) (text string) {
	require.Eventually(t, func() bool {
		o.Lock()
		defer o.Unlock()
		text = o.text.String()
		return strings.Contains(text, expected)
	}, time.Minute, time.Millisecond)
	return text
}

func newTextLogger(output io.Writer) *Logger {
	return New(output, func(queue io.Writer) slog.Handler { return slog.NewTextHandler(queue, nil) })
}

func TestBlockedOutputBlocksNoCallerAndTheQueueIsBounded(t *testing.T) {
	const lineCount = 2 * maxQueuedLines
	for _, padding := range []string{"", strings.Repeat("x", 2000)} {
		output := &faultyOutput{}
		output.Lock()
		logger := newTextLogger(output)
		for index := range lineCount {
			logger.Info("event", "index", index, "padding", padding)
		}
		logger.Flush()
		droppedCount := int(logger.CountDroppedLines())
		require.GreaterOrEqual(t, droppedCount, lineCount-maxQueuedLines-1)

		output.Unlock()
		text := output.waitForText(t, fmt.Sprintf("line_count=%d\n", droppedCount))
		require.Less(t, len(text), maxQueuedBytes+10_000)
		for index, line := range strings.Split(text, "\n")[:lineCount-droppedCount] {
			require.Contains(t, line, "msg=event", "line %d", index)
		}
	}
}

func TestLoggingContinuesAfterFailedWrites(t *testing.T) {
	output := &faultyOutput{err: syscall.ENOSPC}
	logger := newTextLogger(output)
	logger.Info("first")
	logger.Info("second")
	require.Eventually(t, func() bool { return logger.CountDroppedLines() == 2 }, time.Minute, time.Millisecond)
	output.Lock()
	output.err = nil
	output.Unlock()
	logger.Info("third")
	require.Contains(t, output.waitForText(t, "line_count=2\n"), "third")
}
