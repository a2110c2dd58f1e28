package yjs

import (
	"iter"
	"math"
	"slices"
	"sort"
)

// Footprint is what decides when Yjs can apply an update: the IDs that it inserts, and those that it depends on.
// It has no content, and usually one run for each client.
type Footprint struct {
	// insertions has one non-empty entry per client, in descending client order.
	insertions []clientRuns
	// required has the last deleted element of each client, and those of RequireVector.
	required     []itemID
	hasDeletions bool
}

type clientRuns struct {
	client uint64
	runs   runList
}

// run is consecutive elements of one client, which Yjs applies once it has the earlier ones and the run's dependencies.
type run struct {
	clockRange
	// dependencies has at most the two origins, or the parent. An unused entry has end 0.
	dependencies [2]clientPrefix
}

// clientPrefix is the elements of client below the clock end.
type clientPrefix struct{ client, end uint64 }

// getPrefix returns the elements up to id. No element has the clock maxSafeInteger, so its predecessor stands for it.
func (id itemID) getPrefix() clientPrefix {
	return clientPrefix{id.client, min(id.clock+1, maxSafeInteger)}
}

// getDependencies returns the elements of other clients than client that the item refers to.
func (i *item) getDependencies(client uint64) (dependencies [2]clientPrefix) {
	if i.flags&flagOrigin != 0 && i.origin.client != client {
		dependencies[0] = i.origin.getPrefix()
	}
	if i.flags&flagRightOrigin != 0 && i.rightOrigin.client != client {
		dependencies[1] = i.rightOrigin.getPrefix()
	}
	if i.hasParent && i.parent.client != client {
		dependencies[0] = i.parent.getPrefix()
	}
	return dependencies
}

// canAbsorb reports whether next follows the run directly, and has no further dependency.
func (r *run) canAbsorb(next *run) bool {
	for _, required := range next.dependencies {
		implies := func(own clientPrefix) bool { return own.client == required.client && own.end >= required.end }
		if required.end > 0 && !implies(r.dependencies[0]) && !implies(r.dependencies[1]) {
			return false
		}
	}
	return r.end == next.start
}

// runList holds one client's ascending, disjoint runs.
type runList []run

// searchRun returns the index of the first run that ends after clock.
func (l runList) searchRun(clock uint64) int {
	return sort.Search(len(l), func(index int) bool { return l[index].end > clock })
}

func (l runList) findRun(clock uint64) (_ run, found bool) {
	if index := l.searchRun(clock); index < len(l) && l[index].start <= clock {
		return l[index], true
	}
	return run{}, false
}

// addRuns adds the parts of other that the list lacks. It moves the later runs of l at most once.
// It reuses the memory of l, and never that of other.
func (l runList) addRuns(other runList) runList {
	if len(other) == 0 {
		return l
	}
	var merged runList
	first := max(l.searchRun(other[0].start)-1, 0)
	next := first
	for _, added := range other {
		for start := added.start; start < added.end; {
			if next < len(l) && l[next].start <= start {
				merged, next = merged.appendRun(l[next]), next+1
			} else if len(merged) == 0 || merged[len(merged)-1].end <= start {
				part := run{clockRange{start, added.end}, added.dependencies}
				if next < len(l) {
					part.end = min(part.end, l[next].start)
				}
				merged = merged.appendRun(part)
			}
			start = max(start, merged[len(merged)-1].end)
		}
	}
	if next < len(l) {
		merged, next = merged.appendRun(l[next]), next+1
	}
	return slices.Replace(l, first, next, merged...)
}

// appendRun adds a run that starts no earlier than the end of the last one.
func (l runList) appendRun(added run) runList {
	if last := len(l) - 1; last >= 0 && l[last].canAbsorb(&added) {
		l[last].end = added.end
		return l
	}
	return append(l, added)
}

// ParseFootprint accepts the same data as ParseUpdate.
func ParseFootprint(data []byte) (*Footprint, error) {
	d := updateDecoder{decoder: decoder{data: data}, maxEntries: math.MaxInt}
	return d.readFootprint()
}

func (d *updateDecoder) readFootprint() (*Footprint, error) {
	footprint, blockCount := &Footprint{}, 0
	for remainingCount := d.readCount(); remainingCount > 0 && d.err == nil; remainingCount-- {
		footprint.insertions = append(footprint.insertions, d.readRuns(&blockCount))
	}
	sortSections(&d.decoder, footprint.insertions, func(section clientRuns) uint64 { return section.client })
	footprint.insertions = slices.DeleteFunc(footprint.insertions, func(section clientRuns) bool { return len(section.runs) == 0 })
	for _, deletion := range d.readDeletions() {
		footprint.required = append(footprint.required, itemID{deletion.client, deletion.ranges[len(deletion.ranges)-1].end - 1})
		footprint.hasDeletions = true
	}
	if err := d.finish(); err != nil {
		return nil, updateError{err}
	}
	return footprint, nil
}

