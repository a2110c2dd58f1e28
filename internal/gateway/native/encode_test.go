package native

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
)

func describeFields(message protoreflect.MessageDescriptor) (description []any) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		if name := field.FullName(); name == "bivane.wire.v1.Snapshot.is_opaque" || name == "bivane.wire.v1.Snapshot.source" ||
			name == "bivane.wire.v1.Snapshot.base" {
			continue // It is never set in a page.
		}
		if message.FullName() == "bivane.wire.v1.Page" &&
			(&protocol.Page{}).ProtoReflect().Descriptor().ReservedRanges().Has(field.Number()) {
			continue
		}
		description = append(description, field.Name(), field.Number(), field.Kind(), field.Cardinality())
		if field.Message() != nil {
			description = append(description, describeFields(field.Message()))
		}
	}
	return description
}

func TestPageSchemasMatch(t *testing.T) {
	require.Equal(t, describeFields((&protocol.Page{}).ProtoReflect().Descriptor()),
		describeFields((&wire.Page{}).ProtoReflect().Descriptor()), "pageEncoder sends clients the encoding of a wire.Page")
}

func TestPageEncoderHandlesAlternatingPages(t *testing.T) {
	var pages []*wire.Page
	for index, size := range []int{10, 20, 2000, 2 * protocol.MaxMessageBytes} {
		pages = append(pages, &wire.Page{Edits: []*wire.Edit{{Data: bytes.Repeat([]byte{byte(index)}, size)}}})
	}
	var encoder pageEncoder
	for sessionID, index := range []int{0, 0, 1, 0, 3, 0, 2, 2, 1} {
		header, data := encoder.encodeMessage(uint32(sessionID), pages[index])
		var frame protocol.ServerFrame
		require.NoError(t, frame.UnmarshalVT(append(bytes.Clone(header), data...)))
		require.EqualValues(t, sessionID, frame.Messages[0].Id)
		require.Equal(t, pages[index].Edits[0].Data, frame.Messages[0].GetPage().Edits[0].Data)
	}
}

func TestPresenceMessageHasTheEncodingOfTheClientSchema(t *testing.T) {
	require.Equal(t, describeFields((&protocol.Presence{}).ProtoReflect().Descriptor()), describeFields((&wire.Presence{}).ProtoReflect().Descriptor()))
	data := bytes.Repeat([]byte("x"), 2000)
	expected := &protocol.PresenceChanges{Changes: []*protocol.Presence{{ClientId: "a", Data: data, Subject: "s"}, {ClientId: "b", Removed: true}}}
	require.Equal(t, protocol.AppendToFrame(nil, &protocol.ServerMessage{Id: 300, Body: &protocol.ServerMessage_Presence{Presence: expected}}),
		appendPresenceMessage(nil, 300, []*wire.Presence{{ClientId: "a", Data: data, Subject: "s"}, {ClientId: "b", Removed: true}}))
}
