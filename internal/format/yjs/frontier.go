package yjs

import (
	"fmt"
	"slices"
)

// Frontier is the state vector of a Y.Doc that has received some updates, and the IDs of the elements that it keeps
// pending. It has no content. The order and the repetition of updates do not matter, so a frontier that lacks some
// is a lower bound: an update that it would apply, the complete one applies too.
type Frontier struct {
	clocks StateVector
	// pending has an entry for each client with elements from its clock on.
	pending         map[uint64]*pendingRuns
	pendingRunCount int
	// waiters has each client with a pending run at its clock exactly once, under the client of a dependency that the run lacks.
	waiters map[uint64]*waiterHeap
	// searchedRunCount is the result of CountSearchedRuns.
	searchedRunCount int
}

// NewFrontier returns the frontier of an empty document.
func NewFrontier() *Frontier {
	return &Frontier{clocks: StateVector{}, pending: map[uint64]*pendingRuns{}, waiters: map[uint64]*waiterHeap{}}
}

// StateVector returns what Y.encodeStateVector would encode. The caller must not modify it.
func (f *Frontier) StateVector() StateVector { return f.clocks }

// CountPendingRuns returns the number of separate runs of pending elements.
func (f *Frontier) CountPendingRuns() int { return f.pendingRunCount }

// CountSearchedRuns returns the number of runs that checks of updates have looked up so far.
func (f *Frontier) CountSearchedRuns() int { return f.searchedRunCount }

// isDirect reports whether all insertions of update follow from the state vector alone, as those of a keystroke do.
func (f *Frontier) isDirect(update *Footprint) bool {
	for _, insertion := range update.insertions {
		clock := f.clocks[insertion.client]
		for _, next := range insertion.runs {
			first, second := next.dependencies[0], next.dependencies[1]
			if next.start > clock || first.end > 0 && first.end > f.clocks[first.client] || second.end > 0 && second.end > f.clocks[second.client] {
				return false
			}
			clock = max(clock, next.end)
		}
	}
	return true
}

// Add includes the insertions of update.
func (f *Frontier) Add(update *Footprint) {
	clients := make([]uint64, 0, 4)
	for _, insertion := range update.insertions {
		if _, isWaiter := f.pending[insertion.client].findRun(f.clocks[insertion.client], nil); !isWaiter {
			clients = append(clients, insertion.client)
		}
	}
	f.integrateClients(clients, update)
	for _, insertion := range update.insertions {
		f.addPending(insertion.client, insertion.runs)
	}
}

// CountAddedPendingRuns returns the number of runs of update that Yjs would keep pending. Elements that are pending already
// do not count, because a client that has loaded the document repeats them in its state.
//
// With the result 0, Add applies every pending run that the search has visited, so no later search repeats that work.
func (f *Frontier) CountAddedPendingRuns(update *Footprint) (runCount int) {
	if f.isDirect(update) {
		return 0
	}
	t := f.startTrial(update)
	for _, insertion := range update.insertions {
		if runs := f.pending[insertion.client].selectNewRuns(insertion.runs, f.clocks[insertion.client]); len(runs) > 0 {
			t.integrateRuns(insertion.client, runs)
			runCount += len(runs) - runs.searchRun(t.getClock(insertion.client))
		}
	}
	return runCount
}

// IsFirstState reports whether the frontier is empty, and Yjs would apply some of update. Such an update is the
// state of another server, whose deletions cannot remove anything that a reader of this document has seen.
func (f *Frontier) IsFirstState(update *Footprint) bool {
	if len(f.clocks)+len(f.pending) > 0 {
		return false
	}
	t := f.startTrial(update)
	for _, insertion := range update.insertions {
		t.integrateRuns(insertion.client, insertion.runs)
	}
	return len(t.clocks) > 0
}

// HasDependencies reports whether Yjs would apply all of update, and then have every element that it requires.
func (f *Frontier) HasDependencies(update *Footprint) bool {
	return f.startTrial(update).isComplete(update)
}

// trial finds what Yjs would apply if a frontier had further updates, and does not change the frontier.
type trial struct {
	frontier *Frontier
	added    map[uint64]runList
	// clocks has the entries that exceed those of the frontier.
	clocks    StateVector
	isWaiting ClientSet
	// visitCount has the entries of the updates, and the runs that were looked up.
	visitCount int
}

func (f *Frontier) startTrial(updates ...*Footprint) *trial {
	t := &trial{frontier: f, added: map[uint64]runList{}, clocks: StateVector{}, isWaiting: ClientSet{}}
	for _, update := range updates {
		t.addUpdate(update)
	}
	return t
}

func (t *trial) addUpdate(update *Footprint) {
	t.visitCount += update.CountEntries()
	for _, insertion := range update.insertions {
		t.added[insertion.client] = t.added[insertion.client].addRuns(insertion.runs)
	}
}

func (t *trial) getClock(client uint64) uint64 {
	return max(t.clocks[client], t.frontier.clocks[client])
}

func (t *trial) setClock(client, clock uint64) { t.clocks[client] = clock }

func (t *trial) findRun(id itemID) (_ run, found bool) {
	t.visitCount++
	t.frontier.searchedRunCount++
	return t.frontier.pending[id.client].findRun(id.clock, t.added[id.client])
}

// integrateRuns reports whether Yjs would apply all of runs.
func (t *trial) integrateRuns(client uint64, runs runList) bool {
	return integrateElement(t, t.isWaiting, itemID{client, runs[len(runs)-1].end - 1})
}

func (t *trial) isComplete(update *Footprint) bool {
	return !slices.ContainsFunc(update.insertions, func(insertion clientRuns) bool { return !t.integrateRuns(insertion.client, insertion.runs) }) &&
		!slices.ContainsFunc(update.required, func(id itemID) bool { return !integrateElement(t, t.isWaiting, id) })
}

// Encode returns the stored form of the frontier: the state vector as Yjs encodes it, the number of clients with
// pending elements, and for each its ID, its number of runs, and each run's start, length and two dependencies.
func (f *Frontier) Encode() []byte {
	buffer := appendUints(f.clocks.Encode(), uint64(len(f.pending)))
	for _, client := range sortClients(f.pending) {
		runs := f.pending[client].listRuns()
		buffer = appendUints(buffer, client, uint64(len(runs)))
		for _, next := range runs {
			first, second := next.dependencies[0], next.dependencies[1]
			buffer = appendUints(buffer, next.start, next.getLength(), first.client, first.end, second.client, second.end)
		}
	}
	return buffer
}

// ParseFrontier decodes the result of Frontier.Encode.
func ParseFrontier(data []byte) (*Frontier, error) {
	d, f, pending := decoder{data: data}, NewFrontier(), &Footprint{}
	f.clocks = d.readStateVector()
	for range d.readElements {
		insertion := clientRuns{client: d.readUint()}
		for range d.readElements {
			start := d.readUint()
			next := run{clockRange{start, start + d.readUint()}, [2]clientPrefix{{d.readUint(), d.readUint()}, {d.readUint(), d.readUint()}}}
			insertion.runs = append(insertion.runs, next)
		}
		pending.insertions = append(pending.insertions, insertion)
	}
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("invalid Yjs frontier: %w", err)
	}
	f.Add(pending)
	return f, nil
}
