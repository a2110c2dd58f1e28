package client

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/client/protocol"
)

// decodeFrame appends the messages of a ServerFrame to messages. They keep no reference to data.
//
// The generated decoder makes five allocations for each page and three for each edit, which is most of
// a subscriber's work. So pages in the usual encoding are decoded here, and it handles all else.
func decodeFrame(messages []*protocol.ServerMessage, data []byte) ([]*protocol.ServerMessage, error) {
	fields := fieldReader(data)
	for encoded := fields.readBytes(1); encoded != nil; encoded = fields.readBytes(1) {
		message := decodePageMessage(encoded)
		if message == nil {
			message = &protocol.ServerMessage{}
			if err := message.UnmarshalVT(encoded); err != nil {
				return nil, err
			}
		}
		messages = append(messages, message)
	}
	frame := protocol.ServerFrame{Messages: messages}
	err := frame.UnmarshalVT(fields)
	return frame.Messages, err
}

// pageMessage holds the nested structs of a page with one edit.
type pageMessage struct {
	message      protocol.ServerMessage
	body         protocol.ServerMessage_Page
	page         protocol.Page
	editPointers [1]*protocol.Edit
	edits        [1]protocol.Edit
}

// decodePageMessage returns nil unless fields is a page or the response to a read, in ascending field order.
func decodePageMessage(fields fieldReader) *protocol.ServerMessage {
	id, pageFields, responseFields := fields.readVarint(1), fields.readBytes(5), fields.readBytes(11)
	var response *protocol.Response
	if responseFields != nil {
		if pageFields != nil {
			return nil
		}
		response, pageFields = decodeReadResponse(responseFields)
	}
	if pageFields == nil || len(fields) > 0 {
		return nil
	}
	m := &pageMessage{}
	if !m.decodePage(pageFields) {
		return nil
	}
	m.message.Id, m.message.Body, m.body.Page = uint32(id), &m.body, &m.page
	if response != nil {
		m.message.Body, response.Page = &protocol.ServerMessage_Response{Response: response}, &m.page
	}
	return &m.message
}

// decodeReadResponse returns the response without its page, and the page's fields, or nil for those.
func decodeReadResponse(fields fieldReader) (*protocol.Response, fieldReader) {
	response := &protocol.Response{}
	if response.UnmarshalVT(fields.readFieldsBefore(3)) != nil {
		return nil, nil
	}
	if pageFields := fields.readBytes(3); len(fields) == 0 {
		return response, pageFields
	}
	return nil, nil
}

// decodePage reports whether it could decode pageFields.
func (m *pageMessage) decodePage(pageFields fieldReader) bool {
	m.page.Seq, m.page.Epoch, m.page.Owner = pageFields.readVarint(1), pageFields.readVarint(2), string(pageFields.readBytes(3))
	if others := pageFields.readFieldsBefore(5); len(others) > 0 && m.page.UnmarshalVT(others) != nil {
		return false
	}
	editCount, rest := 0, pageFields
	for rest.readBytes(5) != nil {
		editCount++
	}
	edits := slices.Grow(m.edits[:0], editCount)[:editCount]
	var clientID, subject string
	m.page.Edits, pageFields = slices.Grow(m.editPointers[:0], editCount), bytes.Clone(pageFields)
	for index := range edits {
		edit, editFields := &edits[index], pageFields.readBytes(5)
		edit.Seq = editFields.readVarint(1)
		if encodedID := editFields.readBytes(2); string(encodedID) != clientID {
			clientID = string(encodedID)
		}
		edit.ClientId, edit.ClientSeq, edit.Data = clientID, editFields.readVarint(3), editFields.readBytes(4)
		if encodedSubject := editFields.readBytes(5); string(encodedSubject) != subject {
			subject = string(encodedSubject)
		}
		edit.Subject = subject
		if len(editFields) > 0 {
			return false
		}
		m.page.Edits = append(m.page.Edits, edit)
	}
	if rest.hasTag(6, protowire.VarintType) {
		m.page.HistoryId = rest.readVarint(6)
	}
	return len(rest) == 0 || m.page.UnmarshalVT(rest) == nil
}

// fieldReader is the unread part of a message. Its methods consume the next field if that is well-formed
// and has the given number, below 16, and type. Otherwise they return the zero value.
type fieldReader []byte

func (r *fieldReader) hasTag(number protowire.Number, wireType protowire.Type) bool {
	return len(*r) > 0 && uint64((*r)[0]) == protowire.EncodeTag(number, wireType)
}

// readFieldsBefore consumes and returns the well-formed fields before the first one with number.
func (r *fieldReader) readFieldsBefore(number protowire.Number) fieldReader {
	for start := *r; ; {
		actual, _, size := protowire.ConsumeField(*r)
		if size < 0 || actual == number {
			return start[:len(start)-len(*r)]
		}
		*r = (*r)[size:]
	}
}

func (r *fieldReader) readVarint(number protowire.Number) uint64 {
	if r.hasTag(number, protowire.VarintType) {
		if value, size := protowire.ConsumeVarint((*r)[1:]); size > 0 {
			*r = (*r)[1+size:]
			return value
		}
	}
	return 0
}

func (r *fieldReader) readBytes(number protowire.Number) fieldReader {
	if r.hasTag(number, protowire.BytesType) {
		if value, size := protowire.ConsumeBytes((*r)[1:]); size > 0 {
			*r = (*r)[1+size:]
			return slices.Clip(value)
		}
	}
	return nil
}
