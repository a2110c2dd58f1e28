package yjs_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

// concurrentValues set one map key. The value of the higher client wins.
var concurrentValues = [][]byte{encodeMapValue(1, "secret"), encodeMapValue(2, "public")}

// In deletedParentEdits, client 1 creates a Y.Text and deletes it, and client 2 types into it concurrently.
var deletedParentEdits = [][]byte{
	yjstest.Encode(1, 1, 1, 0, byte(0x07), 1, "list", 2, 1, 1, 1, 0, 1), yjstest.Encode(1, 1, 2, 0, byte(0x04), 0, 1, 0, "secret", 0),
}

func encodeMapValue(client int, value string) []byte {
	return yjstest.Encode(1, 1, client, 0, byte(0x23), 1, "map", "key", value, 0)
}

func mergeUpdates(updates ...[]byte) []byte { return yjs.MergeValidUpdates(updates) }

func TestSnapshotWithoutThePermissionWriteChangesNoContent(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startFixture(t, gateway.Config{})
	f.postEdits(concurrentValues...)
	compactor, stored := f.startGateway(gateway.Config{Verifier: issuer.Verifier}), mergeUpdates(concurrentValues...)
	compactor.token = issuer.IssueToken(documentID, time.Hour, auth.Snapshot)
	for _, change := range [][]byte{encodeInsertion(3, 0, "added"), encodeDeletion(2, 0, 1)} {
		compactor.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=2", mergeUpdates(stored, change), http.StatusForbidden)
	}
	require.Nil(t, f.service.ReadAll(documentID).Snapshot)
	// A Y.Doc deletes the losing value by itself.
	compactor.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=2", mergeUpdates(stored, encodeDeletion(1, 0, 1)), http.StatusOK)
	require.EqualValues(t, 2, f.service.ReadAll(documentID).Seq)
}

func TestContentOfASnapshotReachesClientsDespiteAnInvalidEdit(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "one"), []byte(`{"type":"ping"}`))
	open := f.connectClient()
	f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=2", encodeInsertion(1, 0, "one two"), http.StatusOK)
	open.expectMessage(yjs.MessageUpdate, encodeInsertion(1, 3, " two"))
}

func TestWriterMarksADocumentWhoseEditsAreAllYjsUpdates(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "by HTTP"))
	f.connectClient()
	f.waitUntil("the flag is set", func() bool { return f.service.ReadAll(documentID).Flags == wire.FlagYjs })
}

func TestImportedSnapshotLosesItsDeletedText(t *testing.T) {
	for name, test := range map[string]struct {
		edits    [][]byte
		snapshot []byte
	}{
		"seeded":   {secretEdits, mergeUpdates(secretEdits...)},
		"imported": {[][]byte{nil, nil}, mergeUpdates(secretEdits[0], secretEdits[1], encodeInsertion(2, 0, strings.Repeat("x", 100_000)))},
		"map":      {concurrentValues, mergeUpdates(concurrentValues...)},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(test.edits...)
			f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=2", test.snapshot, http.StatusOK)
			require.False(t, strings.Contains(f.readStoredText(), "secret"))
		})
	}
}

func TestReaderGetsNoContentThatIsDeletedWithoutADeletion(t *testing.T) {
	for name, edits := range map[string][][]byte{"losing map value": concurrentValues, "deleted parent": deletedParentEdits} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(edits[0])
			if name == "deleted parent" {
				f.sendRequest(http.MethodPost, "/yjs/notes", nil, http.StatusOK)
			}
			f.postEdits(edits[1])
			f.service.AddFlags(documentID, wire.FlagYjs)
			require.NotContains(t, f.readServedText(), "secret")
			f.waitForSnapshot(2)
			require.NotContains(t, f.readStoredText(), "secret")
		})
	}
}

func TestSnapshotNeedsNoDeletionThatYjsDerives(t *testing.T) {
	for name, edits := range map[string][][]byte{"losing map value": concurrentValues, "deleted parent": deletedParentEdits} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(edits...)
			f.postEdits(encodeInsertion(3, 0, "ab"), encodeDeletion(3, 0, 1))
			f.sendRequest(http.MethodPost, "/yjs/notes", nil, http.StatusOK)
			lacksDeletion := mergeUpdates(edits[0], edits[1], encodeInsertion(3, 0, "ab"))
			require.Contains(t, f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=4", lacksDeletion, http.StatusConflict), "snapshot_incomplete")
			f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=4", mergeUpdates(lacksDeletion, encodeDeletion(3, 0, 1)), http.StatusOK)
			require.NotContains(t, f.readStoredText(), "secret")
		})
	}
}

