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

// The version of a site's entry ranks the source of its value. A configured value adds 1, so that it wins
// over the default, which could hide that the site shares a failure domain.
//
// Disk format 2 has no entries, although replicas were placed by failure domain. Its values therefore
// outrank that of a new node, in any order of starts.
const (
	versionUnknownDomain = 0
	// versionNewSite is a site that has no entry yet, as far as the registering node knows.
	versionNewSite = 1
	// versionUpgradedTable is the routing table on a disk of format 2, which may be stale.
	versionUpgradedTable = 3
	// versionUpgradedNode is the own value of a node with a disk of format 2.
	versionUpgradedNode = 5
	// versionInitialSite is written at the cluster's creation. A disk from that time has the proposal without
	// these entries, so a node that starts on a copy of it registers its site as new, and must not win.
	versionInitialSite = 7
)

// RegisterInitialSite makes a site a member of the cluster that is being created, and permanently fixes its
// failure domain unless failureDomain is empty.
func (m *Membership) RegisterInitialSite(name, failureDomain string) {
	m.domains.registerSite(name, failureDomain, versionInitialSite)
}

// RegisterUpgradedSite registers the failure domain that a disk of format 2 has for a site.
func (m *Membership) RegisterUpgradedSite(name, failureDomain string, isOwnValue bool) {
	if isOwnValue {
		m.domains.registerSite(name, failureDomain, versionUpgradedNode)
	} else {
		m.domains.registerSite(name, failureDomain, versionUpgradedTable)
	}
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

func (d failureDomains) registerSite(name, failureDomain string, version uint64) {
	if failureDomain == "" {
		version = versionUnknownDomain
	} else if failureDomain != name {
		version++
	}
	d.state.MergeEntries(&wire.ClusterEntry{Key: domainKeyPrefix + name, Version: version, Value: []byte(failureDomain)})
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
