package yjs_test

import (
	"bytes"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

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
	// The author's cache has lost offlineEdit, which is the only neighbour of the change's insertion. So nothing links that to its deletion.
	author.sendMessage(yjs.MessageSyncStep2, laterChanges["replacement"])
	author.closeSocket()
	f.waitForRelease()
	var symptom error
	if !bytes.Contains(f.mergeStored(), []byte("old")) {
		symptom = errors.New("the old text is deleted, and the new one stays pending")
	}
	knownbug.ExpectFailure(t, symptom)
}
