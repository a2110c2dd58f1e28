package placement

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Policy places documents without regard to their editors.
type Policy interface {
	// ChooseSite returns the site that must own the document with key, and the reason that its location
	// then reports. If site is empty, the document stays where it is.
	ChooseSite(key string) (site, reason string)
}

func (p *Placer) followsEditors() bool { return p.config.Policy == nil }

// findRequiredSite returns the policy's choice for group, which is empty without a policy. A policy knows no labels.
func (p *Placer) findRequiredSite(group location.Group) (site, reason string) {
	if p.followsEditors() || group.Residency != "" {
		return "", ""
	}
	return p.config.Policy.ChooseSite(group.Key)
}

// returnToRequiredSite undoes a failover.
func (t *tracker) returnToRequiredSite() {
	name, _ := t.placer.findRequiredSite(t.replica.Group())
	ring := t.placer.overlay
	if site := ring.FindSite(name); site != nil && site != ring.LocalSite() {
		if owner := t.placer.findNewOwner(t.replica.Group(), site); owner != nil {
			t.runPlan(t.buildPlan(site, owner, wire.MoveReason_MOVE_REASON_UNSPECIFIED), 0)
		}
	}
}
