// Package residency knows which sites have a label, and which labels documents use.
//
// A document with a residency has its replicas only on nodes with that label (I12). Those nodes enforce that themselves, so the
// registry and the overlay's descriptors only find them. The overlay alone would not do, because no node knows all sites.
package residency

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic" //nolint:depguard // The gateway reads one flag for each socket, without a turn of the event loop.

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
)

// These entries of the cluster state never change, so all nodes of a site write the same one.
const (
	// siteKeyPrefix and "LABEL/SITE/FAILURE_DOMAIN" are the key of the failure domain of a site at which a node has had the label.
	// A node with a wrong failure domain thus adds an entry, and replaces none.
	siteKeyPrefix = "label/"
	// usedKeyPrefix and a label are the key of an empty entry, which precedes the first document with that residency.
	usedKeyPrefix = "residency/"
)

// Registry is one node's view of the labels.
type Registry struct {
	env        *host.Environment
	membership *membership.Membership
	// sitesByLabel has a wire.Node without a name for each entry, in the order of the sites.
	sitesByLabel                        map[string][]*wire.Node
	hasForeignDocument, hasForeignLabel atomic.Bool
}

// NewRegistry publishes the labels of this node.
func NewRegistry(env *host.Environment, links *link.Manager, members *membership.Membership) *Registry {
	r := &Registry{env: env, membership: members, sitesByLabel: map[string][]*wire.Node{}}
	r.addEntries(members.ListEntries(siteKeyPrefix))
	r.addEntries(members.ListEntries(usedKeyPrefix))
	links.SubscribeState(r.addEntries)
	for _, label := range env.Labels {
		key := siteKeyPrefix + label + "/" + env.Self.Site + "/" + env.Self.FailureDomain
		members.MergeEntries(&wire.ClusterEntry{Key: key, Value: []byte(env.Self.FailureDomain)})
	}
	return r
}

func (r *Registry) addEntries(entries []*wire.ClusterEntry) {
	for _, entry := range entries {
		if label, isUsed := strings.CutPrefix(entry.Key, usedKeyPrefix); isUsed && !r.env.SatisfiesResidency(label) {
			r.hasForeignDocument.Store(true)
		} else if suffix, isSite := strings.CutPrefix(entry.Key, siteKeyPrefix); isSite {
			label, suffix, _ := strings.Cut(suffix, "/")
			if !r.env.SatisfiesResidency(label) {
				r.hasForeignLabel.Store(true)
			}
			site := &wire.Node{Site: strings.TrimSuffix(suffix, "/"+string(entry.Value)), FailureDomain: string(entry.Value)}
			if index, isKnown := slices.BinarySearchFunc(r.sitesByLabel[label], site, compareSites); !isKnown {
				r.sitesByLabel[label] = slices.Insert(r.sitesByLabel[label], index, site)
			}
		}
	}
}

func compareSites(a, b *wire.Node) int {
	return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.FailureDomain, b.FailureDomain))
}

// ListSites returns the names of the sites that are not removed, and at which a node has or had label.
func (r *Registry) ListSites(label string) (names []string) {
	for _, site := range r.sitesByLabel[label] {
		if !r.membership.IsLost(site) {
			names = append(names, site.Site)
		}
	}
	return slices.Compact(names)
}

// CountDomains returns the number of failure domains of ListSites, or limit if that is lower. It may include a wrong one.
func (r *Registry) CountDomains(label string, limit int) int {
	var domains []string
	for _, site := range r.sitesByLabel[label] {
		if len(domains) < limit && !r.membership.IsLost(site) && !slices.Contains(domains, site.FailureDomain) {
			domains = append(domains, site.FailureDomain)
		}
	}
	return len(domains)
}

// RecordUse precedes the creation of a document with the residency label.
func (r *Registry) RecordUse(label string) {
	r.membership.MergeEntries(&wire.ClusterEntry{Key: usedKeyPrefix + label})
}

// IsUsed reports whether some document may have the residency label.
func (r *Registry) IsUsed(label string) bool {
	return r.membership.GetEntry(usedKeyPrefix+label) != nil
}

// HasForeignDocument reports whether some document may have a residency that this node lacks. It is safe for concurrent use.
func (r *Registry) HasForeignDocument() bool { return r.hasForeignDocument.Load() }

// HasForeignLabel is HasForeignDocument, but also true if some site has such a label. Nodes publish their labels when they
// start, whereas the entry of a label's first document may arrive after that document's clients.
func (r *Registry) HasForeignLabel() bool { return r.hasForeignLabel.Load() || r.HasForeignDocument() }
