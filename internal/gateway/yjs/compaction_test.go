package yjs_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
)

var compactableEdits = createCompactableEdits(1)

// createCompactableEdits inserts 100 KB and deletes all but the first character.
func createCompactableEdits(client int) [][]byte {
	return [][]byte{encodeInsertion(client, 0, strings.Repeat("x", 100_000)), encodeDeletion(client, 1, 99_999)}
}

func (f *fixture) waitForSnapshot(seq uint64) {
	f.waitUntil("the snapshot is stored", func() bool { return f.service.ReadAll(documentID).Snapshot.GetSeq() == seq })
}

func TestOpenDocumentIsCompactedRepeatedly(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.connectClient()
	var all [][]byte
	for client := range 3 {
		edits := createCompactableEdits(client)
		f.postEdits(edits...)
		all = append(all, edits...)
		f.waitForSnapshot(uint64(len(all)))
	}
	require.Equal(t, compactUpdates(all), f.service.ReadAll(documentID).Snapshot.Data)
}

func TestDeletionAloneCausesACompaction(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	retained := createCompactableEdits(2)
	f.postEdits(retained[0], compactableEdits[0], compactableEdits[1])
	f.connectClient()
	f.waitForSnapshot(3)
	f.postEdits(retained[1])
	f.waitForSnapshot(4)
}

func TestDelayedSnapshotLosesNoLaterEdit(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(compactableEdits...)
	delayed := make(chan func(), 1)
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetSnapshot().GetSeq() == 2 {
			delayed <- func() { done(execute()) }
		} else {
			done(execute())
		}
	})
	f.connectClient()
	writeOldSnapshot := <-delayed

	f.postEdits(createCompactableEdits(2)...)
	f.startGateway(gateway.Config{}).connectClient().closeSocket()
	f.waitForSnapshot(4)
	f.postEdits(encodeInsertion(3, 0, "latest"))
	expected := f.mergeStored()
	f.service.Run(writeOldSnapshot)
	_, actual := f.startGateway(gateway.Config{}).syncClient()
	require.Equal(t, expected, actual)
}

func TestInvalidEditIsWithheldAndNeverCompacted(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	open, invalid := f.connectClient(), []byte("not a Yjs update")
	f.postEdits(invalid, compactableEdits[0], compactableEdits[1])
	open.expectMessage(yjs.MessageUpdate, compactableEdits[0])
	open.expectMessage(yjs.MessageUpdate, compactableEdits[1])
	open.closeSocket()
	f.waitForRelease()
	require.EqualValues(t, 1, f.getMetric("bivane_yjs_invalid_edits_total"))
	require.Contains(t, f.sendRequest(http.MethodPost, "/yjs/notes", nil, http.StatusConflict), "seq 1 is not a Yjs v1 update")

	_, update := f.syncClient()
	require.Equal(t, compactUpdates(compactableEdits), update)
	stored := f.service.ReadAll(documentID)
	require.Nil(t, stored.Snapshot)
	require.Equal(t, invalid, stored.Edits[0].Data)
}

func TestCompactionOnRequest(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.sendRequest(http.MethodPost, "/yjs/notes", nil, http.StatusNotFound)
	for client := range 15 {
		f.postEdits(createCompactableEdits(client)...)
	}
	expected := f.mergeStored()
	require.Contains(t, f.sendRequest(http.MethodPost, "/yjs/notes", nil, http.StatusOK), `"compacted":true`)
	require.Equal(t, &wire.Snapshot{Seq: 30, Data: expected}, f.service.ReadAll(documentID).Snapshot)
	require.Contains(t, f.sendRequest(http.MethodPost, "/yjs/notes", nil, http.StatusOK), `"compacted":false`)
}

func TestApplicationSnapshotMustContainTheUpdatesThatItReplaces(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	edits := [][]byte{encodeInsertion(1, 0, "ab"), encodeInsertion(2, 0, "c"), encodeDeletion(1, 0, 1)}
	f.postEdits(edits...)
	putSnapshot := func(seq string, data []byte, expectedStatus int) string {
		return f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq="+seq, data, expectedStatus)
	}
	require.Contains(t, putSnapshot("2", edits[0], http.StatusConflict), "lacks the Yjs update at seq 2")
	require.Contains(t, putSnapshot("3", compactUpdates(edits[:2]), http.StatusConflict), "lacks the Yjs update at seq 3")
	require.Contains(t, putSnapshot("3", []byte("abc"), http.StatusConflict), "invalid Yjs v1 update")
	require.Contains(t, putSnapshot("4", compactUpdates(edits), http.StatusConflict), "snapshot_beyond_end")
	require.Nil(t, f.service.ReadAll(documentID).Snapshot)

	putSnapshot("2", compactUpdates(edits[:2]), http.StatusOK)
	require.Contains(t, putSnapshot("3", edits[2], http.StatusConflict), "lacks the Yjs update at seq 2")
	require.Equal(t, compactUpdates(edits), f.mergeStored())
}

func TestRefusedCompactionOfAnOpenDocumentIsRepeated(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(compactableEdits...)
	isRefused := false
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetSnapshot() != nil && !isRefused {
			isRefused = true
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "the queue is full"))
		} else {
			done(execute())
		}
	})
	f.connectClient()
	f.waitForSnapshot(2)
}
