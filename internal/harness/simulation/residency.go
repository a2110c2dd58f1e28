package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

const (
	// Two seeds in residencySeedInterval have a label, unless they start before the finalization.
	residencySeedInterval = 7
	residencyLabel        = "inside"
)

// drawLabels gives the label to the sites of enough failure domains for a document, and to some others.
func (config *clusterConfig) drawLabels() {
	seed := config.world.Seed
	if seed%residencySeedInterval >= 2 || config.fabric.StartsUnfinalized {
		return
	}
	random, sites := rand.New(rand.NewPCG(seed, 1)), config.sites.Sites
	var domains []string
	for _, index := range random.Perm(len(sites)) {
		if len(domains) < config.fabric.ReplicaCount || random.IntN(4) == 0 {
			config.labelledSites = append(config.labelledSites, sites[index].Name)
			if !slices.Contains(domains, sites[index].FailureDomain) {
				domains = append(domains, sites[index].FailureDomain)
			}
		}
	}
}

// listLabels leaves out the second node of a site, so that sites are mixed.
func (c *cluster) listLabels(name string, site geography.Site) []string {
	if slices.Contains(c.config.labelledSites, site.Name) && name != site.Name+"2" {
		return []string{residencyLabel}
	}
	return nil
}

func hasLabel(node *world.Node) bool { return len(node.Labels) > 0 }

// mayLackLabelledDomains does not count the replacements of removed sites, because a node may not know of them yet.
func (c *cluster) mayLackLabelledDomains() bool {
	original := slices.DeleteFunc(c.listRemainingNodes(nil), func(node *world.Node) bool {
		return !hasLabel(node) || strings.HasPrefix(node.Self.Site, replacementSitePrefix)
	})
	return c.countFailureDomains(original) < c.config.fabric.ReplicaCount
}

// chooseResidency labels two documents in three.
func (c *cluster) chooseResidency() *wire.Residency {
	if len(c.config.labelledSites) == 0 || len(c.documents)%3 == 1 {
		return nil
	}
	c.counters["residency.document"]++
	return &wire.Residency{Label: residencyLabel, IsRequired: true}
}

// lacksLabelledDomain reports whether too few failure domains have the label without leaving, and one more would with it.
func (c *cluster) lacksLabelledDomain(remaining []*world.Node, leaving *world.Node) bool {
	labelled := slices.DeleteFunc(slices.Clone(remaining), func(node *world.Node) bool { return !hasLabel(node) })
	count := c.countFailureDomains(labelled)
	return hasLabel(leaving) && count < c.config.fabric.ReplicaCount && count < c.countFailureDomains(append(labelled, leaving))
}

func (d *document) getObjectStore() *world.ObjectStore {
	if d.residency != nil {
		return d.labelledObjects
	}
	return d.Objects
}

// checkArchiveResidency checks I12 for the archive of the documents without a label.
func (d *document) checkArchiveResidency(clusterID uint64) {
	prefix := object.FormatDocumentPrefix(clusterID, d.id)
	if d.residency != nil && slices.ContainsFunc(d.Objects.ListKeys(), func(key string) bool { return strings.HasPrefix(key, prefix) }) {
		d.reportf("I12 archived outside its residency", "the common archive has an object of %s", d.id)
	}
}
