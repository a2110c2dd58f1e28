package yjs

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

func TestHasConflict(t *testing.T) {
	encodeValue := func(client int, key string, value byte) []byte {
		const tagInteger = byte(125)
		return yjstest.Encode(1, 1, client, 0, byte(kindAny)|flagMapKey, 1, "map", key, 1, tagInteger, value, 0)
	}
	stored := [][]byte{
		yjstest.EncodeInsertion(1, 3, "d😀f"), yjstest.EncodeInsertion(1, 0, "abc"), yjstest.EncodeDeletion(1, 1, 1),
		encodeValue(2, "kept", 1), encodeValue(3, "deleted", 1), yjstest.EncodeDeletion(3, 0, 1),
	}
	cases := map[string]struct {
		data     []byte
		expected bool
	}{
		"other client":          {yjstest.EncodeInsertion(4, 0, "xyz"), false},
		"next clock":            {yjstest.EncodeInsertion(1, 7, "g"), false},
		"longer run":            {yjstest.EncodeInsertion(1, 0, "abcd😀fg"), false},
		"part of a run":         {yjstest.EncodeInsertion(1, 2, "cd"), false},
		"divided pair":          {yjstest.EncodeInsertion(1, 3, "d\ufffd\ufffdf"), false},
		"high half":             {yjstest.EncodeInsertion(1, 3, "d\ufffd"), false},
		"low half":              {yjstest.EncodeInsertion(1, 5, "\ufffdf"), false},
		"tombstone":             {yjstest.Encode(1, 1, 1, 0, byte(kindDeleted), 1, "text", 7, 0), false},
		"collected content":     {yjstest.Encode(1, 1, 1, 0, byte(kindGC), 7, 0), false},
		"same value":            {encodeValue(2, "kept", 1), false},
		"value that is deleted": {encodeValue(3, "deleted", 2), false},
		"value that it deletes": {slices.Concat(encodeValue(2, "kept", 2), yjstest.EncodeDeletion(2, 0, 1)), false},
		"first character":       {yjstest.EncodeInsertion(1, 0, "xbc"), true},
		"last character":        {yjstest.EncodeInsertion(1, 0, "abcd😀x"), true},
		"low surrogate":         {yjstest.EncodeInsertion(1, 3, "d😁f"), true},
		"high surrogate":        {yjstest.EncodeInsertion(1, 3, "d\U0001F200f"), true},
		"U+FFFD for a letter":   {yjstest.EncodeInsertion(1, 3, "d😀\ufffd"), true},
		"root type":             {yjstest.Encode(1, 1, 1, 0, byte(kindString), 1, "title", "a", 0), true},
		"origin":                {yjstest.Encode(1, 1, 1, 2, byte(kindString)|flagOrigin, 1, 0, "c", 0), true},
		"right origin":          {yjstest.Encode(1, 1, 1, 2, byte(kindString)|flagOrigin|flagRightOrigin, 1, 1, 0, 0, "c", 0), true},
		"kind":                  {yjstest.Encode(1, 1, 1, 0, byte(kindBinary), 1, "text", "a", 0), true},
		"value":                 {encodeValue(2, "kept", 2), true},
		"key":                   {encodeValue(3, "other", 1), true},
	}
	for _, isCompacted := range []bool{false, true} {
		var document Document
		for _, data := range stored {
			document.Apply(ParseValidUpdate(data))
		}
		if isCompacted {
			_, err := document.Compact()
			require.NoError(t, err)
		}
		for name, c := range cases {
			update, err := ParseClientSequence(c.data)
			require.NoError(t, err, name)
			require.Equal(t, c.expected, document.HasConflict(update), "%s, isCompacted %t", name, isCompacted)
		}
	}
}

