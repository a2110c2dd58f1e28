package cache

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

// foreignLifetime is how long content stays after the last read of a document whose residency this node lacks. That only
// lets a client fetch its next page, or retry a read whose transfer has taken longer than its timeout.
const foreignLifetime = 2 * time.Second

func (d *document) recordResidency(confirmed *wire.Page) {
	d.isEligible = d.cache.env.SatisfiesResidency(confirmed.GetResidency())
}

func (d *document) mayBeForeign() bool { return !d.isEligible && d.cache.sources.HasForeignDocument() }

func (d *document) scheduleDiscard() {
	if d.discardTimer == nil {
		d.discardTimer = d.cache.env.Clock.NewTimer(func() {
			if d.userCount == 0 && len(d.segments) > 0 && d.mayBeForeign() {
				d.removeSegments(func(*segment) bool { return true })
			}
		})
	}
	d.discardTimer.Reset(foreignLifetime)
}
