package check

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/test/audit/history"
)

const maxForwardCount = 3

func (d *document) checkOwnership() {
	owners := map[uint64]string{}
	var epochs watermark
	for _, event := range d.selectSuccesses(history.Append, history.Read, history.Open, history.Delivery, history.Locate, history.Move) {
		owners[event.Epoch] = cmp.Or(owners[event.Epoch], event.Owner)
		d.expectTrue(event.Epoch > 0 && owners[event.Epoch] == event.Owner, "P3 one_owner", event,
			"epoch %d had owner %q", event.Epoch, owners[event.Epoch])
		if event.Kind != history.Append && event.Kind != history.Delivery {
			epochBefore := epochs.getBefore(event.Start)
			d.expectTrue(event.Epoch >= epochBefore, "P3 epoch_fence", event, "epoch %d was observed before the request", epochBefore)
		}
		epochs.addValue(event.End, event.Epoch)
	}
	acks := d.selectSuccesses(history.Append)
	slices.SortFunc(acks, func(a, b *history.Event) int { return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Epoch, b.Epoch)) })
	for index, ack := range acks {
		previous := acks[max(index-1, 0)]
		d.expectTrue(ack.Epoch >= previous.Epoch, "P3 epoch_order", ack, "seq %d has epoch %d", previous.Seq, previous.Epoch)
		epochBefore := epochs.getBefore(findFirstAttempt(d.attempts[getEditKey(ack)]).Start)
		d.expectTrue(ack.Epoch >= epochBefore, "P3 epoch_fence", ack, "epoch %d was observed before the edit was first sent", epochBefore)
		d.expectTrue(d.countFailureDomains(ack.StoredAt) > d.replicaCount/2, "P1 stored_at_majority", ack, "stored_at is %v", ack.StoredAt)
	}
}

func (d *document) checkReplicas() {
	for _, event := range d.selectSuccesses(history.Locate, history.Move) {
		var sites []string
		for _, replica := range event.Replicas {
			sites = append(sites, replica.Site)
		}
		d.expectTrue(len(sites) >= d.replicaCount && d.countFailureDomains(sites) == len(sites) && slices.Contains(sites, event.Owner),
			"I2 replicas", event, "the replicas are at %v and the owner is %q", sites, event.Owner)
	}
}

func (c *checker) countFailureDomains(sites []string) int {
	domains := map[string]bool{}
	for _, site := range sites {
		domains[c.failureDomains[site]] = true
	}
	delete(domains, "")
	return len(domains)
}

func findFirstAttempt(attempts []*history.Event) *history.Event {
	return slices.MinFunc(attempts, func(a, b *history.Event) int { return cmp.Compare(a.Start, b.Start) })
}

func (d *document) checkRouting() {
	for _, event := range d.selectSuccesses(history.Append, history.Open, history.Locate) {
		d.expectTrue(event.Hops <= maxForwardCount*(event.Redirects+1) && len(event.Path) <= maxForwardCount+1,
			"P4 bounded_hops", event, "%d hops in %d attempts, path %v", event.Hops, event.Redirects+1, event.Path)
	}
}
