package yjsocket_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjsocket"
)

var (
	storedEdit  = encodeInsertion(1, 0, "old")
	offlineEdit = encodeInsertion(1, 3, "a")
	// laterChanges follow offlineEdit in the author's Y.Doc.
	laterChanges = map[string][]byte{
		"replacement":           yjs.MergeValidUpdates([][]byte{encodeInsertion(1, 4, "new"), encodeDeletion(1, 0, 3)}),
		"deletion":              encodeDeletion(1, 0, 3),
		"change of another tab": encodeInsertion(2, 0, "independent"),
	}
)

func TestChangeIsStoredInOneEditWithTheOfflineEdits(t *testing.T) {
	for name, change := range laterChanges {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			author := f.dialClient()
			author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 4}.Encode())
			author.sendMessage(yjs.MessageUpdate, change)
			author.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
			state := yjs.MergeValidUpdates([][]byte{offlineEdit, change})
			author.sendMessage(yjs.MessageSyncStep2, state)
			f.waitForSeq(2)
			require.Equal(t, state, f.service.ReadAll(documentID).Edits[1].Data)
		})
	}
}

func TestChangeOfAClientThatLeavesEarlyIsStoredOnlyWithoutOfflineEdits(t *testing.T) {
	for name, change := range laterChanges {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			sendAndLeave := func() {
				author := f.dialClient()
				author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 4}.Encode())
				author.sendMessage(yjs.MessageUpdate, change)
				author.closeSocket()
				f.waitForRelease()
			}
			sendAndLeave()
			require.EqualValues(t, 1, f.service.ReadAll(documentID).Seq)

			f.postEdits(offlineEdit)
			sendAndLeave()
			require.Equal(t, compactUpdates([][]byte{storedEdit, offlineEdit, change}), f.mergeStored())
		})
	}
}

func TestChangeWaitsForWhatItsClientHasFromAnotherTab(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	author := f.connectClient()
	author.sendMessage(yjs.MessageSyncStep2, emptyUpdate)
	// Client 2 inserts after offlineEdit, and deletes storedEdit.
	change := yjstest.Encode(1, 1, 2, 0, byte(0x84), 1, 3, "new", 1, 1, 1, 0, 3)
	author.sendMessage(yjs.MessageUpdate, change)
	author.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
	state := yjs.MergeValidUpdates([][]byte{offlineEdit, change})
	author.sendMessage(yjs.MessageSyncStep2, state)
	f.waitForSeq(2)
	require.Equal(t, state, f.service.ReadAll(documentID).Edits[1].Data)
}

func TestDeletionDoesNotOvertakeAnInsertionThatDoesNotFit(t *testing.T) {
	f := startFixture(t, gateway.Config{YjsLimits: yjsocket.Limits{RefusalDelay: 2 * time.Second}})
	f.postEdits(storedEdit)
	author := f.connectClient()
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		// As at an owner, a refusal also blocks the later edits of its client ID.
		if edits := request.GetAppend(); edits != nil && (edits.FirstClientSeq > 1 || !yjs.IsDeletion(edits.Edits[0])) {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the document is full"))
		} else {
			done(execute())
		}
	})
	author.sendMessage(yjs.MessageUpdate, offlineEdit)
	author.sendMessage(yjs.MessageUpdate, laterChanges["deletion"])
	author.expectWarning("document_too_large")
	author.expectClose(1013, "document_too_large")
	require.EqualValues(t, 1, f.service.ReadAll(documentID).Seq)
}
