package httpapi

import (
	"io"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/step"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// pageStream is the body of a page, without a length. Its write errors mean that the client has disconnected.
type pageStream struct {
	io.Writer
	// compressor is nil unless the client accepts gzip.
	compressor *gzip.Writer
}

// openStream sends the status, unless an earlier call has.
func (c *call) openStream() *pageStream {
	if c.stream != nil {
		return c.stream
	}
	c.stream = &pageStream{Writer: c.response}
	if acceptsGzip(c.request) {
		announceGzip(c.response)
		c.stream.compressor, _ = gzip.NewWriterLevel(c.response, compressionLevel) // The level is valid.
		c.stream.Writer = c.stream.compressor
	}
	writeHeader(c.response, http.StatusOK)
	return c.stream
}

// finishBody must not follow a failure, because the body would look complete.
func (s *pageStream) finishBody() {
	if s.compressor != nil {
		_ = s.compressor.Close()
	}
}

// awaitTransfer sends whitespace, which may precede JSON, until a confirmed read has its content.
func (c *call) awaitTransfer(responses <-chan *wire.Response) (*wire.Response, *protocol.Error) {
	for stream := c.openStream(); ; {
		_, _ = io.WriteString(stream, " ")
		if stream.compressor != nil {
			_ = stream.compressor.Flush()
		}
		_ = c.controller.Flush()
		select {
		case response := <-responses:
			return response, problem.FromWire(response.Error)
		case <-c.request.Context().Done():
			return nil, step.ErrCancelled
		case <-time.After(timeouts.ProgressNotice):
			if failure := c.checkStall(); failure != nil {
				return nil, failure
			}
		}
	}
}
