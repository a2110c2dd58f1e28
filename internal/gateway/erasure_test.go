package gateway_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/serving/mailbox"
)

// storeYjsEdits leaves a Yjs document as a writer does whose node has crashed.
func (f *fixture) storeYjsEdits(edits ...[]byte) { f.storeYjsEditsAs("", edits...) }

func (f *fixture) storeYjsEditsAs(subject string, edits ...[]byte) {
	request := &wire.Append{ClientId: "writer", Subject: subject, FirstClientSeq: 1, Edits: edits}
	f.service.Submit("notes", &wire.Request{Operation: &wire.Request_Append{Append: request}}, func(*wire.Response) {})
	f.service.AddFlags("notes", wire.FlagYjs)
}

func TestReadersWaitWhileDeletedTextCannotBeErased(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetSnapshot() == nil {
			done(execute())
		} else {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "the queue is full"))
		}
	})
	outcome, _ := f.sendRaw("GET /v1/docs/notes?limit=1", "")
	require.Equal(t, "503 unavailable", outcome)
	viewer, observer := f.dialSocket(), f.dialSocket()
	viewer.sendMessages(`id: 1 open {document_id: "notes" client_id: "viewer"}`, `id: 1 set_presence {data: "state"}`)
	require.Equal(t, protocol.CodeUnavailable, readUntil(viewer, (*protocol.ServerMessage).GetStalled).Code)

	f.service.SetInterceptor(nil)
	page := readUntil(viewer, (*protocol.ServerMessage).GetPage)
	require.EqualValues(t, 2, page.Snapshot.Seq)
	require.NotContains(t, page.String(), "secret")
	observer.sendMessages(`id: 1 open {document_id: "notes" client_id: "observer"}`)
	require.Equal(t, "state", string(readUntil(observer, (*protocol.ServerMessage).GetPresence).Changes[0].Data))
}

// openEditorDuringErasure returns the first page of an editor whose document's erasure never ends.
func openEditorDuringErasure(t *testing.T) (*fixture, *protocol.Page) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetSnapshot() == nil {
			done(execute())
		}
	})
	editor := f.dialSocket()
	editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "editor" editor: true}`)
	return f, readUntil(editor, (*protocol.ServerMessage).GetPage)
}

func TestEditorOpensWhileDeletedTextCannotBeErased(t *testing.T) {
	_, page := openEditorDuringErasure(t)
	require.EqualValues(t, 2, page.Seq)
}

func TestEditorGetsNoDeletedTextDuringASlowErasure(t *testing.T) {
	var symptom error
	if _, page := openEditorDuringErasure(t); strings.Contains(page.String(), "secret") {
		symptom = errors.New("the editor's first page has the deleted text")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestEditorGetsNoLosingMapValue(t *testing.T) {
	encodeMapWrite := func(clientID int, value string) []byte {
		const anyContentWithKey, stringTag = byte(0x28), byte(119)
		return yjstest.Encode(1, 1, clientID, 0, anyContentWithKey, 1, "map", "key", 1, stringTag, value, 0)
	}
	readFirstPage := func(isEditor bool) string {
		f := startGateway(t, gateway.Config{})
		f.storeYjsEdits(encodeMapWrite(1, "secret"), encodeMapWrite(2, "public"))
		socket := f.dialSocket()
		socket.sendMessages(fmt.Sprintf(`id: 1 open {document_id: "notes" client_id: "reader" editor: %t}`, isEditor))
		page := readUntil(socket, (*protocol.ServerMessage).GetPage).String()
		require.Contains(t, page, "public")
		return page
	}
	require.NotContains(t, readFirstPage(false), "secret")
	var symptom error
	if strings.Contains(readFirstPage(true), "secret") {
		symptom = errors.New("the editor's first page has the losing map value")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestReadersBesideAnEditorAreServedWhileDeletedTextCannotBeErased(t *testing.T) {
	f, _ := openEditorDuringErasure(t)
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetElapsed() >= mailbox.MaxWait {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "a node's mailbox refuses this request"))
		} else if request.GetSnapshot() == nil {
			done(execute())
		}
	})
	viewer := f.dialSocket()
	viewer.sendMessages(`id: 1 open {document_id: "notes" client_id: "viewer"}`)
	outcome, _ := f.sendRaw("GET /v1/docs/notes", "")
	require.Contains(t, outcome, "200")
	require.EqualValues(t, 2, readUntil(viewer, (*protocol.ServerMessage).GetPage).Seq)
}

func TestEditorWithAnotherSubjectsClientIDGetsNoDeletedText(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEditsAs("alice", yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	editor := f.dialSocket()
	editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "writer" editor: true}`)
	require.NotContains(t, readUntil(editor, (*protocol.ServerMessage).GetPage).String(), "secret")
}

func TestResumedEditorGetsOnlyTheEditsThatItMissed(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a "), yjstest.EncodeInsertion(1, 2, "secret"), yjstest.EncodeDeletion(1, 2, 6))
	editor := f.dialSocket()
	editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "editor" editor: true after: 1}`)
	page := readUntil(editor, (*protocol.ServerMessage).GetPage)
	require.Len(t, page.Edits, 2)
	var symptom error
	if strings.Contains(page.String(), "secret") {
		symptom = errors.New("the missed edits have the deleted text")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestEditorOpensADocumentWithoutDeletionsWithoutAnotherRequest(t *testing.T) {
	f, requestCount := startGateway(t, gateway.Config{}), &atomic.Int64{}
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a"), yjstest.EncodeInsertion(1, 1, "b"))
	f.service.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		requestCount.Add(1)
		done(execute())
	})
	editor := f.dialSocket()
	editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "editor" editor: true after: 1}`)
	require.Len(t, readUntil(editor, (*protocol.ServerMessage).GetPage).Edits, 1)
	require.Zero(t, requestCount.Load())
}

func TestDocumentWithoutDeletedTextIsCheckedOnceAndKeepsItsEdits(t *testing.T) {
	f, requestCount := startGateway(t, gateway.Config{}), &atomic.Int64{}
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a"), yjstest.EncodeInsertion(1, 1, "b"))
	f.service.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		requestCount.Add(1)
		done(execute())
	})
	for _, expectedCount := range []int{3, 4} {
		f.sendRaw("GET /v1/docs/notes?limit=1", "")
		require.Len(t, f.service.ReadAll("notes").Edits, 2)
		require.Equal(t, expectedCount, int(requestCount.Load()))
	}
}

func TestApplicationSnapshotOfAYjsDocumentLosesItsDeletedText(t *testing.T) {
	f, edits := startGateway(t, gateway.Config{}), [][]byte{yjstest.EncodeInsertion(1, 0, "public secret"), yjstest.EncodeDeletion(1, 6, 7)}
	f.storeYjsEdits(edits...)
	request, err := http.NewRequest(http.MethodPut, f.URL+"/v1/docs/notes/snapshot?seq=2", bytes.NewReader(yjs.MergeValidUpdates(edits)))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	stored := string(f.service.ReadAll("notes").Snapshot.GetData())
	require.Contains(t, stored, "public")
	require.NotContains(t, stored, "secret")
}
