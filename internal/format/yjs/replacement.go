package yjs

// SplitIncomplete separates the replacements of update whose insertions Yjs would keep pending. update must be new to
// the document, and extension is its result of ExtendVector. incomplete is nil if there are none. Otherwise it has
// every pending insertion, and the deletions of the elements that those replace.
//
// An update does not say which deletions belong to an insertion. But an editor inserts next to what it has deleted, and of two
// neighbours or a parent and its child, one names the other. So the replaced elements are those that such references
// connect to a pending insertion, through deleted elements only.
func (d *Document) SplitIncomplete(update *Update, extension StateVector) (complete, incomplete *Update) {
	waiting := update.SelectInsertions(extension)
	if waiting.IsEmpty() || !update.HasDeletions() {
		return update, nil
	}
	merged := d.Clone()
	merged.baselineBytes = merged.memoryBytes // A compaction would copy the blocks that merged shares.
	merged.Apply(update)
	replaced := merged.findReplacedRanges(waiting)
	var waitingDeletions []clientRanges
	for _, deletion := range update.deletions {
		if ranges := deletion.ranges.subtractSet(deletion.ranges.subtractSet(normalizeRanges(replaced[deletion.client]))); len(ranges) > 0 {
			waitingDeletions = append(waitingDeletions, clientRanges{deletion.client, ranges})
		}
	}
	if len(waitingDeletions) == 0 {
		return update, nil
	}
	incomplete = &Update{insertions: waiting.insertions, deletions: waitingDeletions}
	var removed Document
	removed.Apply(incomplete)
	return removed.Subtract(update), incomplete
}

// deletedRun is a maximal deleted part of one block.
type deletedRun struct {
	client uint64
	clockRange
}

// findReplacedRanges returns the deleted runs that are connected to an undeleted insertion of waiting, by client.
func (d *Document) findReplacedRanges(waiting *Update) map[uint64][]clockRange {
	for _, state := range d.clients {
		state.sortBlocks()
	}
	neighbours := map[deletedRun][]deletedRun{}
	for client, state := range d.clients {
		for _, next := range state.blocks {
			for part, isDeleted := range state.deleted.getSet().partitionRange(next.clockRange) {
				if !isDeleted {
					continue
				}
				run := deletedRun{client, part}
				for _, other := range d.listReferencedRuns(next, part) {
					neighbours[run], neighbours[other] = append(neighbours[run], other), append(neighbours[other], run)
				}
			}
		}
	}
	var unvisited []deletedRun
	for _, insertion := range waiting.insertions {
		deleted := d.clients[insertion.client].deleted.getSet()
		for _, next := range insertion.blocks {
			if !next.getKind().isTombstone() && !deleted.containsRange(next.clockRange) {
				unvisited = append(unvisited, d.listReferencedRuns(next, next.clockRange)...)
			}
		}
	}
	replaced, isVisited := map[uint64][]clockRange{}, map[deletedRun]bool{}
	for len(unvisited) > 0 {
		run := unvisited[len(unvisited)-1]
		if unvisited = unvisited[:len(unvisited)-1]; !isVisited[run] {
			isVisited[run], replaced[run.client] = true, append(replaced[run.client], run.clockRange)
			unvisited = append(unvisited, neighbours[run]...)
		}
	}
	return replaced
}

// listReferencedRuns returns the deleted runs that the elements of source within part name as their neighbour or parent.
func (d *Document) listReferencedRuns(source block, part clockRange) (runs []deletedRun) {
	addRun := func(isPresent bool, id itemID) {
		state, element := d.getClient(id.client), clockRange{id.clock, id.clock + 1}
		if deleted := state.deleted.getSet(); isPresent && deleted.containsRange(element) && state.inserted.getSet().containsRange(element) {
			whole, holder := deleted[deleted.searchRange(id.clock)], state.blocks[state.searchBlock(id.clock)]
			runs = append(runs, deletedRun{id.client, clockRange{max(whole.start, holder.start), min(whole.end, holder.end)}})
		}
	}
	header := source.decode()
	addRun(header.flags&flagOrigin != 0 && part.start == source.start, header.origin)
	addRun(header.hasParent && part.start == source.start, header.parent)
	addRun(header.flags&flagRightOrigin != 0 && part.end == source.end, header.rightOrigin)
	return runs
}