func TestHasConflictComparesDecodedValues(t *testing.T) {
	const (
		object, array, integer = byte(tagObject), byte(tagArray), byte(tagInteger)
		trueTag, falseTag      = byte(tagTrue), byte(tagFalse)
	)
	encode := yjstest.Encode
	encodeFloat32 := func(number float32) []byte {
		return binary.BigEndian.AppendUint32([]byte{1, tagFloat32}, math.Float32bits(number))
	}
	encodeFloat64 := func(number float64) []byte {
		return binary.BigEndian.AppendUint64([]byte{1, tagFloat64}, math.Float64bits(number))
	}
	encodeBigInteger := func(number int64) []byte {
		return binary.BigEndian.AppendUint64([]byte{1, tagBigInteger}, uint64(number))
	}
	// The contents of a group are equal, and differ from those of every other group.
	groupsByKind := map[contentKind][][][]byte{
		kindAny: {
			{
				encode(1, object, 2, "2", trueTag, "1", falseTag), encode(1, object, 2, "1", falseTag, "2", trueTag),
				encode(1, object, 4, "1", trueTag, "1", falseTag, "2", trueTag, "__proto__", trueTag),
			},
			{encode(1, object, 2, "1", trueTag, "2", falseTag)},
			{encode(1, integer, byte(0xC1), 1), encodeFloat32(-65), encodeFloat64(-65), encodeBigInteger(-65)},
			{encode(1, integer, byte(0x81), 1), encodeFloat64(65)},
			{encode(1, integer, 0), encode(1, integer, 0x40)},
			{encodeFloat32(float32(math.NaN())), encodeFloat64(math.NaN())},
			{encodeBigInteger(1 << 60)}, {encodeBigInteger(1<<60 + 1)},
			{encode(1, array, 2, trueTag, falseTag)}, {encode(1, array, 2, falseTag, trueTag)},
			{encode(1, array, 0)}, {encode(1, object, 0)},
			{encode(1, byte(tagString), "a")}, {encode(1, byte(tagBytes), "a")},
			{encode(2, trueTag, trueTag)}, {encode(2, trueTag, falseTag)},
		},
		kindEmbed: {
			{encode(`{"a":[1,{}],"b":"é"}`), encode(`{"b": "\u00e9", "a": [1.0, {}]}`)},
			{encode(`{"a":[1,{}],"b":"e"}`)}, {encode(`{"a":[{},1],"b":"é"}`)},
			{encode("null"), encode("1e999")}, {encode("true")}, {encode("false")},
			{encode(`"\ud83d"`), encode(` "\uD83D"`)}, {encode(`"\ud83e"`)}, {encode(`"\ude00"`)}, {encode(`"\ufffd"`), encode("\"\ufffd\"")},
			{encode(`"\ud83d\ufffd"`)}, {encode(`"\ufffd\ud83d"`)}, {encode(`{"\ud83d":1}`)}, {encode(`{"\ud83e":1}`)},
			{encode(`[1,"\ud83d\ud83d\ude00\\ud83d"]`), encode(`[1, "\ud83d😀\u005cud83d"]`)},
		},
		kindJSON:   {{encode(2, "undefined", "10"), encode(2, "undefined", "1e1")}, {encode(2, "undefined", "1")}, {encode(1, "null")}},
		kindFormat: {{encode("a", "1"), encode("a", "1.0")}, {encode("a", "2")}, {encode("b", "1")}},
		kindBinary: {{encode("1")}, {encode("1.0")}},
		kindType:   {{encode(typeXMLElement, "a")}, {encode(typeXMLElement, "b")}},
		kindDocument: {
			{
				encode("a", object, 0), encode("a", object, 1, "meta", trueTag),
				encode("a", object, 4, "gc", trueTag, "encoding", integer, 1, "autoLoad", falseTag, "shouldLoad", falseTag),
			},
			{encode("a", object, 1, "gc", falseTag)}, {encode("a", object, 1, "autoLoad", trueTag)},
			{encode("b", object, 1, "meta", trueTag)}, {encode("b", object, 1, "meta", falseTag)},
		},
	}
	for kind, groups := range groupsByKind {
		groupIndexes := map[*Update]int{}
		for index, group := range groups {
			for _, content := range group {
				update, err := ParseClientSequence(encode(1, 1, 1, 0, byte(kind), 1, "root", content, 0))
				require.NoError(t, err, "%q", content)
				groupIndexes[update] = index
			}
		}
		for stored, storedIndex := range groupIndexes {
			var document Document
			document.Apply(ParseValidUpdate(stored.Encode()))
			for added, addedIndex := range groupIndexes {
				require.Equal(t, storedIndex != addedIndex, document.HasConflict(added), "%q and %q", stored.Encode(), added.Encode())
			}
		}
	}
}

func TestHasConflictFindsSmallDifferences(t *testing.T) {
	encodeSubdocument := func(options ...any) []byte {
		return yjstest.Encode(1, 1, 1, 0, byte(kindDocument), 1, "root", "a", byte(tagObject), yjstest.Encode(options...), 0)
	}
	var document Document
	document.Apply(ParseValidUpdate(encodeSubdocument(1, "meta", byte(tagTrue))))
	update, err := ParseClientSequence(encodeSubdocument(0))
	require.NoError(t, err)
	var symptom error
	if !document.HasConflict(update) {
		symptom = errors.New("HasConflict is false for a subdocument with and without meta")
	}
	knownbug.ExpectFailure(t, symptom)
}
