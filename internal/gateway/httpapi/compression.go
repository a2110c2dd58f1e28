package httpapi

import (
	"io"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/bivane/fabric/client/protocol"
)

// minCompressedBytes is the size of a page from which base64 costs a 1 Mbit/s link over a second.
const minCompressedBytes = 512 << 10

// Huffman coding alone removes the third that base64 adds, several times faster than a search for matches.
var compressorPool = sync.Pool{New: func() any {
	compressor, _ := gzip.NewWriterLevel(nil, gzip.HuffmanOnly) // The level is valid.
	return compressor
}}

// openPageBody selects the encoding of a response with page, and returns the writer of its content.
func (c *call) openPageBody(page *protocol.Page) (body io.Writer, finish func()) {
	if !acceptsGzip(c.request.Header.Get("Accept-Encoding")) || page.SizeVT() < minCompressedBytes {
		return c.response, func() {}
	}
	c.response.Header().Set("Content-Encoding", "gzip")
	c.response.Header().Add("Vary", "Accept-Encoding")
	compressor := compressorPool.Get().(*gzip.Writer)
	compressor.Reset(c.response)
	return compressor, func() {
		_ = compressor.Close() // It fails only if the client has disconnected.
		compressor.Reset(nil)
		compressorPool.Put(compressor)
	}
}

func acceptsGzip(acceptEncoding string) bool {
	for element := range strings.SplitSeq(strings.ReplaceAll(acceptEncoding, " ", ""), ",") {
		if coding, weight, hasWeight := strings.Cut(element, ";q="); coding == "gzip" {
			quality, _ := strconv.ParseFloat(weight, 64) // A malformed weight is 0.
			return !hasWeight || quality > 0
		}
	}
	return false
}
