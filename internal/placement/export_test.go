package placement

import "github.com/bivane/fabric/internal/format/wire"

// StaleReviewSteps are the steps of a review that take a site which an earlier step has found eligible.
var StaleReviewSteps = map[string]func(t *tracker, entrySite, targetSite string){
	"survey": func(t *tracker, entrySite, targetSite string) {
		ring := t.placer.overlay
		t.startSurvey([]weightedSite{{Site: ring.PeekSite(entrySite)}}, []candidate{{site: ring.PeekSite(targetSite)}})
	},
	"return": func(t *tracker, _, targetSite string) {
		t.previousSite = targetSite
		t.canReturnTo(t.placer.overlay.PeekSite(targetSite))
	},
	"move": func(t *tracker, _, targetSite string) {
		t.startMove(t.placer.overlay.PeekSite(targetSite), wire.MoveReason_MOVE_REASON_SAVING, 0)
	},
}

// FindTracker returns the tracker of the document with key, or nil.
func (p *Placer) FindTracker(key string) *tracker { //nolint:revive // Only StaleReviewSteps take the result.
	for replica, t := range p.trackers {
		if replica.Key() == key {
			return t
		}
	}
	return nil
}
