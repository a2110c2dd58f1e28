package repair

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
)

const sitePollInterval = 3 * time.Second

// siteMonitor polls the home sites that documents wait for. This node may share no group with them any
// more, so no link would report their return.
type siteMonitor struct {
	repairer *Repairer
	// sweep gets a pass when a site has become stable.
	sweep *catalog.Sweep
	timer *host.Timer
	sites []*monitoredSite
}

type monitoredSite struct {
	name string
	// position selects the node to poll.
	position uint64
	// The site is stable once every poll since unusableAt has succeeded for rebalanceDelay.
	unusableAt time.Duration
	isStable   bool
	// isNeeded is set if a document has asked for the site since the start of the last pass.
	isNeeded bool
}

// awaitHost returns the node of a stable site for group. Otherwise it returns nil, and a pass follows
// when there may be one.
func (m *siteMonitor) awaitHost(name string, group location.Group) *wire.Node {
	r := m.repairer
	if r.isSiteRemoved(name) {
		return nil
	}
	index := slices.IndexFunc(m.sites, func(other *monitoredSite) bool { return other.name == name })
	if index < 0 {
		index, m.sites = len(m.sites), append(m.sites, &monitoredSite{name: name, position: location.Position(group.Key), unusableAt: r.Env.Clock.Now()})
		m.timer.RunWithin(0)
	}
	if m.sites[index].isNeeded = true; !m.sites[index].isStable {
		return nil
	}
	if site := r.Overlay.PeekSite(name); site != nil {
		if peer := r.Placer.FindHost(group, site); peer != nil && !peer.IsRecovering() {
			return peer.Node()
		}
	}
	m.sweep.RequestPass(rebalanceDelay)
	return nil
}

func (m *siteMonitor) startPass() {
	for _, monitored := range m.sites {
		monitored.isNeeded = false
	}
}

// endPass stops polling the sites that the pass has not needed. A stable site that it has needed gets another pass.
func (m *siteMonitor) endPass() {
	m.sites = slices.DeleteFunc(m.sites, func(monitored *monitoredSite) bool { return !monitored.isNeeded })
	if slices.ContainsFunc(m.sites, func(monitored *monitoredSite) bool { return monitored.isStable }) {
		m.sweep.RequestPass(rebalanceDelay)
	}
}

func (m *siteMonitor) pollSites() {
	m.sites = slices.DeleteFunc(m.sites, func(monitored *monitoredSite) bool { return m.repairer.isSiteRemoved(monitored.name) })
	for _, monitored := range m.sites {
		m.timer.RunWithin(sitePollInterval)
		m.repairer.Overlay.PeekOrResolveSite(monitored.name, func(site *overlay.Site, err error) {
			now := m.repairer.Env.Clock.Now()
			if err != nil || !m.probeHost(site, monitored.position) {
				monitored.unusableAt, monitored.isStable = now, false
			} else if !monitored.isStable && now >= monitored.unusableAt+rebalanceDelay {
				monitored.isStable = true
				m.sweep.RequestPass(0)
			}
		})
	}
}

// probeHost reports whether the last probe has found a usable node, and sends the next.
func (m *siteMonitor) probeHost(site *overlay.Site, position uint64) bool {
	peer := m.repairer.Overlay.HostPeer(site, position, overlay.Constraints{})
	if peer == nil {
		return false
	}
	peer.Probe()
	return peer.IsConnected() && peer.IsAvailable() && !peer.IsRecovering()
}
