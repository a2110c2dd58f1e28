package httpapi

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/flate"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/pagememo"
)

const (
	// minCompressedBytes is the size of a body from which base64 costs a 1 Mbit/s link over a second.
	minCompressedBytes = 680 << 10
	// Huffman coding alone removes the third that base64 adds, several times faster than a search for matches.
	compressionLevel = flate.HuffmanOnly
	// gzipHeader has no optional field (RFC 1952), and finalBlock is an empty stored block (RFC 1951).
	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
	finalBlock = "\x01\x00\x00\xff\xff"
)

var compressorPool = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, compressionLevel) // The level is valid.
	return compressor
}}

// compressParts returns a body in the gzip format, in which readers share the blocks of each run. It is
// one gzip member, because some clients ignore a second.
func (h *Handler) compressParts(parts []bodyPart, worker *capacity.Worker) []*[]byte {
	var checksum, sizeBytes uint32
	encodings := []*[]byte{new([]byte(gzipHeader))}
	for _, part := range parts {
		worker.Yield()
		plain := *part.plain
		checksum, sizeBytes = crc32.Update(checksum, crc32.IEEETable, plain), sizeBytes+uint32(len(plain))
		if part.run == nil {
			encodings = append(encodings, new(compressBlocks(plain, worker)))
		} else {
			encodings = append(encodings, h.compressedRuns.GetEncoding(*part.run, func(pagememo.Run) []byte { return compressBlocks(plain, worker) }))
		}
	}
	trailer := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32([]byte(finalBlock), checksum), sizeBytes)
	return append(encodings, &trailer)
}

// compressBlocks returns DEFLATE blocks that end at a byte boundary, and of which none is final. It holds
// no compressor while it waits.
func compressBlocks(plain []byte, worker *capacity.Worker) []byte {
	var blocks bytes.Buffer
	for chunk := range slices.Chunk(plain, chunkBytes) {
		worker.Yield()
		compressor := compressorPool.Get().(*flate.Writer)
		compressor.Reset(&blocks)
		_, _ = compressor.Write(chunk) // A bytes.Buffer never fails.
		_ = compressor.Flush()
		compressor.Reset(nil)
		compressorPool.Put(compressor)
	}
	return blocks.Bytes()
}

func announceGzip(w http.ResponseWriter) {
	w.Header().Set("Content-Encoding", "gzip")
	w.Header().Add("Vary", "Accept-Encoding")
}

func acceptsGzip(r *http.Request) bool {
	for element := range strings.SplitSeq(strings.ReplaceAll(r.Header.Get("Accept-Encoding"), " ", ""), ",") {
		if coding, weight, hasWeight := strings.Cut(element, ";q="); coding == "gzip" {
			quality, _ := strconv.ParseFloat(weight, 64) // A malformed weight is 0.
			return !hasWeight || quality > 0
		}
	}
	return false
}
