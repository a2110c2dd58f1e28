package client

import (
	"sync/atomic"
	"time"
)

// stallTimeout replaces pongTimeout during a transfer, which fills the queues of a slow link and would
// start again on another connection.
const stallTimeout = 5 * time.Second

// minTransferBytes takes pingDelay at 1.3 Mbit/s.
const minTransferBytes = 16 << 10

// transfer tracks the large messages of a connection. The reader changes it without Client.mutex.
type transfer struct {
	// activeCount counts the large frame that is being received, and the uploads beside the connection.
	activeCount atomic.Int32
	// progressExpiresAt covers the gaps between the messages of a slow transfer, and the wait for its answer.
	progressExpiresAt atomic.Int64
	// appendExpiresAt covers a large Append until the node reports progress or a result.
	appendExpiresAt atomic.Int64
}

func (t *transfer) beginDownload() (startedAt time.Duration) {
	t.activeCount.Add(1)
	return readClock()
}

// endDownload records no progress for a quick frame, so that a busy client still fails over quickly.
func (t *transfer) endDownload(startedAt time.Duration) {
	if readClock()-startedAt > pingDelay {
		t.recordProgress()
	}
	t.activeCount.Add(-1)
}

func (t *transfer) recordProgress() { t.progressExpiresAt.Store(int64(readClock() + stallTimeout)) }

func (t *transfer) recordAppend(sizeBytes int) {
	if sizeBytes > minTransferBytes {
		t.appendExpiresAt.Store(int64(readClock() + stallTimeout))
	}
}

func (t *transfer) recordAppendResult() { t.appendExpiresAt.Store(0) }

// forgetProgress follows a refusal, after which the same bytes must be sent again.
func (t *transfer) forgetProgress() { t.progressExpiresAt.Store(0) }

func (t *transfer) isTransferring() bool {
	return t.activeCount.Load() > 0 || readClock() < time.Duration(max(t.progressExpiresAt.Load(), t.appendExpiresAt.Load()))
}

// IsTransferring reports whether a large edit, page or snapshot is on its way to or from a node that
// works. An application can use it to extend a timeout for as long as a slow link makes progress.
func (c *Client) IsTransferring() bool {
	c.mutex.Lock()
	defer c.unlock()
	return c.isTransferring()
}

func (c *Client) isTransferring() bool {
	conn := c.connection
	return conn != nil && conn.isTransferring() && (!conn.silent || conn.hasReceivedSincePing())
}
