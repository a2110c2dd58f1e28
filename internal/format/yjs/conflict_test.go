package yjs

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs/yjstest"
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
		"tombstone":             {yjstest.Encode(1, 1, 1, 0, byte(kindDeleted), 1, "text", 7, 0), false},
		"collected content":     {yjstest.Encode(1, 1, 1, 0, byte(kindGC), 7, 0), false},
		"same value":            {encodeValue(2, "kept", 1), false},
		"value that is deleted": {encodeValue(3, "deleted", 2), false},
		"value that it deletes": {slices.Concat(encodeValue(2, "kept", 2), yjstest.EncodeDeletion(2, 0, 1)), false},
		"first character":       {yjstest.EncodeInsertion(1, 0, "xbc"), true},
		"last character":        {yjstest.EncodeInsertion(1, 0, "abcd😀x"), true},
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