// readRuns reads one client's blocks, and starts a run only at a gap or at a dependency that no earlier block implies.
func (d *updateDecoder) readRuns(blockCount *int) clientRuns {
	var (
		runs   runList
		header item
	)
	implied := StateVector{}
	remainingCount, id := d.readCount(), itemID{d.readUint(), d.readUint()}
	for ; remainingCount > 0 && d.err == nil; remainingCount-- {
		next := run{d.readBlockAndHeader(id, &header).clockRange, header.getDependencies(id.client)}
		id.clock = next.end
		d.yield.countBlock(*blockCount)
		*blockCount++
		for index, dependency := range next.dependencies {
			if dependency.end == 0 || dependency.end <= implied[dependency.client] {
				next.dependencies[index] = clientPrefix{}
			} else {
				implied[dependency.client] = dependency.end
			}
		}
		if header.kind != kindSkip {
			runs = runs.appendRun(next)
		}
	}
	return clientRuns{id.client, runs}
}

// getRuns returns nil if the update inserts nothing for client.
func (f *Footprint) getRuns(client uint64) runList {
	index := sort.Search(len(f.insertions), func(index int) bool { return f.insertions[index].client <= client })
	if index == len(f.insertions) || f.insertions[index].client != client {
		return nil
	}
	return f.insertions[index].runs
}

// HasInsertions reports whether the update holds at least one element.
func (f *Footprint) HasInsertions() bool { return len(f.insertions) > 0 }

// IsReplacement reports whether the update both inserts and deletes.
func (f *Footprint) IsReplacement() bool { return f.hasDeletions && f.HasInsertions() }

// RequireVector makes the elements of vector dependencies, like those that the update deletes.
func (f *Footprint) RequireVector(vector StateVector) {
	for _, client := range sortClients(vector) {
		if vector[client] > 0 {
			f.required = append(f.required, itemID{client, vector[client] - 1})
		}
	}
}

// CountEntries returns the number of runs and required elements, to which the cost of a check is proportional.
func (f *Footprint) CountEntries() int {
	entryCount := len(f.required)
	for _, insertion := range f.insertions {
		entryCount += len(insertion.runs)
	}
	return entryCount
}

// InsertsForAny reports whether the update has an element of one of clients.
func (f *Footprint) InsertsForAny(clients ClientSet) bool {
	return slices.ContainsFunc(f.insertions, func(insertion clientRuns) bool { return clients[insertion.client] })
}

// FootprintScan is ParseFootprint in short steps, for an event loop. Once Advance has run, the scan holds a
// coroutine until it is done or stopped.
type FootprintScan struct {
	// data is nil once the scan is done.
	data      []byte
	resume    func() (struct{}, bool)
	stop      func()
	footprint *Footprint
	err       error
}

// NewFootprintScan returns a scan that has not started.
func NewFootprintScan(data []byte) *FootprintScan { return &FootprintScan{data: data} }

// IsDone reports whether Finish has no work left.
func (s *FootprintScan) IsDone() bool { return s.footprint != nil || s.err != nil }

// Advance parses about 4,000 structs or a megabyte of text, and then returns IsDone.
func (s *FootprintScan) Advance() bool {
	const yieldsPerStep = 32
	if s.resume == nil && !s.IsDone() {
		s.resume, s.stop = iter.Pull(func(yield func(struct{}) bool) {
			d, yieldCount := &updateDecoder{decoder: decoder{data: s.data}, maxEntries: math.MaxInt}, 0
			d.yield = func() {
				if yieldCount++; yieldCount%yieldsPerStep == 0 && !yield(struct{}{}) {
					d.fail("the scan was stopped")
				}
			}
			s.footprint, s.err = d.readFootprint()
			s.data = nil
		})
	}
	if !s.IsDone() {
		s.resume()
	}
	return s.IsDone()
}

// Finish runs the remaining steps.
func (s *FootprintScan) Finish() (*Footprint, error) {
	for !s.IsDone() {
		s.Advance()
	}
	return s.footprint, s.err
}

// Stop abandons the scan. s may be nil.
func (s *FootprintScan) Stop() {
	if s != nil && s.stop != nil {
		s.stop()
	}
}
