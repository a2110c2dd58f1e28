package replication

import (
	"time"

	"github.com/bivane/fabric/internal/host"
)

// usage records how a replica is used, which decides when it is unloaded.
type usage struct {
	clock      *host.Clock
	pinCount   int
	lastUsedAt time.Duration
	// busyUntil keeps the work for a request, which may take many turns after its arrival, from losing its replica to a lack of memory.
	busyUntil time.Duration
	hasServed bool
	// isBackground follows the last demand for the replica: a sweep's, a request's, or a message from a leader or a candidate.
	isBackground bool
}

// Pin keeps the replica loaded until Unpin. A pinned group counts as open.
func (u *usage) Pin() { u.pinCount++ }

// IsPinned reports whether a Pin has not been undone.
func (u *usage) IsPinned() bool { return u.pinCount > 0 }

// Unpin undoes one Pin.
func (u *usage) Unpin() {
	u.pinCount--
	u.markUsed()
}

// MarkServed notes that the replica has served a request, which delays its unloading.
func (u *usage) MarkServed() {
	u.hasServed, u.isBackground = true, false
	u.markUsed()
}

// MarkBusy keeps the replica loaded for duration, even if memory is short. It does not make the group open.
func (u *usage) MarkBusy(duration time.Duration) {
	u.busyUntil = max(u.busyUntil, u.clock.Now()+duration)
}

// IsBackground reports whether only a repair or a return uses the group. Its messages then yield to those that clients wait for.
func (u *usage) IsBackground() bool { return u.isBackground }

// IsOpen reports whether clients use the group.
func (u *usage) IsOpen() bool { return u.pinCount > 0 || u.hasServed }

func (u *usage) markUsed() { u.lastUsedAt = u.clock.Now() }
