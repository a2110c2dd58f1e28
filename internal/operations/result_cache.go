package operations

import (
	"time"

	"github.com/bivane/fabric/internal/host"
)

// maxRefreshWait is how long a caller waits for a new result when an older one exists.
const maxRefreshWait = time.Second

// resultCache holds the last result of a slow computation for callers that poll.
type resultCache[T any] struct {
	clock *host.Clock
	last  *T
	// expiresAt is also in the future while a computation runs to replace last.
	expiresAt    time.Duration
	isRefreshing bool
}

func (c *resultCache[T]) storeResult(result T, lifetime time.Duration) {
	c.last, c.expiresAt, c.isRefreshing = &result, c.clock.Now()+lifetime, false
}

// expireResult makes the next getResult start a computation, unless one is running.
func (c *resultCache[T]) expireResult() {
	if !c.isRefreshing {
		c.expiresAt = 0
	}
}

// getResult runs refresh, which calls storeResult, unless the last result is recent. It may call done
// before it returns.
func (c *resultCache[T]) getResult(refresh func(func(T)), done func(T)) {
	switch now := c.clock.Now(); {
	case c.last == nil:
		refresh(done)
	case now < c.expiresAt:
		done(*c.last)
	default:
		c.expiresAt, c.isRefreshing = now+nodeQueryTimeout, true
		timer := c.clock.AfterFunc(maxRefreshWait, func() { done(*c.last) })
		refresh(func(T) {
			if timer.IsPending() {
				timer.Reset(0)
			}
		})
	}
}
