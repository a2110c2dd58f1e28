package wire_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/bivane/fabric/client/protocol"
	_ "github.com/bivane/fabric/internal/format/wire"
	_ "github.com/bivane/fabric/internal/operations/backup/archive"
)

const releasedSchemaPath = "testdata/released_schema.txt"

var shouldWriteSchema = flag.Bool("write-schema", false, "record the current fields and enum values as released")

// Stored data, backups, and the nodes and clients of a release depend on these numbers and types.
func TestReleasedFieldsKeepTheirNumbersAndTypes(t *testing.T) {
	var current []string
	for file := range protoregistry.GlobalFiles.RangeFiles {
		if strings.HasPrefix(file.Path(), "bivane/") {
			current = append(current, describeScope(file)...)
		}
	}
	slices.Sort(current)
	if *shouldWriteSchema {
		require.NoError(t, os.WriteFile(releasedSchemaPath, []byte(strings.Join(current, "")), 0o644))
	}
	released, err := os.ReadFile(releasedSchemaPath)
	require.NoError(t, err)
	require.NotEmpty(t, released)
	for line := range strings.Lines(string(released)) {
		if !slices.Contains(current, line) {
			t.Errorf("the schema has lost or changed %s", line)
		}
	}
}

// scope is a file or a message.
type scope interface {
	Enums() protoreflect.EnumDescriptors
	Messages() protoreflect.MessageDescriptors
}

// describeScope returns a line for each enum value and field that is declared in parent.
func describeScope(parent scope) (lines []string) {
	for enumIndex := range parent.Enums().Len() {
		values := parent.Enums().Get(enumIndex).Values()
		for index := range values.Len() {
			lines = append(lines, fmt.Sprintln(values.Get(index).FullName(), values.Get(index).Number()))
		}
	}
	for messageIndex := range parent.Messages().Len() {
		message := parent.Messages().Get(messageIndex)
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			lines = append(lines, fmt.Sprintln(field.FullName(), field.Number(), field.Cardinality(), getTypeName(field)))
		}
		lines = append(lines, describeScope(message)...)
	}
	return lines
}

func getTypeName(field protoreflect.FieldDescriptor) string {
	if message := field.Message(); message != nil {
		return string(message.Name())
	}
	return field.Kind().String()
}
