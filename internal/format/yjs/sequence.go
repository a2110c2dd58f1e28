package yjs

// ParseClientSequence is ParseClientUpdate for one update, or for several concatenated ones, which it
// merges. None of several may be empty, because a v2 update starts like an empty v1 update.
func ParseClientSequence(data []byte) (*Update, error) {
	d := updateDecoder{decoder: decoder{data: data}, maxEntries: getClientEntryLimit(data)}
	var merger updateMerger
	for {
		start := d.offset
		update := &Update{insertions: d.readInsertions(), deletions: d.readDeletions()}
		update.encoded = data[start:d.offset]
		if d.err == nil && len(update.encoded) == len(data) {
			return update, nil
		}
		if update.IsEmpty() {
			d.fail("an empty update is next to other data")
		}
		if d.err != nil {
			return nil, updateError{d.err}
		}
		merger.addUpdate(update)
		if d.offset == len(data) {
			return ParseValidUpdate(merger.encodeMerge()), nil
		}
	}
}

// getClientEntryLimit returns how many clients, structs and deleted ranges data from a client may have.
func getClientEntryLimit(data []byte) int {
	const minEntryLimit, maxEntryLimit, bytesPerEntry = 1 << 20, 1 << 23, 4
	return min(max(len(data)/bytesPerEntry, minEntryLimit), maxEntryLimit)
}
