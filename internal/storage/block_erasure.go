package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/golang/snappy"
	"github.com/klauspost/compress/s2"
)

// errNeedsCompaction means that only a compaction can erase a range from some table.
var errNeedsCompaction = errors.New("the block cannot be replaced in place")

type blockRow struct {
	key   pebble.InternalKey
	value []byte
}

// eraseFromBlock returns a stored data block of the same length as stored without the keys in erased, or
// nil if it has none of them.
//
// One erased key stays, with a value of zeros that takes up the free space. It is the shortest one, which
// rarely holds a name. The range deletion hides it, and a compaction drops it.
func (d tableDirectory) eraseFromBlock(stored []byte, erased rangeSet) ([]byte, error) {
	length := len(stored) - block.TrailerLen
	rows, err := d.decodeBlock(stored[:length], block.CompressionIndicator(stored[length]))
	isErased := func(row *blockRow) bool { return erased.findEnd(row.key.UserKey) != nil }
	removed := slices.DeleteFunc(slices.Clone(rows), func(row *blockRow) bool { return !isErased(row) })
	if err != nil || len(removed) == 0 || len(removed) == 1 && len(bytes.Trim(removed[0].value, "\x00")) == 0 {
		return nil, err
	}
	padding := slices.MinFunc(removed, func(a, b *blockRow) int { return len(a.key.UserKey) - len(b.key.UserKey) })
	rows = slices.DeleteFunc(rows, func(row *blockRow) bool { return row != padding && isErased(row) })
	padding.value = nil
	if kind := padding.key.Kind(); kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete {
		padding.value = make([]byte, max(0, length-len(d.encodeBlock(rows))))
	}
	data := d.encodeBlock(rows)
	replacement := compressToLength(data, length, snappy.Encode)
	if replacement == nil {
		// snappy.Encode skips matches, so its output can grow when rows are removed. This encoder is much slower.
		replacement = compressToLength(data, length, s2.EncodeSnappyBest)
	}
	if replacement == nil {
		return nil, errNeedsCompaction
	}
	replacement = append(replacement, byte(block.SnappyCompressionIndicator))
	return binary.LittleEndian.AppendUint32(replacement, computeBlockChecksum(replacement)), nil
}

func (d tableDirectory) getKeySchema() *colblk.KeySchema {
	return d.options.KeySchemas[d.options.KeySchema]
}

func (d tableDirectory) decodeBlock(compressed []byte, compression block.CompressionIndicator) (rows []*blockRow, err error) {
	length, err := block.DecompressedLen(compression, compressed)
	if err != nil {
		return nil, err
	}
	data := make([]byte, length)
	if err := block.DecompressInto(compression, compressed, data); err != nil {
		return nil, err
	}
	var decoder colblk.DataBlockDecoder
	var iterator colblk.DataBlockIter
	decoder.Init(d.getKeySchema(), data)
	iterator.InitOnce(d.getKeySchema(), d.options.Comparer, nil)
	if err := iterator.Init(&decoder, block.NoTransforms); err != nil {
		return nil, err
	}
	for pair := iterator.First(); pair != nil; pair = iterator.Next() {
		rows = append(rows, &blockRow{pair.K.Clone(), pair.InPlaceValue()})
	}
	return rows, nil
}

func (d tableDirectory) encodeBlock(rows []*blockRow) []byte {
	var encoder colblk.DataBlockEncoder
	encoder.Init(d.getKeySchema())
	for _, row := range rows {
		// The mark of an obsolete key only saves readers time.
		encoder.Add(row.key, row.value, block.InPlaceValuePrefix(false), encoder.KeyWriter.ComparePrev(row.key.UserKey), false)
	}
	data, _ := encoder.Finish(encoder.Rows(), encoder.Size())
	return data
}

// compressToLength returns a Snappy encoding of data that has exactly length bytes, or nil if it finds none.
//
// It compresses only as long a suffix as it must, and stores the prefix as literals. The format allows
// 1 to 5 bytes for the header of a short literal, so the headers take up the last few bytes.
func compressToLength(data []byte, length int, encodeSnappy func(buffer, data []byte) []byte) []byte {
	const maxHeaderBytes, lastShortTag = 5, 59
	output := binary.AppendUvarint(nil, uint64(len(data)))
	compressSuffix := func(start int) (elements []byte, headerBytes int) {
		elements = encodeSnappy(nil, data[start:])
		_, lengthBytes := binary.Uvarint(elements)
		return elements[lengthBytes:], length - len(output) - start - len(elements[lengthBytes:])
	}
	prefix := data[:sort.Search(len(data), func(start int) bool {
		_, headerBytes := compressSuffix(start + 1)
		return headerBytes < maxHeaderBytes
	})]
	suffix, headerBytes := compressSuffix(len(prefix))
	for len(prefix) > 0 {
		literalBytes, usedBytes := 1, min(headerBytes-maxHeaderBytes, maxHeaderBytes)
		if usedBytes == 0 {
			literalBytes, usedBytes = len(prefix), maxHeaderBytes
		}
		header := binary.LittleEndian.AppendUint32([]byte{0}, uint32(literalBytes-1))[:usedBytes]
		if usedBytes > 1 {
			header[0] = byte(lastShortTag+usedBytes-1) << 2
		}
		output = append(append(output, header...), prefix[:literalBytes]...)
		prefix, headerBytes = prefix[literalBytes:], headerBytes-usedBytes
	}
	output = append(output, suffix...)
	if decoded, err := snappy.Decode(nil, output); err != nil || len(output) != length || !bytes.Equal(decoded, data) {
		return nil
	}
	return output
}
