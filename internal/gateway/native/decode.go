package native

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/bivane/fabric/client/protocol"
)

// maxFieldCount bounds the fields of a ClientMessage and its body. Decoding would otherwise turn
// each 2-byte empty edit of a 4 MiB message into a 24-byte slice.
const maxFieldCount = 2 * protocol.MaxUnacknowledgedEdits

// lastBodyField is the highest field number of ClientMessage.body.
const lastBodyField = 8

// bodyTagPrefixBytes of a ClientMessage hold its ID and the tag of its body.
const bodyTagPrefixBytes = 16

func newViolation(format string, arguments ...any) *protocol.Error {
	return protocol.NewError(protocol.CodeProtocolViolation, format, arguments...)
}

// readMessageSize reads the tag and length of the next message of a ClientFrame, which is never held in
// memory as a whole. It returns io.EOF at the end of the frame.
func readMessageSize(frame io.ByteReader) (int64, error) {
	tag, err := binary.ReadUvarint(frame)
	if err != nil {
		return 0, err
	}
	if tag != protowire.EncodeTag(messagesField, protowire.BytesType) {
		return 0, newViolation("the ClientFrame has the unknown tag %d", tag)
	}
	size, err := binary.ReadUvarint(frame)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return int64(min(size, math.MaxInt64)), err
}

// isSessionMessage reports whether the ClientMessage that starts with prefix has a body that only an open session uses.
func isSessionMessage(prefix []byte) bool {
	fields := (*protocol.ClientMessage)(nil).ProtoReflect().Descriptor().Fields()
	if number, _, size := protowire.ConsumeField(prefix); number == fields.ByName("id").Number() {
		prefix = prefix[size:]
	}
	number, _, _ := protowire.ConsumeTag(prefix)
	body := fields.ByNumber(number)
	return body != nil && slices.Contains([]protoreflect.Name{"append", "set_presence", "broadcast", "refresh_token"}, body.Name())
}

// decodeMessage decodes data into message, which keeps no reference to data.
func decodeMessage(data []byte, message *protocol.ClientMessage) error {
	if len(data) > 2*maxFieldCount && countFields(data, 2) > maxFieldCount {
		return newViolation("the message has more than %d fields; an Append has at most %d edits",
			maxFieldCount, protocol.MaxUnacknowledgedEdits)
	}
	if err := message.UnmarshalVT(data); err != nil {
		return newViolation("the ClientMessage is malformed: %v", err)
	}
	if failure := checkFields(message); failure != nil {
		return newViolation("%s", failure.Message)
	}
	return nil
}

// countFields counts the fields of a message and of its submessages, depth levels deep. Each byte
// that it cannot parse counts as a field, because the generated decoder is more lenient.
func countFields(data []byte, depth int) (count int) {
	for ; len(data) > 0 && count <= maxFieldCount; count++ {
		_, wireType, tagSize := protowire.ConsumeTag(data)
		number, _, fieldSize := protowire.ConsumeField(data)
		if fieldSize < 0 {
			return count + len(data)
		}
		if depth > 1 && wireType == protowire.BytesType && number <= lastBodyField {
			submessage, _ := protowire.ConsumeBytes(data[tagSize:])
			count += countFields(submessage, depth-1)
		}
		data = data[fieldSize:]
	}
	return count
}

// checkFields refuses a message with a field that this node does not know. The field may be a condition
// of a later version, without which the message must not take effect.
func checkFields(message proto.Message) *protocol.Error {
	reflected := message.ProtoReflect()
	if unknown := reflected.GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return protocol.NewError(protocol.CodeInvalidRequest, "this node does not know field %d of %s", number, reflected.Descriptor().Name())
	}
	return nil
}

// checkOperationFields applies checkFields to request and to its operation.
func checkOperationFields(request *protocol.Request) *protocol.Error {
	reflected := request.ProtoReflect()
	if operation := reflected.WhichOneof(reflected.Descriptor().Oneofs().ByName("operation")); operation != nil {
		return cmp.Or(checkFields(request), checkFields(reflected.Get(operation).Message().Interface()))
	}
	return checkFields(request)
}
