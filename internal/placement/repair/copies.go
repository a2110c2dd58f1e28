package repair

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// firstCopyReviewDelay leaves the start of a boot to its recovery. It also follows a failed read.
	firstCopyReviewDelay = time.Minute
	copyReviewInterval   = 6 * time.Hour
	copyBatchSize        = 16
	copyBatchCost        = time.Millisecond
)

// copyReviewer discards the retained copies that no repair will use: all of them on a node that is draining
// or full, and otherwise those whose documents have moved away or were deleted without this node hearing of it,
// or have a label that the node has lost.
type copyReviewer struct {
	repairer *Repairer
	// timer is pending unless a pass is running.
	timer     *host.Timer
	lastKey   string
	hasFailed bool
}

func (c *copyReviewer) needsSpace() bool {
	return c.repairer.isDraining() || c.repairer.Overlay.LocalNode().Full
}

// checkSpace follows a change of the node's flags, and the retention of a copy.
func (c *copyReviewer) checkSpace() {
	if c.needsSpace() && c.timer.IsPending() {
		c.timer.RunWithin(reviewInterval)
	}
}

func (c *copyReviewer) reviewBatch() {
	r := c.repairer
	var keys []string
	r.Engine.ScanCopies(c.lastKey, func(key string, _ *wire.RetainedCopy) bool {
		keys, c.lastKey = append(keys, key), key
		return len(keys) < copyBatchSize
	})
	if len(keys) == 0 {
		c.endPass()
		return
	}
	host.RunForEach(keys, c.reviewCopy, func() { r.Env.Admission.Defer(admission.Background, copyBatchCost, c.reviewBatch) })
}

func (c *copyReviewer) endPass() {
	c.timer.Reset(copyReviewInterval)
	// The node may have filled after the pass had begun.
	if c.hasFailed || c.needsSpace() && c.lastKey != "" {
		c.timer.Reset(firstCopyReviewDelay)
	}
	c.lastKey, c.hasFailed = "", false
}

func (c *copyReviewer) reviewCopy(key string, done func()) {
	r := c.repairer
	if c.needsSpace() {
		r.Engine.DiscardCopy(key)
		done()
		return
	}
	r.Directory.ReadHomeShard(key, func(registered *wire.Record, failure *wire.Error) {
		defer done()
		// The home shard may lag behind the record that has removed the replica.
		configuration, removal := registered.GetConfiguration(), r.Engine.Catalog().FindRecord(key).GetConfiguration()
		switch {
		case failure != nil:
			c.hasFailed = true
		case configuration.GetDeleted():
			r.Engine.HandleRemoval(key, registered)
		case !location.IsCopyHolder(configuration, r.Env.Self.Name) && configuration.GetIndex() >= removal.GetIndex(),
			configuration.GetGeneration() > removal.GetGeneration(), !r.Env.SatisfiesResidency(configuration.GetResidency()):
			r.Engine.DiscardCopy(key)
		}
	})
}
