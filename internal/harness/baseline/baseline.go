// Package baseline holds the placement policies that benchmarks compare the product's placement with.
package baseline

import "github.com/bivane/fabric/internal/placement"

// FindPolicy returns the baseline with name, or nil for "follow", which is the product's own placement.
func FindPolicy(name, centralSite string) placement.Policy {
	return map[string]placement.Policy{"static": Static{}, "central": Central{centralSite}}[name]
}

// Static leaves each document where it was created, or where a failover or an operator has put it.
type Static struct{}

// ChooseSite implements placement.Policy.
func (Static) ChooseSite(string) (site, reason string) { return "", "" }

// Central keeps every document at one site.
type Central struct{ Site string }

// ChooseSite implements placement.Policy.
func (c Central) ChooseSite(string) (site, reason string) {
	return c.Site, "the central site owns every document"
}
