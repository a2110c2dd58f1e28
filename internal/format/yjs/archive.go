package yjs

// The root Y.Map in which a snapshot keeps stored data that is not a Yjs update.
const (
	archiveName = "bivane:invalid-edits"
	// archiveClient is above every ID that Yjs generates.
	archiveClient = 1 << 32
)

// ArchiveData sets key, which must be new, to data in the document's map of invalid edits.
func (d *Document) ArchiveData(key string, data []byte) {
	const isRootType = 1
	clock := uint64(0)
	if inserted := d.getClient(archiveClient).inserted.getSet(); len(inserted) > 0 && inserted[0].start == 0 {
		clock = inserted[0].end
	}
	entry := item{
		clockRange: clockRange{clock, clock + 1}, kind: kindBinary, flags: flagMapKey, payload: appendBytes(nil, data),
		encodedParent: appendBytes(appendBytes([]byte{isRootType}, []byte(archiveName)), []byte(key)),
	}
	d.Apply(&Update{insertions: []clientBlocks{{archiveClient, []block{{entry.clockRange, appendItem(nil, &entry)}}}}})
}

// IsV2Update reports whether data has the framing of a Yjs v2 update: a zero, nine columns and a remainder.
func IsV2Update(data []byte) bool {
	const columnCount, stringColumnIndex = 9, 5
	d := decoder{data: data}
	isValid := d.readUint() == 0
	for index := range columnCount {
		// The column of strings starts with a length even if it holds none.
		if column := d.readBytes(); index == stringColumnIndex && len(column) == 0 {
			isValid = false
		}
	}
	return isValid && d.err == nil && d.offset < len(data)
}
