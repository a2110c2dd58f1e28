package cache

import "time"

// A read that times out leaves its transfer running, for the retry to join. But a retry is a new linearizable read,
// and needs the newest snapshot. If snapshots are more frequent than a transfer is long, no retry could succeed.

// retryPeriod is how long after a refusal a read of the document may be its retry.
const retryPeriod = 2 * time.Minute

// refusal is a read's timeout during a transfer of version.
type refusal struct {
	version   version
	refusedAt time.Duration
}

// ExtendRead returns how much longer a read of key may wait, whose timeout has just ended. That is 0, and counts as a
// refusal, unless a new snapshot has made the last refusal futile. The read then has timeout from each chunk,
// which includes those that a queued transfer waits behind.
func (c *Cache) ExtendRead(key string, timeout time.Duration) time.Duration {
	d, now := c.documents[key], c.env.Clock.Now()
	if d == nil {
		return 0
	}
	progressAt := d.receivedAt
	for _, t := range d.transfers {
		progressAt = max(progressAt, t.getProgressTime())
	}
	if progressAt == 0 || now-progressAt >= timeout {
		return 0
	}
	if d.refusal == nil || d.refusal.version == d.version || now-d.refusal.refusedAt > retryPeriod {
		d.refusal = &refusal{d.version, now}
		return 0
	}
	d.refusal.refusedAt = now
	return progressAt + timeout - now
}
