// Package wiretest checks the functions that copy a message field by field.
package wiretest

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// RequireCopiedFields fails unless copyMessage keeps each field of T, except exactly those in omittedNames.
// A new field thus fails the test until it is either copied or listed.
func RequireCopiedFields[T proto.Message](t *testing.T, copyMessage func(T) T, omittedNames ...string) {
	t.Helper()
	var zero T
	var lostNames []string
	fields := zero.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field, original := fields.Get(index), zero.ProtoReflect().New()
		setField(original, field)
		message, _ := original.Interface().(T)
		if copied := copyMessage(message).ProtoReflect(); !copied.Has(field) || !copied.Get(field).Equal(original.Get(field)) {
			lostNames = append(lostNames, string(field.Name()))
		}
	}
	require.ElementsMatch(t, omittedNames, lostNames, "the fields that the copy omits")
}

// setField gives field a value other than its default.
func setField(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	value := message.NewField(field)
	if field.IsList() {
		value.List().Append(changeValue(value.List().NewElement()))
	} else {
		value = changeValue(value)
	}
	message.Set(field, value)
}

func changeValue(value protoreflect.Value) protoreflect.Value {
	for _, candidate := range []any{true, int32(1), int64(1), uint32(1), uint64(1), 1.0, "a", []byte("a"), protoreflect.EnumNumber(1)} {
		if reflect.TypeOf(candidate) == reflect.TypeOf(value.Interface()) {
			return protoreflect.ValueOf(candidate)
		}
	}
	return value
}
