package room

import (
	"maps"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

// maxPresenceHold covers a commit among nearby sites.
const maxPresenceHold = 30 * time.Millisecond

// heldPresence is presence that waits for the edit of its author.
//
// A keystroke is an update followed by a cursor, which refers to the new character but would arrive before it,
// because it needs no commit. Sent together, the two cost each member one write and one wake-up.
type heldPresence struct {
	changes map[string]*wire.Presence
	timer   *time.Timer
}

// alignPresence returns the presence that is due with batch. It requires room.mutex.
func (r *room) alignPresence(batch *events) (due map[string]*wire.Presence) {
	held := &r.held
	wasHolding := held.changes != nil
	if due = batch.presence; wasHolding {
		maps.Copy(held.changes, batch.presence)
		due, held.changes = held.changes, nil
	}
	switch {
	case len(due) == 0:
	case len(batch.pages) > 0 || batch.isHoldOver || !wasHolding && r.appendingCount.Load() == 0:
		if wasHolding {
			held.timer.Stop()
			held.timer = nil
		}
		return due
	case wasHolding:
	default:
		// Resetting a timer that has just been stopped makes the runtime scan the timers of all connections.
		held.timer = time.AfterFunc(maxPresenceHold, func() {
			r.inbox.updateEvents(func(pending *events) { pending.isHoldOver = true })
		})
	}
	if len(due) > 0 {
		held.changes = due
	}
	return nil
}
