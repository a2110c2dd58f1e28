package native

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/download"
	"github.com/bivane/fabric/internal/gateway/pagememo"
	"github.com/bivane/fabric/internal/gateway/socket"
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

func (p parts) countBytes() (sizeBytes int) {
	for _, part := range p {
		sizeBytes += len(part)
	}
	return sizeBytes
}

// encodeField returns a field that holds the concatenation of content.
func encodeField(number protowire.Number, content parts) parts {
	return encodeFieldStart(number, content, 0)
}

// encodeFieldStart is encodeField for a field whose last tailBytes follow separately.
func encodeFieldStart(number protowire.Number, content parts, tailBytes int) parts {
	sizeBytes := content.countBytes() + tailBytes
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

// pageDownload says where a large page goes.
type pageDownload struct {
	id         uint32
	documentID string
	tenant     admission.Tenant
	// response is nil for the page of a session.
	response *protocol.Response
	// acceptsFragments is that of the session.
	acceptsFragments bool
}

// encodeFrame returns the start of the frame whose page has content, and then tailBytes more.
func (d pageDownload) encodeFrame(page *wire.Page, content parts, tailBytes int) parts {
	body := encodeWithFields(convert.Page(page.CopyHeader(nil)), content)
	if d.response == nil {
		body = encodeFieldStart(pageField, body, tailBytes)
	} else {
		body = encodeFieldStart(responseField, encodeWithFields(d.response, encodeFieldStart(responsePageField, body, tailBytes)), tailBytes)
	}
	return encodeFieldStart(messagesField, encodeWithFields(&protocol.ServerMessage{Id: d.id}, body), tailBytes)
}

// sendLargePage waits for CPU time, so it must not run on the event loop.
func (c *connection) sendLargePage(target pageDownload, page *wire.Page) *protocol.Error {
	downloads := c.config.Downloads
	if !downloads.MustDetach(page) {
		if failure := c.sendContent(target, page, nil); failure == nil || !downloads.CanDetach(page) {
			return failure
		}
	}
	return c.sendContent(target, page.CopyHeader(page.Edits), downloads.Detach(c.socket.Context(), target.documentID, target.tenant, page))
}

// sendContent sends page, and as its last field detached, unless that is nil.
func (c *connection) sendContent(target pageDownload, page *wire.Page, detached *download.Snapshot) *protocol.Error {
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
	if detached == nil {
		frame := target.encodeFrame(page, content, 0)
		if target.acceptsFragments {
			return c.sendFragments(target.id, frame, socket.Tail{})
		}
		c.socket.Send(frame...)
		return nil
	}
	defer c.config.Gate.ReleaseOutput(download.MemoryBytes)
	if !c.config.Gate.ReserveOutput(download.MemoryBytes) {
		return capacity.ErrNoMemory
	}
	tail := socket.Tail{Reader: detached, SizeBytes: detached.SizeBytes, MemoryBytes: download.MemoryBytes}
	snapshot := encodeWithFields(&protocol.Snapshot{Seq: detached.Seq}, encodeFieldStart(snapshotDataField, nil, tail.SizeBytes))
	frame := target.encodeFrame(page, append(content, encodeFieldStart(snapshotField, snapshot, tail.SizeBytes)...), tail.SizeBytes)
	if target.acceptsFragments {
		return c.sendFragments(target.id, frame, tail)
	}
	c.socket.SendWithTail(frame, tail)
	return nil
}

// deliverLargePage runs while the subscription is paused, and then resumes it.
func (s *session) deliverLargePage(page *wire.Page) {
	c := s.connection
	target := pageDownload{id: s.id, documentID: s.documentID, tenant: s.tenant, acceptsFragments: s.acceptsFragments}
	if failure := c.sendLargePage(target, page); failure != nil {
		c.withSession(s.id, func(*session) { s.endSession(failure) })
	} else if !c.pauseIfCongested(s) {
		c.withSession(s.id, func(*session) { s.handle.Resume() })
	}
}

// sendLargeResponse sends the response of target with page.
func (c *connection) sendLargeResponse(target pageDownload, page *wire.Page) {
	if failure := c.sendLargePage(target, page); failure != nil {
		c.sendResponse(target.id, &protocol.Response{Error: failure})
	}
}
