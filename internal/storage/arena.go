package storage

import "slices"

const (
	chunkBytes = 256 << 10
	// minChunkBytes is the size of an arena's first chunk. Later chunks grow to chunkBytes.
	minChunkBytes = 4 << 10
)

// address locates a record in an arena: the index of its chunk in the high half, and its offset in the low half.
type address uint64

// arena stores records in order, in chunks that the garbage collector does not scan.
type arena struct {
	chunks    [][]byte
	byteCount int
}

func (a *arena) addRecord(r record) address {
	maxBytes, last := maxRecordHeaderBytes+len(r.key)+len(r.value), len(a.chunks)-1
	if last < 0 || cap(a.chunks[last])-len(a.chunks[last]) < maxBytes {
		a.chunks = append(a.chunks, make([]byte, 0, max(maxBytes, minChunkBytes, min(a.byteCount, chunkBytes))))
		last++
	}
	offset := len(a.chunks[last])
	a.chunks[last] = appendRecord(a.chunks[last], r)
	a.byteCount += len(a.chunks[last]) - offset
	return address(last)<<32 | address(offset)
}

// adoptChunk adds encoded records without a copy, and returns the address of the first.
func (a *arena) adoptChunk(records []byte) address {
	start := address(len(a.chunks)) << 32
	a.chunks = append(a.chunks, slices.Clip(records))
	a.byteCount += len(records)
	return start
}

// getBytes returns the chunk from at on.
func (a *arena) getBytes(at address) []byte { return a.chunks[at>>32][uint32(at):] }

func (a *arena) getRecord(at address) record {
	r, _ := decodeRecord(a.getBytes(at))
	return r
}
