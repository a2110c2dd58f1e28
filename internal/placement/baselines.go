package placement

import "github.com/bivane/fabric/internal/format/wire"

// centroidEditCount is the number of accesses after which Koala reconsiders an object's site.
const centroidEditCount = 100

// returnToCentralSite undoes a failover in ModeCentral.
func (t *tracker) returnToCentralSite() {
	ring := t.placer.overlay
	if central := ring.FindSite(t.placer.config.CentralSite); central != nil && central != ring.LocalSite() && central.CanHost() {
		t.runPlan(t.buildPlan(central, wire.MoveReason_MOVE_REASON_UNSPECIFIED), 0)
	}
}

// moveToCentroid implements ScoreCentroid. A centroid minimises the sum of squared distances.
func (t *tracker) moveToCentroid() {
	if t.editCount < centroidEditCount {
		return
	}
	p := t.placer
	var entries []weightedSite
	for _, e := range t.entries {
		if site := p.overlay.FindSite(e.site); site != nil && e.newEditCount > 0 {
			entries = append(entries, weightedSite{site, float64(e.newEditCount)})
		}
		e.newEditCount = 0
	}
	t.editCount = 0
	if len(entries) == 0 {
		return
	}
	if candidates := p.rankCandidates(entries, ""); len(candidates) > 0 &&
		candidates[0].cost < p.scoreSite(entries, p.overlay.LocalSite()) {
		t.runPlan(t.buildPlan(candidates[0].site, wire.MoveReason_MOVE_REASON_SAVING), 0)
	}
}
