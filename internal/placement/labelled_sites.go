package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/network/overlay"
)

// listLabelledSites returns the known sites that have label, nearest first. It starts lookups of the others, which a retry then finds.
func (p *Placer) listLabelledSites(label string) []*overlay.Site {
	var sites []*overlay.Site
	for _, name := range p.Labels.ListSites(label) {
		if site := p.overlay.FindSite(name); site != nil {
			sites = append(sites, site)
		}
	}
	// Among the nearest sites, their order is better than that of coordinates.
	local, nearest := p.overlay.LocalSite(), p.overlay.NearestSites()
	getRank := func(site *overlay.Site) int {
		if index := slices.Index(nearest, site); index >= 0 || site == local {
			return index
		}
		return len(nearest)
	}
	slices.SortFunc(sites, func(a, b *overlay.Site) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)),
			cmp.Compare(p.overlay.EstimateRTT(local, a), p.overlay.EstimateRTT(local, b)), cmp.Compare(a.RingID(), b.RingID()))
	})
	return sites
}

// listOtherSites is ListNearbySites without the local site.
func (p *Placer) listOtherSites(group location.Group) []*overlay.Site {
	if group.Residency == "" {
		return slices.Clone(p.overlay.NearestSites())
	}
	return slices.DeleteFunc(p.listLabelledSites(group.Residency), func(site *overlay.Site) bool { return site == p.overlay.LocalSite() })
}

// admitResidency returns location.ErrUnsatisfiable unless a new group can have label, which may be empty.
func (p *Placer) admitResidency(label string) error {
	if label == "" {
		return nil
	}
	if count := p.Labels.CountDomains(label, p.replicaCount); count < p.replicaCount {
		return fmt.Errorf("%w: a document needs %d failure domains, and %d have a node with the label %q", location.ErrUnsatisfiable, p.replicaCount, count, label)
	}
	p.Labels.RecordUse(label)
	return nil
}

// ListShortLabels returns the node's labels that documents use, and with which too few failure domains take replicas. A repair then waits.
func (p *Placer) ListShortLabels() (labels []string) {
	for _, label := range p.env.Labels {
		if !p.Labels.IsUsed(label) {
			continue
		}
		p.listLabelledSites(label) // It looks up the sites that the overlay lacks.
		if p.CheckDomainCount(p.replicaCount, label) != nil {
			labels = append(labels, label)
		}
	}
	return labels
}
