package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
)

// searchKeyAddress stands for keyOrder.searchKey.
const searchKeyAddress address = math.MaxUint64

// indexEntry has no pointers. It holds the first 24 bytes of its key, padded with zeros, so that most
// comparisons do not read the arena.
type indexEntry struct {
	high, middle, low uint64
	address           address
}

func makeIndexEntry(key []byte, at address) indexEntry {
	var head [24]byte
	copy(head[:], key)
	return indexEntry{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), binary.BigEndian.Uint64(head[16:]), at}
}

// keyOrder orders the index entries of one arena.
type keyOrder struct {
	arena
	// searchKey is the key of the search in progress, which is not in the arena.
	searchKey []byte
}

func (o *keyOrder) getKey(at address) []byte {
	if at == searchKeyAddress {
		return o.searchKey
	}
	return o.getRecord(at).key
}

func (o *keyOrder) makeSearchEntry(key []byte) indexEntry {
	o.searchKey = key
	return makeIndexEntry(key, searchKeyAddress)
}

func (o *keyOrder) compareKeys(a, b indexEntry) int {
	switch {
	case a.high != b.high:
		return cmp.Compare(a.high, b.high)
	case a.middle != b.middle:
		return cmp.Compare(a.middle, b.middle)
	case a.low != b.low:
		return cmp.Compare(a.low, b.low)
	default:
		return bytes.Compare(o.getKey(a.address), o.getKey(b.address))
	}
}

// keyFilter is a Bloom filter that sets three bits of one word for each key.
type keyFilter [maxUnindexedWrites / 4]uint64

func (f *keyFilter) locateBits(key []byte) (word *uint64, mask uint64) {
	hash := xxhash.Sum64(key)
	return &f[hash>>18%uint64(len(f))], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

func (f *keyFilter) addKey(key []byte) {
	word, mask := f.locateBits(key)
	*word |= mask
}

func (f *keyFilter) mayContain(key []byte) bool {
	word, mask := f.locateBits(key)
	return *word&mask == mask
}
