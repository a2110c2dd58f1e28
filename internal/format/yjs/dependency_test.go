package yjs

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

func TestHasDependencies(t *testing.T) {
	var document Document
	document.Apply(ParseValidUpdate(yjstest.EncodeInsertion(1, 0, "abc")))
	document.Apply(ParseValidUpdate(yjstest.EncodeInsertion(3, 2, "after a gap")))
	encodeAfter := func(flag byte, client, clock int) []byte {
		return yjstest.Encode(1, 1, 2, 0, flag|0x04, client, clock, "x", 0)
	}
	encodeChild := func(clock int) []byte { return yjstest.Encode(1, 1, 2, 0, byte(0x04), 0, 1, clock, "x", 0) }
	for name, c := range map[string]struct {
		data     []byte
		expected bool
	}{
		"next clock":           {yjstest.EncodeInsertion(1, 3, "d"), true},
		"gap":                  {yjstest.Encode(1, 1, 1, 4, byte(0x04), 1, "text", "x", 0), false},
		"gap from clock 0":     {yjstest.Encode(1, 1, 2, 1, byte(0x04), 1, "text", "x", 0), false},
		"origin":               {encodeAfter(flagOrigin, 1, 2), true},
		"missing origin":       {encodeAfter(flagOrigin, 1, 3), false},
		"origin behind a gap":  {encodeAfter(flagOrigin, 3, 2), false},
		"missing right origin": {encodeAfter(flagRightOrigin, 1, 3), false},
		"parent":               {encodeChild(2), true},
		"missing parent":       {encodeChild(3), false},
		"deletion":             {yjstest.EncodeDeletion(1, 0, 3), true},
		"missing deletion":     {yjstest.EncodeDeletion(1, 0, 4), false},
		"nothing new":          {yjstest.EncodeInsertion(3, 2, "after"), true},
		"filled gap":           {slices.Concat(encodeAfter(flagOrigin, 3, 5), yjstest.EncodeInsertion(3, 0, "ab")), true},
		"later dependency":     {slices.Concat(yjstest.EncodeDeletion(1, 4, 1), yjstest.EncodeInsertion(1, 4, "e"), yjstest.EncodeInsertion(1, 3, "d")), true},
	} {
		update, err := ParseClientSequence(c.data)
		require.NoError(t, err, name)
		require.Equal(t, c.expected, document.HasDependencies(update), name)
	}
}

func TestParseClientSequenceRefusesOtherData(t *testing.T) {
	valid, empty := yjstest.EncodeInsertion(1, 0, "abc"), yjstest.Encode(0, 0)
	for _, data := range [][]byte{nil, slices.Concat(valid, empty), slices.Concat(empty, valid), slices.Concat(valid, valid[:5])} {
		_, err := ParseClientSequence(data)
		require.Error(t, err, "%x", data)
	}
}

func TestPendingElementIsNoDependency(t *testing.T) {
	var document Document
	missing := yjstest.EncodeInsertion(1, 0, "abc")
	document.Apply(ParseValidUpdate(yjstest.EncodeInsertion(4, 0, "saved")))
	// Client 2 inserts after an element of missing.
	document.Apply(ParseValidUpdate(yjstest.Encode(1, 1, 2, 0, byte(0x84), 1, 2, "x", 0)))
	updates := map[string][]byte{
		"next clock": yjstest.Encode(1, 1, 2, 1, byte(0x84), 4, 0, "y", 0),
		"origin":     yjstest.Encode(1, 1, 3, 0, byte(0x84), 2, 0, "y", 0),
		"deletion":   yjstest.EncodeDeletion(2, 0, 1),
	}
	for name, data := range updates {
		require.False(t, document.HasDependencies(ParseValidUpdate(data)), name)
		require.True(t, document.HasDependencies(ParseValidUpdate(MergeValidUpdates([][]byte{data, missing}))), name)
		_, hasDependencies := document.ExtendVector(StateVector{1: 3}, ParseValidUpdate(data))
		require.True(t, hasDependencies, name)
		require.False(t, document.HasDependencies(ParseValidUpdate(data)), "%s: a check has changed the document", name)
	}
	document.Apply(ParseValidUpdate(missing))
	for name, data := range updates {
		require.True(t, document.HasDependencies(ParseValidUpdate(data)), name)
	}
}
