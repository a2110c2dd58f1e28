// Package randominput fills Protocol Buffers messages with extreme values, for tests that no input reaches a panic.
// It follows the schema, and so covers new fields.
package randominput

import (
	"math"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Generator is deterministic for a seed of Rand.
type Generator struct {
	*rand.Rand
	// Strings and Bytes are the values of such fields, and must not be empty.
	Strings []string
	Bytes   [][]byte
	// FillKnown, unless it is nil, may fill a message with a value that the receiver knows, and then returns true.
	FillKnown func(proto.Message) bool
}

// DrawElement returns one of values.
func DrawElement[T any](g Generator, values ...T) T { return values[g.IntN(len(values))] }

// DrawNumber returns a small or an extreme number.
func (g Generator) DrawNumber() uint64 {
	return DrawElement[uint64](g, 0, 1, 1, 1, 2, 3, 1<<16, math.MaxInt64, math.MaxUint64)
}

// FillMessage sets some fields of message, and of depth levels of messages in it. It keeps a oneof that is set.
func (g Generator) FillMessage(message protoreflect.Message, depth int) {
	if g.FillKnown != nil && g.FillKnown(message.Interface()) {
		return
	}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		isSet := g.IntN(3) == 0 || field.Message() != nil && g.IntN(4) > 0
		switch {
		case !isSet || field.IsMap() || depth == 0 && field.Message() != nil:
		case field.ContainingOneof() != nil && message.WhichOneof(field.ContainingOneof()) != nil:
		case field.IsList():
			for list := message.Mutable(field).List(); list.Len() == 0 || g.IntN(2) == 0; {
				list.Append(g.drawValue(field, list.NewElement(), depth))
			}
		default:
			message.Set(field, g.drawValue(field, message.NewField(field), depth))
		}
	}
}

func (g Generator) drawValue(field protoreflect.FieldDescriptor, empty protoreflect.Value, depth int) protoreflect.Value {
	number := g.DrawNumber()
	switch empty.Interface().(type) {
	case protoreflect.Message:
		g.FillMessage(empty.Message(), depth-1)
		return empty
	case bool:
		return protoreflect.ValueOfBool(true)
	case string:
		return protoreflect.ValueOfString(DrawElement(g, g.Strings...))
	case []byte:
		return protoreflect.ValueOfBytes(DrawElement(g, g.Bytes...))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(g.IntN(field.Enum().Values().Len() + 1)))
	case int32:
		return protoreflect.ValueOfInt32(int32(number))
	case uint32:
		return protoreflect.ValueOfUint32(uint32(number))
	case int64:
		return protoreflect.ValueOfInt64(int64(number))
	case uint64:
		return protoreflect.ValueOfUint64(number)
	default:
		return empty
	}
}
