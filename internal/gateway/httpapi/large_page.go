package httpapi

import (
	"bufio"
	"bytes"
	"net/http"
	"runtime"
	"strconv"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/download"
	"github.com/bivane/fabric/internal/gateway/pagememo"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// maxSharedBytes exceeds the data of every page without a large snapshot. A larger page is encoded
	// for each reader while it is written, so that it is not held twice.
	maxSharedBytes = 2 * protocol.MaxMessageBytes
	// streamBytes is the memory of the buffer and the compressor of such a reader.
	streamBytes = 1 << 20
)

func (c *call) writeLargePage(body pageBody) *protocol.Error {
	worker := c.config.Gate.NewWorker(admission.Read)
	worker.Yield()
	downloads := c.config.Downloads
	if !downloads.MustDetach(body.page) {
		write := c.writeSharedPage
		if pagememo.CountDataBytes(body.page) > maxSharedBytes || c.stream != nil {
			write = c.streamPage
		}
		if failure := write(body, worker); failure != capacity.ErrNoMemory || !downloads.CanDetach(body.page) {
			return failure
		}
	}
	body.detached = downloads.Detach(c.request.Context(), c.target.DocumentID, c.target.Tenant, body.page)
	body.page.Snapshot = &wire.Snapshot{Seq: body.detached.Seq}
	defer c.config.Gate.ReleaseOutput(download.MemoryBytes)
	if !c.config.Gate.ReserveOutput(download.MemoryBytes) {
		return capacity.ErrNoMemory
	}
	return c.streamPage(body, worker)
}

func (c *call) streamPage(body pageBody, worker *capacity.Worker) *protocol.Error {
	gate, buffers := c.config.Gate, [][]byte{body.page.GetSnapshot().GetData()}
	for _, edit := range body.page.Edits {
		if len(edit.Data) > chunkBytes {
			buffers = append(buffers, edit.Data)
		}
	}
	defer gate.ReleaseBuffers(buffers...)
	defer gate.ReleaseOutput(streamBytes)
	if hasStream, hasData := gate.ReserveOutput(streamBytes), gate.HoldCachedBuffers(buffers...); !hasStream || !hasData {
		return capacity.ErrNoMemory
	}
	stream := c.openStream()
	if failure := body.writeJSON(worker.WrapWriter(stream)); failure != nil {
		return failure
	}
	stream.finishBody()
	return nil
}

// bodyPart is a part of a body in the JSON format.
type bodyPart struct {
	// plain points into a pagememo.Memo if the part is the encoding of run, and run is nil otherwise.
	plain *[]byte
	run   *pagememo.Run
}

func (c *call) writeSharedPage(body pageBody, worker *capacity.Worker) *protocol.Error {
	var parts []bodyPart
	body.visitParts(func(text string) { parts = append(parts, bodyPart{plain: new([]byte(text))}) }, func(run pagememo.Run) {
		parts = append(parts, bodyPart{run: &run, plain: c.plainRuns.GetEncoding(run, func(run pagememo.Run) []byte {
			var encoded bytes.Buffer
			writeBuffered(worker.WrapWriter(&encoded), func(output *bufio.Writer) { writeRun(output, run) })
			return encoded.Bytes()
		})})
	})
	encodings := make([]*[]byte, len(parts))
	for index, part := range parts {
		encodings[index] = part.plain
	}
	buffers, sizeBytes := listBuffers(encodings)
	isCompressed := sizeBytes >= minCompressedBytes && acceptsGzip(c.request)
	if isCompressed {
		encodings = c.compressParts(parts, worker)
		buffers, sizeBytes = listBuffers(encodings)
	}
	defer runtime.KeepAlive(encodings)
	defer c.config.Gate.ReleaseBuffers(buffers...)
	if !c.config.Gate.HoldPageBuffers(buffers...) {
		return capacity.ErrNoMemory
	}
	if isCompressed {
		announceGzip(c.response)
	}
	c.response.Header().Set("Content-Length", strconv.Itoa(sizeBytes))
	writeHeader(c.response, http.StatusOK)
	for _, buffer := range buffers {
		_, _ = worker.WrapWriter(c.response).Write(buffer) // It fails only if the client has disconnected.
	}
	return nil
}

func listBuffers(encodings []*[]byte) (buffers [][]byte, sizeBytes int) {
	for _, encoded := range encodings {
		buffers, sizeBytes = append(buffers, *encoded), sizeBytes+len(*encoded)
	}
	return buffers, sizeBytes
}
