package yjs_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

var (
	encode          = yjstest.Encode
	encodeInsertion = yjstest.EncodeInsertion
	encodeDeletion  = yjstest.EncodeDeletion
)

// everyContentKind has one struct of each kind, and a deletion.
var everyContentKind = encode(1, 11, 7, 0,
	7, 1, "root", 3, "p",
	4, 0, 7, 0, "a😀b",
	byte(0x82), 7, 4, 2, `{"a":[1]}`, "undefined",
	byte(0x83), 7, 6, "bytes",
	byte(0xC5), 7, 1, 7, 2, `{"image":1}`,
	byte(0x46), 7, 1, "bold", "true",
	byte(0x28), 1, "map", "key", 2, 118, 1, "k", 117, 2, 125, 5, 120, 119, "text",
	10, 3,
	9, 1, "array", "guid", 118, 0,
	byte(0x81), 8, 0, 2,
	0, 4,
	1, 7, 1, 3, 3)

func encodeRootItem(kind int, content ...any) []byte {
	return encode(1, 1, 7, 0, kind, 1, "root", encode(content...), 0)
}

func parseUpdate(t testing.TB, data []byte) *yjs.Update {
	update, err := yjs.ParseUpdate(data)
	require.NoError(t, err)
	return update
}

func TestParseUpdateNamesTheDefect(t *testing.T) {
	for _, test := range []struct {
		expectedError string
		data          []byte
	}{
		{"trailing bytes", encode(0, 0, 1)},
		{"above 2^53-1", encodeInsertion(1<<53, 0, "a")},
		{"truncated", encode(1 << 50)},
		{"not valid UTF-8", encodeInsertion(7, 0, "\xed\xa0\xbd")},
		{"struct 7:0 has invalid length 0", encodeInsertion(7, 0, "")},
		{"invalid length 2", encodeInsertion(7, 1<<53-2, "ab")},
		{"deletion 7:3 has invalid length 0", encodeDeletion(7, 3, 0)},
		{"later struct", encode(1, 1, 7, 5, byte(0x84), 7, 5, "a", 0)},
		{"later struct", encode(1, 1, 7, 5, byte(0x44), 7, 6, "a", 0)},
		{"later struct", encode(1, 1, 7, 5, 4, 0, 7, 9, "a", 0)},
		{"client 7 is listed twice", encode(2, 1, 7, 0, 0, 1, 1, 7, 1, 0, 1, 0)},
		{"has item flags", encode(1, 1, 7, 0, byte(0x80), 1, 0)},
		{"unknown content kind 11", encodeRootItem(11)},
		{"unknown shared type 7", encodeRootItem(7, 7)},
		{"unknown value tag 5", encodeRootItem(8, 1, 5)},
		{"not valid JSON", encodeRootItem(6, "bold", "{")},
		{"options are not an object", encodeRootItem(9, "guid", 126)},
		{"value is nested deeper", encodeRootItem(8, 1, bytes.Repeat([]byte{117, 1}, 100_000), 126)},
		{"JSON is nested deeper", encodeRootItem(5, strings.Repeat("[", 600)+strings.Repeat("]", 600))},
	} {
		_, err := yjs.ParseUpdate(test.data)
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestBracketsInJSONStringsAreNotNesting(t *testing.T) {
	require.True(t, parseUpdate(t, encodeRootItem(5, `"\"`+strings.Repeat("[", 2000)+`"`)).HasInsertions())
}

func TestEveryTruncationIsRefused(t *testing.T) {
	parseUpdate(t, everyContentKind)
	for length := range everyContentKind {
		_, err := yjs.ParseUpdate(everyContentKind[:length])
		require.Error(t, err, "length %d", length)
	}
}

func splitUpdate(t *testing.T, data []byte, maxBytes int) (parts [][]byte) {
	for pieces := parseUpdate(t, data).Divide(nil); !pieces.IsEmpty(); {
		var part []byte
		part, pieces = pieces.CutPart(maxBytes)
		parts = append(parts, part)
	}
	return parts
}

func TestPartsRespectTheLimitAndDivideNoCharacter(t *testing.T) {
	const maxBytes = 40_000
	var updates [][]byte
	for client := range 4 {
		text := strings.Repeat("😀é語", 20_000) + strings.Repeat("a", client)
		updates = append(updates, encodeInsertion(client, 0, strings.Repeat("a", client)+text), encodeDeletion(client, client+2, 1))
	}
	updates = append(updates, encodeInsertion(5, 0, "😀b"))
	whole := compactDocument(t, loadDocument(t, updates...))
	parts := splitUpdate(t, whole, maxBytes)
	for _, part := range parts {
		require.LessOrEqual(t, len(part), maxBytes)
	}
	require.Empty(t, loadDocument(t, parts[:len(parts)-1]...).StateVector())
	require.Equal(t, whole, compactDocument(t, loadDocument(t, parts...)))
}

func TestMeasuredCostEqualsThatOfTheParsedUpdate(t *testing.T) {
	for _, data := range [][]byte{everyContentKind, encodeInsertion(1, 0, "abc"), encodeDeletion(1, 1, 2)} {
		require.Equal(t, parseUpdate(t, data).MemoryBytes(), yjs.MeasureUpdate(data, nil).RetainedBytes)
		require.Less(t, yjs.MeasureUpdate(data[:len(data)-1], nil).RetainedBytes, parseUpdate(t, data).MemoryBytes())
	}
}
