package check

import (
	"slices"
	"strings"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// checkMoves explains each location by the requests. Only its reason tells an operator's move from the fabric's own.
// A failover to the target of an abandoned move gives the same reason, so a refused move counts until another has taken effect.
func (d *document) checkMoves() {
	var moved []*history.Event
	for _, location := range d.selectSuccesses(history.Locate, history.Move) {
		d.checkFenceCount(location)
		if !strings.Contains(location.Reason, "operator") {
			continue
		}
		var elsewhereAt time.Duration
		for _, earlier := range moved {
			if earlier.End < location.Start && earlier.Owner != location.Owner {
				elsewhereAt = max(elsewhereAt, earlier.Start)
			}
		}
		d.expectTrue(slices.ContainsFunc(d.events, func(move *history.Event) bool {
			return move.Kind == history.Move && move.TargetSite == location.Owner && move.Start < location.End &&
				!move.HasOtherHistory && (!move.IsDefinite() || move.End > elsewhereAt)
		}), "I11 move_is_final", location, "each move to %s was answered before another had taken effect at %v", location.Owner, elsewhereAt)
		moved = append(moved, location)
	}
}

// checkFenceCount requires a cause for a raised fence. A gateway raises it when it repeats a move, a snapshot or its own compaction.
func (d *document) checkFenceCount(location *history.Event) {
	mayRaise := func(e *history.Event) bool {
		return (e.Kind == history.Move || e.Kind == history.Snapshot) && !e.HasOtherHistory && e.Start < location.End
	}
	d.expectTrue(location.FenceCount == 0 || history.IsYjsDocument(d.id) || slices.ContainsFunc(d.events, mayRaise),
		"API fence_count", location, "no move or snapshot with the document's history was sent")
}
