package checker

import (
	"cmp"
	"slices"
	"time"
)

// The bounds of P4 and P5.
const (
	MaxForwardCount = 3
	MaxLookupHops   = 16
	MaxRecoveryTime = 10 * time.Second
)

// epochRange is an epoch, its owner, and the lowest and highest seq observed with it.
type epochRange struct {
	epoch             uint64
	owner             string
	firstSeq, lastSeq uint64
}

// observeHead checks that each epoch has one owner and that epochs do not fall as seqs rise.
func (d *Document) observeHead(head Head) {
	index, exists := slices.BinarySearchFunc(d.epochs, head.Epoch, func(r epochRange, epoch uint64) int {
		return cmp.Compare(r.epoch, epoch)
	})
	switch {
	case exists && d.epochs[index].owner != head.Owner:
		d.reportf(TwoOwners, "epoch %d has the owners %q and %q", head.Epoch, d.epochs[index].owner, head.Owner)
		return
	case !exists:
		d.epochs = slices.Insert(d.epochs, index, epochRange{head.Epoch, head.Owner, head.Seq, head.Seq})
	}
	if index > 0 && d.epochs[index-1].lastSeq > head.Seq {
		older := d.epochs[index-1]
		d.reportEpochFall(head, Head{older.lastSeq, older.epoch, older.owner})
	} else if index+1 < len(d.epochs) && d.epochs[index+1].firstSeq < head.Seq {
		newer := d.epochs[index+1]
		d.reportEpochFall(Head{newer.firstSeq, newer.epoch, newer.owner}, head)
	}
	current := &d.epochs[index]
	current.firstSeq = min(current.firstSeq, head.Seq)
	current.lastSeq = max(current.lastSeq, head.Seq)
}

func (d *Document) reportEpochFall(earlier, later Head) {
	d.reportf(TwoOwners, "the epoch falls from %d (seq %d, owner %q) to %d (seq %d, owner %q)",
		earlier.Epoch, earlier.Seq, earlier.Owner, later.Epoch, later.Seq, later.Owner)
}

// RecordRoute checks the hop counts of one attempt of a request.
func (d *Document) RecordRoute(forwardCount, lookupHops uint32) {
	if forwardCount > MaxForwardCount || lookupHops > MaxLookupHops {
		d.reportf(HopLimit, "an attempt took %d forwards and %d overlay hops", forwardCount, lookupHops)
	}
}

// RecordPath checks the sites that a request visited. A request may return to a site, because the
// document may have moved back there, but it loops if it goes from one site to another twice.
func (d *Document) RecordPath(path []string) {
	sites := slices.Compact(slices.Clone(path))
	seen := map[[2]string]bool{}
	for index := 1; index < len(sites); index++ {
		hop := [2]string{sites[index-1], sites[index]}
		if seen[hop] {
			d.reportf(RoutingLoop, "a request took the path %q", path)
			return
		}
		seen[hop] = true
	}
}

// RecordAckLatency checks stored_at against physics (P1). path is the least latency of a replicated
// edit, and includes replicaRTT. The margin allows for the error of delays that are emulated across hosts.
func (d *Document) RecordAckLatency(seq uint64, latency, path, replicaRTT time.Duration) {
	if margin := replicaRTT/2 + time.Millisecond; latency < path-margin {
		d.reportf(SingleDomainAck, "seq %d was acknowledged after %v, but reaching a second failure domain takes %v", seq, latency, path)
	}
}

// RecordRecovery checks the time from the last heal to an acknowledged write.
func (d *Document) RecordRecovery(elapsed time.Duration) {
	if elapsed > MaxRecoveryTime {
		d.reportf(SlowRecovery, "the document was not writable for %v after the last heal", elapsed.Round(time.Millisecond))
	}
}

// RecordUnavailable reports a request that did not succeed although every fault had healed.
func (d *Document) RecordUnavailable(cause error) {
	d.reportf(SlowRecovery, "%v", cause)
}
