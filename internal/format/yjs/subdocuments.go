package yjs

import (
	"math"
	"slices"
)

// InsertsSubdocument reports whether data starts like an update that inserts a subdocument. It allocates nothing, and yield may be nil.
func InsertsSubdocument(data []byte, yield func()) bool {
	d := updateDecoder{decoder: decoder{data: data, yield: yield}, maxEntries: math.MaxInt}
	for sectionCount := d.readCount(); sectionCount > 0 && d.err == nil; sectionCount-- {
		for count, id := d.readCount(), (itemID{d.readUint(), d.readUint()}); count > 0 && d.err == nil; count-- {
			next := d.readBlock(id)
			if d.yield.countBlock(count); d.err == nil && next.getKind() == kindDocument {
				return true
			}
			id.clock = next.end
		}
	}
	return false
}

// ListSubdocuments returns the sorted GUIDs of the subdocuments that are not deleted.
func (d *Document) ListSubdocuments() (guids []string) {
	for _, state := range d.clients {
		state.sortBlocks()
	}
	orphans := newOrphanFinder(d)
	for client, state := range d.clients {
		for index, next := range state.blocks {
			yielder(d.Yield).countBlock(index)
			if next.getKind() == kindDocument && !state.deleted.getSet().containsRange(next.clockRange) && !orphans.isOrphan(client, index) {
				payload := decoder{data: next.decode().payload}
				guids = append(guids, string(payload.readString()))
			}
		}
	}
	slices.Sort(guids)
	return slices.Compact(guids)
}
