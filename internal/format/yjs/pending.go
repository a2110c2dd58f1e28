package yjs

import (
	"cmp"
	"container/heap"
	"slices"
)

// maxRecentRunCount bounds the runs that one insertion into a pendingRuns moves.
const maxRecentRunCount = 512

// pendingRuns is the elements of one client from its clock on.
type pendingRuns struct {
	runs runList
	// covered has the clocks of runs, so that a repetition of many adjacent runs takes one search.
	covered rangeSet
	// earlier, unless it is nil, has further runs with other clocks. It takes over runs when those exceed maxRecentRunCount.
	earlier *pendingRuns
}

func (p *pendingRuns) countRuns() int {
	if p == nil {
		return 0
	}
	return len(p.runs) + p.earlier.countRuns()
}

// listRuns returns all runs in ascending order. The caller must not modify them.
func (p *pendingRuns) listRuns() runList {
	if p.earlier == nil {
		return p.runs
	}
	return slices.Clone(p.earlier.runs).addRuns(p.runs)
}

// findRun returns the pending run that has clock, or else the part of one of added up to the next pending run.
// Of two elements with one ID, the earlier one counts.
func (p *pendingRuns) findRun(clock uint64, added runList) (next run, found bool) {
	next, found = added.findRun(clock)
	for ; p != nil; p = p.earlier {
		if index := p.runs.searchRun(clock); index < len(p.runs) {
			if p.runs[index].start <= clock {
				return p.runs[index], true
			}
			next.end = min(next.end, p.runs[index].start)
		}
	}
	return next, found
}

// selectNewRuns returns the parts of runs that end after clock and are not pending. The caller must not modify them.
func (p *pendingRuns) selectNewRuns(runs runList, clock uint64) (parts runList) {
	if runs = runs[runs.searchRun(clock):]; p == nil {
		return runs
	}
	for _, next := range p.earlier.selectNewRuns(runs, clock) {
		for part, isPending := range p.covered.partitionRange(clockRange{max(next.start, clock), next.end}) {
			if !isPending {
				parts = append(parts, run{part, next.dependencies})
			}
		}
	}
	return parts
}

// addRuns takes runs that are not pending.
func (p *pendingRuns) addRuns(runs runList) {
	var covered rangeSet
	for _, next := range runs {
		covered = covered.appendRange(next.clockRange)
	}
	p.runs, p.covered = p.runs.addRuns(runs), p.covered.addSet(covered)
}

// flushRuns moves the runs to earlier if there are more than maxRecentRunCount.
func (p *pendingRuns) flushRuns() {
	if len(p.runs) > maxRecentRunCount {
		earlier := cmp.Or(p.earlier, &pendingRuns{})
		earlier.addRuns(p.runs)
		*p = pendingRuns{earlier: earlier}
	}
}

// removeRuns removes the runs that end at clock or before.
func (p *pendingRuns) removeRuns(clock uint64) {
	for ; p != nil; p = p.earlier {
		p.runs, p.covered = p.runs[p.runs.searchRun(clock):], p.covered[p.covered.searchRange(clock):]
	}
}

// waiter is a client whose next run needs the elements of another client below the clock end.
type waiter struct{ client, end uint64 }

// waiterHeap implements heap.Interface. Its first waiter has the lowest end.
type waiterHeap []waiter

func (h *waiterHeap) Len() int           { return len(*h) }
func (h *waiterHeap) Less(i, j int) bool { return (*h)[i].end < (*h)[j].end }
func (h *waiterHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *waiterHeap) Push(added any)     { *h = append(*h, added.(waiter)) }

func (h *waiterHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil // The caller has read the first waiter.
}

// integrateClients applies the runs of clients, none of which is a waiter, and then those of each waiter that this releases.
// It visits no other client, so its cost does not depend on the number of pending elements. A run of update counts as pending.
func (f *Frontier) integrateClients(clients []uint64, update *Footprint) {
	for len(clients) > 0 {
		client := clients[len(clients)-1]
		clients = clients[:len(clients)-1]
		clock := f.integrateClient(client, update.getRuns(client))
		for waiters := f.waiters[client]; waiters != nil && (*waiters)[0].end <= clock; waiters = f.waiters[client] {
			clients = append(clients, (*waiters)[0].client)
			if heap.Pop(waiters); waiters.Len() == 0 {
				delete(f.waiters, client)
			}
		}
	}
}

// integrateClient returns the new clock of client, which becomes a waiter unless its runs end at a gap.
func (f *Frontier) integrateClient(client uint64, added runList) uint64 {
	pending, previousClock := f.pending[client], f.clocks[client]
	clock := previousClock
	for {
		next, found := pending.findRun(clock, added)
		if !found || f.waitForDependency(client, &next) {
			break
		}
		clock = next.end
	}
	if clock == previousClock {
		return clock
	}
	f.clocks[client] = clock
	if pending != nil {
		f.changePending(client, func(pending *pendingRuns) { pending.removeRuns(clock) })
	}
	return clock
}

// waitForDependency reports whether next lacks a dependency, and then makes client a waiter for that.
func (f *Frontier) waitForDependency(client uint64, next *run) bool {
	for _, required := range next.dependencies {
		if required.end == 0 || required.end <= f.clocks[required.client] {
			continue
		}
		if f.waiters[required.client] == nil {
			f.waiters[required.client] = &waiterHeap{}
		}
		heap.Push(f.waiters[required.client], waiter{client, required.end})
		return true
	}
	return false
}

// addPending stores the elements of runs that are neither applied nor pending.
func (f *Frontier) addPending(client uint64, runs runList) {
	if added := f.pending[client].selectNewRuns(runs, f.clocks[client]); len(added) > 0 {
		f.changePending(client, func(pending *pendingRuns) {
			pending.addRuns(added)
			pending.flushRuns()
		})
	}
}

// changePending keeps the keys of f.pending, and f.pendingRunCount, consistent with change.
func (f *Frontier) changePending(client uint64, change func(*pendingRuns)) {
	pending := f.pending[client]
	if pending == nil {
		pending = &pendingRuns{}
		f.pending[client] = pending
	}
	f.pendingRunCount -= pending.countRuns()
	change(pending)
	f.pendingRunCount += pending.countRuns()
	if f.pendingRunCount == 0 {
		f.pending = map[uint64]*pendingRuns{} // A map keeps its largest size.
	} else if pending.countRuns() == 0 {
		delete(f.pending, client)
	}
}
