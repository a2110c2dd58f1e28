package yjs_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

var (
	emptyUpdate = []byte{0, 0}
	// v2Update inserts "v2" as client 9.
	v2Update    = []byte{0, 0, 1, 9, 0, 0, 1, 4, 9, 6, 't', 'e', 'x', 't', 'v', '2', 4, 2, 1, 1, 0, 0, 1, 1, 0, 0}
	secretEdits = [][]byte{encodeInsertion(1, 0, "a secret"), encodeDeletion(1, 2, 6)}
)

func (f *fixture) readStoredText() (text string) {
	page := f.service.ReadAll(documentID)
	for _, edit := range page.Edits {
		text += string(edit.Data)
	}
	return string(page.Snapshot.GetData()) + text
}

func TestContentOfAnApplicationSnapshotReachesClientsAndSurvivesCompaction(t *testing.T) {
	for name, placeholder := range map[string][]byte{"empty update": emptyUpdate, "empty edit": nil, "prefix": encodeInsertion(1, 0, "im")} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(placeholder)
			var received yjs.Document
			open, update := f.syncClient()
			received.Apply(yjs.ParseValidUpdate(update))
			f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=1", encodeInsertion(1, 0, "imported"), http.StatusOK)
			open.receiveUpdates(&received, len("imported"))

			f.postEdits(createCompactableEdits(2)...)
			f.waitForSnapshot(4)
			require.Contains(t, f.readStoredText(), "imported")
		})
	}
}

func TestLargeImportIsStoredOnce(t *testing.T) {
	f, imported := startFixture(t, gateway.Config{}), encodeInsertion(1, 0, strings.Repeat("x", 5<<20))
	f.postEdits(emptyUpdate)
	require.JSONEq(t, `{"seq":2}`, f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=1", imported, http.StatusOK))
	require.Equal(t, len(imported), len(f.readStoredText()))
}

func TestRoomIsReloadedAfterASnapshotOfOpaqueEdits(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits([]byte("placeholder"))
	open := f.connectClient()
	f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=1", encodeInsertion(1, 0, "imported"), http.StatusOK)
	require.Empty(t, f.service.ReadAll(documentID).Edits)
	f.dialClient().expectClose(1013, "history_changed")
	open.expectClose(1013, "history_changed")
	_, update := f.syncClient()
	require.Equal(t, encodeInsertion(1, 0, "imported"), update)
}

func TestInvalidEditsNeitherStopACompactionNorGetLost(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(nil, v2Update, compactableEdits[0], []byte("not an update"), nil, compactableEdits[1])
	f.connectClient()
	f.waitForSnapshot(6)
	require.Less(t, len(f.readStoredText()), 200)
	require.Contains(t, f.readStoredText(), string(v2Update))
	require.Contains(t, f.readStoredText(), "not an update")
}

func TestDeletedTextIsNeverSentAndIsErasedAfterTheLastWriter(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	first, last := f.connectClient(), f.connectClient()
	for _, update := range secretEdits {
		first.sendMessage(yjs.MessageUpdate, update)
		last.expectMessage(yjs.MessageUpdate, update)
	}
	first.closeSocket()
	for _, vector := range []yjs.StateVector{{}, {1: 1}, {2: 1}} {
		last.sendMessage(yjs.MessageSyncStep1, vector.Encode())
		_, difference := last.readMessage()
		require.NotContains(t, string(difference), "secret")
	}
	require.Contains(t, f.readStoredText(), "secret")
	last.closeSocket()
	f.waitForRelease()
	require.Equal(t, string(compactUpdates(secretEdits)), f.readStoredText())

	f.connectClient().closeSocket()
	f.waitForRelease()
	require.EqualValues(t, 1, f.getMetric("bivane_yjs_compactions_total"))
}

func TestExplicitCompactionCompactsASmallDocument(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(secretEdits...)
	require.Contains(t, f.sendRequest(http.MethodPost, "/yjs/notes", nil, http.StatusOK), `"compacted":true`)
	require.NotContains(t, f.readStoredText(), "secret")
}

func TestDocumentKeepsDeletedContentAfterAWriterAsks(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startFixture(t, gateway.Config{})
	asking := f.startGateway(gateway.Config{Verifier: issuer.Verifier})
	asking.query, asking.token = "&gc=false", issuer.IssueToken(documentID, time.Hour, auth.Read)
	earlier := f.connectClient()
	asking.connectClient().closeSocket()
	require.Zero(t, f.service.ReadAll(documentID).Flags)

	asking.token = issuer.IssueToken(documentID, time.Hour, auth.Write)
	asking.connectClient().closeSocket()
	f.postEdits(secretEdits...)
	later, update := f.syncClient()
	expected := yjs.MergeValidUpdates(secretEdits)
	require.Equal(t, expected, update)
	earlier.closeSocket()
	later.closeSocket()
	f.waitForRelease()
	f.sendRequest(http.MethodPost, "/yjs/notes", nil, http.StatusOK)
	f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=2", compactUpdates(secretEdits), http.StatusConflict)
	require.Equal(t, string(expected), f.readStoredText())
}

func TestPatchStoresOnlyWhatIsNew(t *testing.T) {
	f, update := startFixture(t, gateway.Config{}), encodeInsertion(1, 0, strings.Repeat("x", 5<<20))
	for range 2 {
		require.JSONEq(t, `{"seq":1}`, f.sendRequest(http.MethodPatch, "/yjs/notes?gc=false", update, http.StatusOK))
	}
	require.Equal(t, string(update), f.readStoredText())
	require.Equal(t, wire.FlagYjs|wire.FlagKeepDeleted, f.service.ReadAll(documentID).Flags)
	require.Contains(t, f.sendRequest(http.MethodPatch, "/yjs/notes", v2Update, http.StatusBadRequest), "invalid_yjs_update")
	f.sendRequest(http.MethodPatch, "/yjs/notes?history_id=7", update, http.StatusConflict)
	f.sendRequest(http.MethodPatch, "/yjs/notes?gc=no", emptyUpdate, http.StatusBadRequest)
	f.sendRequest(http.MethodPost, "/yjs/notes", emptyUpdate, http.StatusBadRequest)
}

func TestClientsReconnectAndResendAfterARestore(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	for clock := range 2 {
		author := f.connectClient()
		author.sendMessage(yjs.MessageUpdate, encodeInsertion(1, clock, "x"))
		author.closeSocket()
		f.waitForRelease()
	}
	open := f.startGateway(gateway.Config{}).connectClient()
	f.service.ReplaceHistory(documentID, 1)
	open.expectClose(1013, "history_changed")

	returning := f.dialClient()
	returning.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 1}.Encode())
	returning.sendMessage(yjs.MessageSyncStep2, encodeInsertion(1, 1, "x"))
	f.waitForSeq(2)
	require.Equal(t, encodeInsertion(1, 0, "xx"), f.mergeStored())
}
