package check

import (
	"slices"

	"github.com/bivane/fabric/test/audit/history"
)

// checkResidency applies to the document's copies and earlier versions too.
func (d *document) checkResidency() {
	if d.label == "" {
		return
	}
	expectedLabel := ""
	if history.IsResident(d.id) {
		expectedLabel = d.label
	}
	for _, event := range d.events {
		if isConflict := event.GetCode() == "residency_conflict"; isConflict || event.HasOtherLabel && event.IsDefinite() {
			d.expectTrue(isConflict && event.HasOtherLabel, "Residency conflict", event, "has_other_label is %t", event.HasOtherLabel)
		}
		if len(event.Replicas) > 0 {
			d.expectTrue(event.Residency == expectedLabel, "Residency kept", event, "the document was created with the label %q", expectedLabel)
		}
		if expectedLabel == "" || event.Owner == "" {
			continue
		}
		sites := append([]string{event.Owner}, event.StoredAt...)
		for _, replica := range event.Replicas {
			sites = append(sites, replica.Site)
		}
		d.expectTrue(!slices.ContainsFunc(sites, func(site string) bool { return !d.labelledSites[site] }), "Residency sites", event,
			"not all of %v have the label %q", sites, expectedLabel)
	}
}

// checkDisks also requires that some search succeeds, because the others otherwise show nothing.
func (c *checker) checkDisks(searches []*history.Event) {
	for _, search := range searches {
		c.expectTrue(!search.HasResidentContent || c.labelledSites[search.Site], "Residency disks", search, "the site lacks the label %q", c.label)
	}
	if len(searches) > 0 {
		c.expectTrue(slices.ContainsFunc(searches, func(search *history.Event) bool { return search.HasResidentContent }),
			"Residency disks", searches[0], "no search found the content, even at a site with the label")
	}
}
