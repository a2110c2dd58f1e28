package wire

import "google.golang.org/protobuf/encoding/protowire"

// FieldLocation holds the offsets of one field in an encoded message.
type FieldLocation struct {
	// Number is 0 if the field is malformed. End is then the length of the message.
	Number protowire.Number
	// The length of a length-delimited field is between TagEnd and ValueStart. For other fields the two are equal.
	TagEnd, ValueStart, End int
}

// LocateField returns the location of the field that starts at offset, which is less than len(message). It reads
// the commonest fields without a call, in a third of the time of protowire.ConsumeField.
func LocateField(message []byte, offset int) FieldLocation {
	if tag := message[offset]; tag >= 1<<3 && tag < 0x80 && offset+1 < len(message) {
		number, next := protowire.Number(tag>>3), int(message[offset+1])
		switch wireType := protowire.Type(tag & 7); {
		case wireType == protowire.VarintType && next < 0x80:
			return FieldLocation{number, offset + 1, offset + 1, offset + 2}
		case wireType == protowire.Fixed64Type && offset+9 <= len(message):
			return FieldLocation{number, offset + 1, offset + 1, offset + 9}
		case wireType == protowire.BytesType && next < 0x80 && offset+2+next <= len(message):
			return FieldLocation{number, offset + 1, offset + 2, offset + 2 + next}
		}
	}
	return locateAnyField(message, offset)
}

func locateAnyField(message []byte, offset int) FieldLocation {
	malformed := FieldLocation{0, len(message), len(message), len(message)}
	number, wireType, tagLength := protowire.ConsumeTag(message[offset:])
	if tagLength < 0 {
		return malformed
	}
	tagEnd := offset + tagLength
	length := protowire.ConsumeFieldValue(number, wireType, message[tagEnd:])
	if length < 0 {
		return malformed
	}
	field := FieldLocation{number, tagEnd, tagEnd, tagEnd + length}
	if wireType == protowire.BytesType {
		_, prefixLength := protowire.ConsumeVarint(message[tagEnd:])
		field.ValueStart += prefixLength
	}
	return field
}
