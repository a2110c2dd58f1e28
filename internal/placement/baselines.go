package placement

import "github.com/bivane/fabric/internal/format/wire"

// returnToCentralSite undoes a failover in ModeCentral.
func (t *tracker) returnToCentralSite() {
	ring := t.placer.overlay
	if central := ring.FindSite(t.placer.config.CentralSite); central != nil && central != ring.LocalSite() && central.CanHost() {
		t.runPlan(t.buildPlan(central, wire.MoveReason_MOVE_REASON_UNSPECIFIED), 0)
	}
}
