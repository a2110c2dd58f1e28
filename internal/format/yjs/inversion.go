package yjs

// listInversions returns, for each right origin, the lowest clock of an origin that goes with it, has its
// client and is not below it.
//
// The two are normally in different structs. The undo manager of Yjs can name both ends of one struct, so
// that the right origin lies left of the origin. Where a reader puts that item then depends on whether the
// struct starts at the right origin, so it must not be joined to its predecessor.
func (d *Document) listInversions() map[itemID]uint64 {
	const bothOrigins = flagOrigin | flagRightOrigin
	inversions := map[itemID]uint64{}
	for _, state := range d.clients {
		for _, next := range state.blocks {
			reader := decoder{data: next.encoded}
			header := reader.readHeader()
			left, right := header.origin, header.rightOrigin
			if header.flags&bothOrigins != bothOrigins || left.client != right.client || left.clock < right.clock {
				continue
			}
			if lowest, exists := inversions[right]; !exists || left.clock < lowest {
				inversions[right] = left.clock
			}
		}
	}
	return inversions
}
