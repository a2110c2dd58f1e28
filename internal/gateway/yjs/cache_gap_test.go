package yjs_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

var (
	lostPaste = encodeInsertion(2, 0, "paste")
	// gapReplacement follows lostPaste. It deletes storedEdit, and inserts after that.
	gapReplacement = mergeUpdates(yjstest.Encode(1, 1, 2, len("paste"), byte(0x84), 1, 2, "new", 0), encodeDeletion(1, 0, 3))
)

func TestReplacementBehindAGapWaitsWithoutDelayingOtherChanges(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	unrelated := encodeInsertion(3, 0, "unrelated")
	f.postEdits(storedEdit, unrelated)
	deletion, typing := encodeDeletion(3, 0, 2), encodeInsertion(4, 0, "typed")
	author := f.connectClient()
	author.sendMessage(yjs.MessageSyncStep2, mergeUpdates(gapReplacement, deletion))
	author.expectWarning("missing_yjs_dependency")
	author.sendMessage(yjs.MessageUpdate, typing)
	f.waitForSeq(4)
	require.Equal(t, compactUpdates([][]byte{storedEdit, unrelated, deletion, typing}), f.mergeStored())

	f.postEdits(lostPaste)
	f.waitForSeq(6)
	require.Equal(t, compactUpdates([][]byte{storedEdit, unrelated, deletion, typing, lostPaste, gapReplacement}), f.mergeStored())
}

func TestReplacementBehindAGapOutlastsItsConnections(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	for range 2 {
		author := f.connectClient()
		author.sendMessage(yjs.MessageSyncStep2, gapReplacement)
		author.closeSocket()
		f.waitForRelease()
		require.Equal(t, storedEdit, f.mergeStored())
	}
	f.postEdits(lostPaste)
	f.waitForRelease()
	require.Equal(t, compactUpdates([][]byte{storedEdit, lostPaste, gapReplacement}), f.mergeStored())
}

func TestHocuspocusReplacementBehindAGapHasNoAckUntilItIsStored(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	p := f.dialProvider()
	p.synchronize(yjs.StateVector{1: 3}, gapReplacement)
	p.sendMessage(yjs.MessageUpdate, encodeInsertion(4, 0, "typed"))
	f.waitForSeq(2)
	require.NotContains(t, p.waitUntilRead(), p.encodeAck())
	f.postEdits(lostPaste)
	p.readUntil(p.encodeAck())
	require.True(t, bytes.Contains(f.mergeStored(), []byte("new")))
}

// journal/bugs/cache-gap-stores-half-of-a-change.md
func TestOfflineDeletionNextToAReplacementBehindAGapIsStored(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	original := encodeInsertion(1, 0, "oldneighbour")
	f.postEdits(original)
	author := f.connectClient()
	author.sendMessage(yjs.MessageSyncStep2, mergeUpdates(gapReplacement, encodeDeletion(1, len("old"), len("neighbour"))))
	author.expectWarning("missing_yjs_dependency")
	author.closeSocket()
	f.waitForRelease()
	var symptom error
	if bytes.Contains(f.mergeStored(), []byte("neighbour")) {
		symptom = errors.New("the document has the text that a separate change has deleted")
	}
	knownbug.ExpectFailure(t, symptom)
}
