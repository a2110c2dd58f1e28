package yjs

type orphanStatus byte

const (
	statusUnknown orphanStatus = iota
	statusRetained
	statusOrphan
)

// orphanFinder finds the blocks inside deleted shared types. Their order no longer matters, so they
// need no origins. Only the first item of a type names its parent; the others inherit it through
// their origins. A block whose ancestry is missing or cyclic is retained.
type orphanFinder struct {
	// document has sorted blocks.
	document *Document
	// statuses has one entry per block of each client.
	statuses map[uint64][]orphanStatus
	path     []*orphanStatus
}

// newOrphanFinder returns nil if the document has only root types, as that of a plain text editor does.
func newOrphanFinder(document *Document) *orphanFinder {
	if !document.hasNestedContent() {
		return nil
	}
	statuses := make(map[uint64][]orphanStatus, len(document.clients))
	for client, state := range document.clients {
		statuses[client] = make([]orphanStatus, len(state.blocks))
	}
	return &orphanFinder{document: document, statuses: statuses}
}

// hasNestedContent reports whether a block is collected, or names a nested type as its parent.
func (d *Document) hasNestedContent() bool {
	for _, state := range d.clients {
		for index, next := range state.blocks {
			yielder(d.Yield).countBlock(index)
			if next.getKind() == kindGC || next.encoded[0]&(flagOrigin|flagRightOrigin) == 0 && next.decode().hasParent {
				return true
			}
		}
	}
	return false
}

// isOrphan follows references from a block until one decides, and records the result for the whole
// path. It does not recurse, because a path can be as long as the document.
func (f *orphanFinder) isOrphan(client uint64, index int) bool {
	if f == nil {
		return false
	}
	result := statusUnknown
	f.path = f.path[:0]
	for result == statusUnknown {
		status := &f.statuses[client][index]
		result = *status
		if result == statusUnknown {
			*status = statusRetained // ends a cycle
			f.path = append(f.path, status)
			client, index, result = f.followReference(f.document.clients[client].blocks[index])
		}
	}
	for _, status := range f.path {
		*status = result
	}
	return result == statusOrphan
}

// followReference returns the status of source, or statusUnknown and a block with the same status.
func (f *orphanFinder) followReference(source block) (client uint64, index int, status orphanStatus) {
	var target itemID
	switch header := source.decode(); {
	case header.kind == kindGC:
		return 0, 0, statusOrphan
	case header.flags&flagOrigin != 0:
		target = header.origin
	case header.flags&flagRightOrigin != 0:
		target = header.rightOrigin
	case header.hasParent:
		target = header.parent
		if f.document.getClient(target.client).deleted.getSet().overlapsRange(clockRange{target.clock, target.clock + 1}) {
			return 0, 0, statusOrphan
		}
	default:
		return 0, 0, statusRetained
	}
	next, found := f.document.findBlock(target)
	if !found {
		return 0, 0, statusRetained
	}
	return next.client, next.index, statusUnknown
}
