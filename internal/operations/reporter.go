package operations

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
)

// GetReportedStatus passes a recent status to done if this node exports the metrics of the whole cluster,
// and otherwise nil. Only a scrape calls it, so a cluster that nobody monitors sends nothing for it.
func (m *Manager) GetReportedStatus(done func(*wire.ClusterStatus)) {
	if !m.isReporter() {
		m.report.storeResult(nil, 0)
		done(nil)
		return
	}
	m.report.getResult(func(finish func(*wire.ClusterStatus)) {
		m.CollectStatus(false, func(status *wire.ClusterStatus) {
			m.report.storeResult(status, time.Duration(len(status.Sites))*auditLifetimePerSite)
			finish(status)
		})
	}, done)
}

// isReporter reports whether this is the first live node of the first live site of the ring. The choice
// needs no quorum, because the report matters most when quorums are lost, and no traffic, because a node
// always watches its own site and its ring neighbours.
func (m *Manager) isReporter() bool {
	sites, local := m.Overlay.KnownSites(), m.Overlay.LocalSite()
	return m.Membership.ClusterID() != 0 && !m.Membership.IsLost(m.Env.Self) && m.Overlay.IsJoined() &&
		sites[slices.IndexFunc(sites, (*overlay.Site).IsLive)] == local && m.Overlay.RangePeer(local, 0).IsSelf()
}
