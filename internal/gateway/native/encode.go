package native

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/socket"
)

// Field numbers of ServerFrame.messages, of id, page and presence in ServerMessage, and of PresenceChanges.changes.
const (
	messagesField = 1
	idField       = 1
	pageField     = 5
	presenceField = 6
	changesField  = 1
)

// scratch is a buffer whose content Conn.Send copies, so it can be reused at once.
type scratch [socket.MaxCopiedBytes]byte

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func (c *connection) sendMessage(message *protocol.ServerMessage) { c.sendAnswer(message, nil) }

// sendAnswer sends a message that has failure, which may be nil. The refusals of a flood share their writes.
func (c *connection) sendAnswer(message *protocol.ServerMessage, failure *protocol.Error) {
	c.config.CountError(failure)
	buffer := scratchPool.Get().(*scratch)
	if encoded := protocol.AppendToFrame(buffer[:0], message); failure.GetCode() == protocol.CodeOverloaded {
		c.socket.SendDelivery(encoded)
	} else {
		c.socket.Send(encoded)
	}
	scratchPool.Put(buffer)
}

// enqueueMessage is sendMessage with socket.Conn.Enqueue.
func (c *connection) enqueueMessage(message *protocol.ServerMessage) {
	c.socket.Enqueue(protocol.AppendToFrame(nil, message))
}

// pageEncoder lets all sessions of a fan-out, which receive one page in turn, share its encoding. The
// event loop owns it.
type pageEncoder struct {
	page                     *wire.Page
	data                     []byte
	headerBuffer, dataBuffer scratch
}

// encodePage returns page as an encoded protocol.Page, which has the same fields.
func (e *pageEncoder) encodePage(page *wire.Page) []byte {
	if page == e.page {
		return e.data
	}
	data := append(e.dataBuffer[:0], make([]byte, page.SizeVT())...)
	_, _ = page.MarshalToSizedBufferVT(data) // It has no failure for proto3.
	e.page, e.data = page, data
	return data
}

// encodeMessage returns the parts of the message that delivers page to one session. Those that
// Conn.Send copies are valid until the next call.
func (e *pageEncoder) encodeMessage(sessionID uint32, page *wire.Page) (header, data []byte) {
	data = e.encodePage(page)
	return appendMessageHeader(e.headerBuffer[:0], sessionID, pageField, len(data)), data
}

// appendMessageHeader appends what precedes the bodyBytes of a ServerMessage's body in a frame.
func appendMessageHeader(header []byte, sessionID uint32, bodyField protowire.Number, bodyBytes int) []byte {
	size := protowire.SizeTag(idField) + protowire.SizeVarint(uint64(sessionID)) + protowire.SizeTag(bodyField) + protowire.SizeBytes(bodyBytes)
	header = protowire.AppendVarint(protowire.AppendTag(header, messagesField, protowire.BytesType), uint64(size))
	header = protowire.AppendVarint(protowire.AppendTag(header, idField, protowire.VarintType), uint64(sessionID))
	return protowire.AppendVarint(protowire.AppendTag(header, bodyField, protowire.BytesType), uint64(bodyBytes))
}

// appendPresenceMessage encodes each change as a protocol.Presence, which has the same fields.
func appendPresenceMessage(message []byte, sessionID uint32, changes []*wire.Presence) []byte {
	bodyBytes := 0
	for _, change := range changes {
		bodyBytes += protowire.SizeTag(changesField) + protowire.SizeBytes(change.SizeVT())
	}
	message = slices.Grow(appendMessageHeader(message, sessionID, presenceField, bodyBytes), bodyBytes)
	for _, change := range changes {
		size := change.SizeVT()
		message = protowire.AppendVarint(protowire.AppendTag(message, changesField, protowire.BytesType), uint64(size))
		message = message[:len(message)+size]
		_, _ = change.MarshalToSizedBufferVT(message) // It fills the end, and has no failure for proto3.
	}
	return message
}