func TestPatchStartsAnErasureOnlyIfAMapValueMayHaveLost(t *testing.T) {
	for name, test := range map[string]struct {
		stored, concurrent []byte
		isErased           bool
	}{
		"new key":          {stored: encodeInsertion(3, 0, "text")},
		"stored value":     {stored: concurrentValues[0], isErased: true},
		"concurrent value": {stored: encodeInsertion(3, 0, "text"), concurrent: concurrentValues[0], isErased: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(test.stored)
			f.service.AddFlags(documentID, wire.FlagYjs)
			var readCount atomic.Int32
			f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
				response := execute()
				if request.GetRead() == nil || readCount.Add(1) > 1 || test.concurrent == nil {
					done(response)
					return
				}
				edit := &wire.Append{ClientId: "other", FirstClientSeq: 1, Edits: [][]byte{test.concurrent}}
				go f.service.Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: edit}}, func(*wire.Response) { done(response) })
			})
			f.sendRequest(http.MethodPatch, "/yjs/notes", concurrentValues[1], http.StatusOK)
			f.waitForRelease()
			require.Equal(t, test.isErased, readCount.Load() > 1)
			require.NotContains(t, f.readStoredText(), "secret")
		})
	}
}

func TestRefusedRequestHasNoEffect(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	replacement := mergeUpdates(encodeInsertion(1, 5, "new"), encodeDeletion(1, 0, 1))
	require.Contains(t, f.sendRequest(http.MethodPatch, "/yjs/notes", replacement, http.StatusConflict), "missing_yjs_dependency")
	require.Nil(t, f.service.ReadAll(documentID))

	f.postEdits([]byte("opaque"))
	f.sendRequest(http.MethodPatch, "/yjs/notes?gc=false", replacement, http.StatusConflict)
	f.sendRequest(http.MethodPost, "/yjs/notes?gc=false", nil, http.StatusConflict)
	require.Zero(t, f.service.ReadAll(documentID).Flags)
}

func TestPatchesThatOnlyInsertMayArriveInAnyOrder(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.sendRequest(http.MethodPatch, "/yjs/notes", encodeInsertion(1, 1, "b"), http.StatusOK)
	f.sendRequest(http.MethodPatch, "/yjs/notes", encodeInsertion(1, 0, "a"), http.StatusOK)
	require.Equal(t, encodeInsertion(1, 0, "ab"), f.mergeStored())
}

func TestHandshakeSelectsTheFirstOfferedSubprotocol(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	socket, _, err := websocket.Dial(t.Context(), f.URL+"/yjs/notes", &websocket.DialOptions{Subprotocols: []string{"first", "second"}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	require.Equal(t, "first", socket.Subprotocol())
}

func TestSnapshotBeyondTheEndIsRefusedAlthoughAnEditArrivesMeanwhile(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "a"))
	answerRead := make(chan func(), 1)
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if response := execute(); request.GetRead() != nil {
			answerRead <- func() { done(response) }
		} else {
			done(response)
		}
	})
	go func() {
		answer := <-answerRead
		typed := &wire.Append{ClientId: "author", FirstClientSeq: 1, Edits: [][]byte{encodeInsertion(1, 1, "b")}}
		f.service.Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: typed}}, func(*wire.Response) { answer() })
	}()
	require.Contains(t, f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=2", encodeInsertion(1, 0, "a"), http.StatusConflict), "snapshot_beyond_end")
	require.Equal(t, encodeInsertion(1, 0, "ab"), f.mergeStored())
}

// readServedText returns the data of the first page that a read gets.
func (f *fixture) readServedText() string {
	var page protocol.Page
	body := f.sendRequest(http.MethodGet, "/v1/docs/notes", nil, http.StatusOK)
	require.NoError(f.t, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal([]byte(body), &page))
	return page.String()
}

func TestReadDoesNotWaitForItsErasure(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(secretEdits...)
	f.service.AddFlags(documentID, wire.FlagYjs)
	writeSnapshot := make(chan func(), 1)
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetSnapshot() != nil {
			writeSnapshot <- func() { done(execute()) }
		} else {
			done(execute())
		}
	})
	served := f.readServedText()
	require.NotContains(t, served, "secret")
	f.service.Run(<-writeSnapshot)
	require.NotContains(t, f.readStoredText(), "secret")
	require.Equal(t, served, f.readServedText())
}

func TestSnapshotIsWrittenOnlyToTheHistoryThatWasChecked(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "a"))
	historyIDs := make(chan uint64, 1)
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetSnapshot() != nil {
			historyIDs <- request.HistoryId
		}
		done(execute())
	})
	f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=1", encodeInsertion(1, 0, "a"), http.StatusOK)
	require.Equal(t, f.service.ReadAll(documentID).HistoryId, <-historyIDs)
}
