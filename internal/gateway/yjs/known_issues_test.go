package yjs_test

import (
	"bytes"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

// journal/bugs/queued-update-has-one-copy.md
func TestQueuedUpdateSurvivesTheLossOfItsDisk(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	lost := f.startGateway(gateway.Config{})
	f.failAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, false)
	lost.syncSendAndLeave(offlineEdit)
	lost.crashGateway()
	f.service.SetInterceptor(nil)
	f.waitForRelease()
	var symptom error
	if bytes.Equal(storedEdit, f.mergeStored()) {
		symptom = errors.New("no other node has the update")
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/yjs-change-overtakes-earlier-ones.md
func TestChangeIsNotStoredAheadOfAnOfflineDeletion(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	// The author has deleted storedEdit offline, which leaves its state vector unchanged.
	f.sendAndLeave(yjs.StateVector{1: 3}, offlineEdit)
	f.waitForRelease()
	var symptom error
	if bytes.Equal(compactUpdates([][]byte{storedEdit, offlineEdit}), f.mergeStored()) {
		symptom = errors.New("the document has the change without the earlier deletion")
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/snapshot-content-misses-clients.md
func TestSnapshotReachesAViewerAfterOnlyInvalidEdits(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startFixture(t, gateway.Config{Verifier: issuer.Verifier})
	writerToken := issuer.IssueToken(documentID, time.Hour, auth.Read, auth.Write, auth.Snapshot)
	f.token = writerToken
	f.postEdits([]byte(`{"type":"ping"}`))
	f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=1", encodeInsertion(1, 0, "one"), http.StatusOK)
	f.postEdits([]byte(`{"type":"ping"}`))
	f.token = issuer.IssueToken(documentID, time.Hour, auth.Read)
	viewer := f.connectClient()
	f.token = writerToken
	f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=2", encodeInsertion(1, 0, "one two"), http.StatusOK)
	f.appendWithoutGateway(encodeInsertion(2, 0, "later"))
	var symptom error
	if _, payload := viewer.readMessage(); !bytes.Contains(payload, []byte("two")) {
		symptom = errors.New("the viewer gets a later edit without the snapshot's content")
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/cache-gap-stores-half-of-a-change.md
func TestStateWithAGapStoresNoHalfOfAChange(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	author := f.connectClient()
	// The author's cache has lost offlineEdit, on which the replacement's insertion depends.
	author.sendMessage(yjs.MessageSyncStep2, laterChanges["replacement"])
	author.closeSocket()
	f.waitForRelease()
	var symptom error
	if !bytes.Contains(f.mergeStored(), []byte("old")) {
		symptom = errors.New("the old text is deleted, and the new one stays pending")
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/offline-deleted-text-is-relayed.md
func TestOfflineUpdateGivesALaterClientNoDeletedText(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	reader, author := f.connectClient(), f.connectClient()
	// A Y.UndoManager keeps the deleted content in the author's state.
	author.sendMessage(yjs.MessageSyncStep2, yjstest.JoinReplacement(encodeInsertion(1, 0, "secret, final"), yjstest.EncodeDeletion(1, 0, len("secret"))))
	var received []byte
	for !bytes.Contains(received, []byte("final")) {
		_, payload := reader.readMessage()
		received = append(received, payload...)
	}
	var symptom error
	if bytes.Contains(received, []byte("secret")) {
		symptom = errors.New("the reader gets text that was deleted before it connected")
	}
	knownbug.ExpectFailure(t, symptom)
}
