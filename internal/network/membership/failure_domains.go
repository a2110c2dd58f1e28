package membership

import (
	"errors"
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/clusterstate"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// domainKeyPrefix and a site's name are the key of that site's failure domain.
	domainKeyPrefix = "domain/"
	// conflictKey has the last disagreement within a site before the cluster's creation. Its version is the time in Unix seconds.
	conflictKey = "domain-conflict"
	// conflictLifetime exceeds the interval at which a refused node that still runs dials again.
	conflictLifetime = 5 * time.Second
)

// A site is registered once. These versions only decide between nodes that do so at the same time, where
// a configured value must win: the default could hide that the site shares a failure domain.
const (
	versionUnknownDomain = iota
	versionDefaultDomain
	versionConfiguredDomain
)

// RegisterSite makes a site a member of the cluster, and permanently fixes its failure domain unless
// failureDomain is empty.
func (m *Membership) RegisterSite(name, failureDomain string) {
	entry := &wire.ClusterEntry{Key: domainKeyPrefix + name, Version: versionConfiguredDomain, Value: []byte(failureDomain)}
	switch failureDomain {
	case "":
		entry.Version = versionUnknownDomain
	case name:
		entry.Version = versionDefaultDomain
	}
	m.state.MergeEntries(entry)
}

// CheckFailureDomains returns an error while running nodes of one site disagree. Creating the cluster then
// would fix the value of whichever node happened to connect first.
func (m *Membership) CheckFailureDomains() error {
	entry := m.state.GetEntry(conflictKey)
	if entry == nil || m.env.Clock.WallTime().Sub(time.Unix(int64(entry.Version), 0)).Abs() > conflictLifetime {
		return nil
	}
	return errors.New(string(entry.Value))
}

// failureDomains checks that all nodes of a site have one failure domain.
type failureDomains struct {
	env     *host.Environment
	links   *link.Manager
	overlay *overlay.Overlay
	state   *clusterstate.Table
}

// getEntry returns the entry that fixes the failure domain of a site, or nil.
func (d failureDomains) getEntry(siteName string) *wire.ClusterEntry {
	if entry := d.state.GetEntry(domainKeyPrefix + siteName); entry.GetVersion() != versionUnknownDomain {
		return entry
	}
	return nil
}

// checkRegistered refuses a node whose failure domain, if given, differs from that of its site.
func (d failureDomains) checkRegistered(node *wire.Node) error {
	switch entry := d.getEntry(node.Site); {
	case entry == nil || node.FailureDomain == "" || node.FailureDomain == string(entry.Value):
		return nil
	case d.links.HasStarted(node.Name):
		return &link.ExclusionError{Entry: entry, Reason: fmt.Sprintf(
			"node %q changed its failure_domain from %q to %q; restore the old value, or add the site under a new name",
			node.Name, entry.Value, node.FailureDomain)}
	default:
		return &link.ExclusionError{Entry: entry, Reason: fmt.Sprintf(
			"node %q has failure_domain %q, but every node of the same site %q has failure_domain %q",
			node.Name, node.FailureDomain, node.Site, entry.Value)}
	}
}

// checkRunning applies before the cluster exists, when a failure domain can still be corrected. It refuses a
// node that differs from a running node of its site, and records the conflict for CheckFailureDomains.
func (d failureDomains) checkRunning(node *wire.Node) error {
	site := d.overlay.PeekSite(node.Site)
	if site == nil || node.FailureDomain == "" || node.FailureDomain == site.FailureDomain() {
		return nil
	}
	for _, other := range site.Nodes() {
		if peer := d.links.GetPeer(other.Node); other.Node.Name != node.Name && !peer.IsSuspected() {
			d.env.Clock.AfterFunc(0, peer.Probe)
			err := fmt.Errorf("node %q has failure_domain %q, but node %q of the same site %q has failure_domain %q",
				node.Name, node.FailureDomain, other.Node.Name, node.Site, site.FailureDomain())
			d.state.MergeEntries(&wire.ClusterEntry{Key: conflictKey, Version: uint64(d.env.Clock.WallTime().Unix()), Value: []byte(err.Error())})
			return err
		}
	}
	return nil
}
