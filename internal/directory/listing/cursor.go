package listing

import (
	"encoding/base64"
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/location"
)

const (
	cursorVersion = 1
	// A digest for each shard would not fit, so a revival makes a consumer read groupSize shards again.
	groupSize  = 32
	groupCount = location.ShardCount / groupSize
	// headerBytes holds the version, the width of a position in bits, the lowest position and the digests.
	headerBytes   = 2 + 8 + 4*groupCount
	checksumBytes = 8
)

// cursor has a consumer's position in each home shard. Its text has under 6,000 bytes, which fits a proxy's request
// line, while the positions differ by less than 2^34.
type cursor struct {
	positions [location.ShardCount]uint64
	// digests has a digest of the revivals of each group of shards. It is 0 without any.
	digests [groupCount]uint32
}

// scope is what a cursor is valid for.
type scope struct {
	clusterID uint64
	prefix    string
}

func (s scope) computeChecksum(data []byte) []byte {
	digest := xxhash.NewWithSeed(s.clusterID)
	_, _ = digest.Write(data)
	_, _ = digest.WriteString(s.prefix)
	return digest.Sum(nil)
}

// applyRevivals returns to the start of each shard that may have lost positions. historyIDs is 0 for a shard without a revival.
func (c *cursor) applyRevivals(historyIDs *[location.ShardCount]uint64) {
	for group := range c.digests {
		var digest uint32
		for _, historyID := range historyIDs[group*groupSize:][:groupSize] {
			if historyID != 0 {
				digest += uint32(xxhash.Sum64(binary.BigEndian.AppendUint64(nil, historyID)))
			}
		}
		if digest != c.digests[group] {
			c.digests[group] = digest
			clear(c.positions[group*groupSize:][:groupSize])
		}
	}
}

func (c *cursor) encode(validity scope) string {
	lowest := slices.Min(c.positions[:])
	width := bits.Len64(slices.Max(c.positions[:]) - lowest)
	data := binary.BigEndian.AppendUint64([]byte{cursorVersion, byte(width)}, lowest)
	data, _ = binary.Append(data, binary.BigEndian, &c.digests)
	var packed big.Int
	for _, position := range c.positions {
		packed.Lsh(&packed, uint(width)).Or(&packed, new(big.Int).SetUint64(position-lowest))
	}
	data = append(data, packed.FillBytes(make([]byte, width*location.ShardCount/8))...)
	return base64.RawURLEncoding.EncodeToString(append(data, validity.computeChecksum(data)...))
}

// decode reports whether text is a result of encode for validity.
func (c *cursor) decode(text string, validity scope) bool {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) < headerBytes+checksumBytes {
		return false
	}
	data, checksum := data[:len(data)-checksumBytes], data[len(data)-checksumBytes:]
	width, lowest := uint(data[1]), binary.BigEndian.Uint64(data[2:])
	if data[0] != cursorVersion || width > 64 || uint(len(data)) != headerBytes+width*location.ShardCount/8 || !slices.Equal(checksum, validity.computeChecksum(data)) {
		return false
	}
	_, _ = binary.Decode(data[2+8:], binary.BigEndian, &c.digests)
	packed, mask := new(big.Int).SetBytes(data[headerBytes:]), new(big.Int).SetUint64(1<<width-1)
	for index := range slices.Backward(c.positions[:]) {
		c.positions[index] = lowest + new(big.Int).And(packed, mask).Uint64()
		packed.Rsh(packed, width)
	}
	return true
}
