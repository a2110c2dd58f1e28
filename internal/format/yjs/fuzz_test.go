package yjs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
)

// FuzzDocument checks that no encoding of a document loses an ID of the updates that it accepted.
func FuzzDocument(f *testing.F) {
	f.Add(everyContentKind, encodeDeletion(7, 0, 1), uint8(3))
	f.Add(encodeInsertion(7, 2, "overlap"), everyContentKind, uint8(11))
	f.Add(everyContentKind, everyContentKind, uint8(6))
	f.Fuzz(func(t *testing.T, first, second []byte, clock uint8) {
		var accepted, added [][]byte
		document := loadDocument(t)
		for _, data := range [][]byte{first, second} {
			if update, err := yjs.ParseUpdate(data); err == nil {
				accepted, added = append(accepted, data), append(added, document.Apply(update).Encode())
			}
		}
		parseUpdate(t, document.EncodeDifference(yjs.StateVector{7: uint64(clock)}))
		expectedVector := document.StateVector()
		uncompacted := document.EncodeDifference(nil)
		compacted := compactDocument(t, document)
		for _, encoding := range [][][]byte{added, {uncompacted}, {compacted}, splitUpdate(t, compacted, 60)} {
			reloaded := loadDocument(t, encoding...)
			require.Equal(t, expectedVector, reloaded.StateVector())
			for _, data := range accepted {
				require.True(t, reloaded.Subtract(parseUpdate(t, data)).IsEmpty())
			}
		}
	})
}

// FuzzFrontier checks that a footprint accepts what an update does, and that a stored frontier predicts what a document does.
func FuzzFrontier(f *testing.F) {
	f.Add(everyContentKind, encodeDeletion(7, 0, 1))
	f.Add(encodeInsertion(8, 2, "late"), encodeInsertion(8, 0, "ab"))
	f.Add(encodeInsertion(8, 2, "late"), everyContentKind[:20])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		document, frontier := loadDocument(t), yjs.NewFrontier()
		for _, data := range [][]byte{first, second} {
			update, expectedErr := yjs.ParseUpdate(data)
			footprint, err := yjs.NewFootprintScan(data).Finish()
			require.Equal(t, expectedErr == nil, err == nil)
			if err != nil {
				continue
			}
			// Two contents under one ID may have different dependencies.
			if document.Subtract(update) == update {
				require.Equal(t, document.HasDependencies(update), frontier.HasDependencies(footprint))
			}
			document.Apply(update)
			frontier.Add(footprint)
			frontier, err = yjs.ParseFrontier(frontier.Encode())
			require.NoError(t, err)
		}
	})
}

// FuzzMessage checks that every accepted payload survives encoding and parsing.
func FuzzMessage(f *testing.F) {
	f.Add(encode(0, 0, string(encode(1, 7, 300))))
	f.Add(encode(1, string(encode(2, 7, 1, `{"name":"a"}`, 8, 2, "null"))))
	f.Add(encode(3))
	f.Fuzz(func(t *testing.T, data []byte) {
		messageType, payload, err := yjs.ParseMessage(data)
		if err != nil {
			return
		}
		actualType, actualPayload, err := yjs.ParseMessage(append(yjs.EncodeMessageHeader(messageType, len(payload)), payload...))
		require.NoError(t, err)
		require.Equal(t, messageType, actualType)
		require.Equal(t, payload, actualPayload)
		if vector, err := yjs.ParseStateVector(payload); err == nil {
			actual, err := yjs.ParseStateVector(vector.Encode())
			require.NoError(t, err)
			require.Equal(t, vector, actual)
		}
		if entries, err := yjs.ParseAwareness(payload, 8); err == nil {
			actual, err := yjs.ParseAwareness(yjs.EncodeAwareness(entries), 8)
			require.NoError(t, err)
			require.Equal(t, entries, actual)
		}
	})
}
