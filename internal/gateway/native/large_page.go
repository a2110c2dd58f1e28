package native

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/pagememo"
	"github.com/bivane/fabric/internal/host/admission"
)

// Field numbers of ServerMessage.response, Response.page, Page.snapshot, Page.edits, Snapshot.data and Edit.data.
const (
	responseField     = 11
	responsePageField = 3
	snapshotField     = 4
	editsField        = 5
	snapshotDataField = 2
	editDataField     = 4
)

// minUncopiedBytes is the size from which the data of an edit is its own part.
const minUncopiedBytes = 16 << 10

// parts is an encoded message, or some of its fields, as buffers that are written one after another.
type parts [][]byte

// encodeField returns a field that holds the concatenation of content.
func encodeField(number protowire.Number, content parts) parts {
	sizeBytes := 0
	for _, part := range content {
		sizeBytes += len(part)
	}
	return slices.Concat(parts{protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.BytesType), uint64(sizeBytes))}, content)
}

// encodeWithFields returns message with more fields, which are encoded already.
func encodeWithFields(message protocol.Encodable, fields parts) parts {
	encoded := make([]byte, message.SizeVT())
	_, _ = message.MarshalToSizedBufferVT(encoded) // It has no failure for proto3.
	return slices.Concat(parts{encoded}, fields)
}

// encodeRun returns fields of a protocol.Page.
func encodeRun(run pagememo.Run) (fields parts) {
	if snapshot := run.Snapshot; snapshot != nil {
		return encodeField(snapshotField, encodeWithFields(&protocol.Snapshot{Seq: snapshot.Seq}, encodeField(snapshotDataField, parts{snapshot.Data})))
	}
	for edits := run.Edits; ; {
		index := slices.IndexFunc(edits, func(edit *wire.Edit) bool { return len(edit.Data) >= minUncopiedBytes })
		if index < 0 {
			return append(fields, encodeWithFields(&wire.Page{Edits: edits}, nil)...)
		}
		var header protocol.Edit
		convert.CopyEdit(&header, edits[index])
		header.Data = nil
		large := encodeField(editsField, encodeWithFields(&header, encodeField(editDataField, parts{edits[index].Data})))
		fields, edits = append(fields, encodeWithFields(&wire.Page{Edits: edits[:index]}, large)...), edits[index+1:]
	}
}

// sendLargePage sends the ServerMessage with id whose body is the result of encodeBody for the encoding of
// page. It waits for CPU time, so it must not run on the event loop.
func (c *connection) sendLargePage(id uint32, page *wire.Page, encodeBody func(page parts) parts) *protocol.Error {
	var content parts
	worker := c.config.Gate.NewWorker(admission.Read)
	for run := range pagememo.ListRuns(page) {
		worker.Yield()
		content = append(content, *c.runs.GetEncoding(run, encodeRun)...)
	}
	defer c.config.Gate.ReleaseBuffers(content...)
	if !c.config.Gate.HoldCachedBuffers(content...) {
		return capacity.ErrNoMemory
	}
	body := encodeBody(encodeWithFields(convert.Page(page.CopyHeader(nil)), content))
	c.socket.Send(encodeField(messagesField, encodeWithFields(&protocol.ServerMessage{Id: id}, body))...)
	return nil
}

// deliverLargePage runs while the subscription is paused, and then resumes it.
func (s *session) deliverLargePage(page *wire.Page) {
	c := s.connection
	if failure := c.sendLargePage(s.id, page, func(page parts) parts { return encodeField(pageField, page) }); failure != nil {
		c.withSession(s.id, func(*session) { s.endSession(failure) })
	} else if !c.pauseIfCongested(s) {
		c.withSession(s.id, func(*session) { s.handle.Resume() })
	}
}

// sendLargeResponse sends response with page.
func (c *connection) sendLargeResponse(id uint32, response *protocol.Response, page *wire.Page) {
	failure := c.sendLargePage(id, page, func(page parts) parts {
		return encodeField(responseField, encodeWithFields(response, encodeField(responsePageField, page)))
	})
	if failure != nil {
		c.sendResponse(id, &protocol.Response{Error: failure})
	}
}
