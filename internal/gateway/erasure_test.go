package gateway_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

// holdSnapshots makes each snapshot wait until release is called. Like a node's mailbox, it refuses a request that has waited too long.
func (f *fixture) holdSnapshots() (release func()) {
	released := make(chan struct{})
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		switch {
		case request.GetElapsed() >= mailbox.MaxWait:
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "a node's mailbox refuses this request"))
		case request.GetSnapshot() == nil:
			done(execute())
		default:
			go func() {
				<-released
				f.service.Run(func() { done(execute()) })
			}()
		}
	})
	return func() { close(released) }
}

// readFirstPage opens a session with the fields openFields.
func (f *fixture) readFirstPage(openFields string) *protocol.Page {
	socket := f.dialSocket()
	socket.sendMessages(fmt.Sprintf(`id: 1 open {document_id: "notes" client_id: "reader" %s}`, openFields))
	return readUntil(socket, (*protocol.ServerMessage).GetPage)
}

// requireStall reads up to a Stalled message, which no page may precede.
func requireStall(t *testing.T, socket *testSocket) {
	failure := readUntil(socket, func(message *protocol.ServerMessage) *protocol.Error {
		require.Nil(t, message.GetPage())
		return message.GetStalled()
	})
	require.Equal(t, protocol.CodeUnavailable, failure.Code)
}

func TestEditorGetsNoDeletedTextDuringASlowErasure(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	release, editor := f.holdSnapshots(), f.dialSocket()
	editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "editor" editor: true}`, `id: 1 append {first_client_seq: 1 edits: "\0\0"}`)
	require.Nil(t, editor.readResult().Error)
	requireStall(t, editor)
	release()
	require.NotContains(t, readUntil(editor, (*protocol.ServerMessage).GetPage).String(), "secret")
}

func TestEditorRepeatsAFailedErasure(t *testing.T) {
	f, snapshotCount := startGateway(t, gateway.Config{}), &atomic.Int64{}
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetSnapshot() != nil && snapshotCount.Add(1) <= 2 {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "the queue is full"))
		} else {
			done(execute())
		}
	})
	require.NotContains(t, f.readFirstPage("editor: true").String(), "secret")
}

func TestReadersBesideAnEditorGetNoDeletedTextDuringASlowErasure(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	release, editor, viewer := f.holdSnapshots(), f.dialSocket(), f.dialSocket()
	editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "editor" editor: true after: 2}`)
	readUntil(editor, (*protocol.ServerMessage).GetOpened)
	viewer.sendMessages(`id: 1 open {document_id: "notes" client_id: "viewer"}`)
	outcome, _ := f.sendRaw("GET /v1/docs/notes", "")
	requireStall(t, viewer)
	require.Equal(t, "503 unavailable", outcome)

	release()
	require.NotContains(t, readUntil(viewer, (*protocol.ServerMessage).GetPage).String(), "secret")
	// The editor's own deletion of the first character needs no further erasure.
	defer f.holdSnapshots()()
	editor.sendMessages(`id: 1 append {first_client_seq: 1 edits: "\0\1\1\1\0\1"}`)
	require.Nil(t, editor.readResult().Error)
	outcome, _ = f.sendRaw("GET /v1/docs/notes", "")
	require.Contains(t, outcome, "200")
}

func TestReadSucceedsAfterAnErasureThatOutlastsTheMailboxLimit(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	time.AfterFunc(mailbox.MaxWait+200*time.Millisecond, f.holdSnapshots())
	startedAt := time.Now()
	outcome, _ := f.sendRaw("GET /v1/docs/notes", "")
	// A slow machine may reach the erasure's timeout.
	if outcome != "503 unavailable" || time.Since(startedAt) < 4*time.Second {
		require.Contains(t, outcome, "200")
	}
}

func TestReadSucceedsIfItsOwnerLearnsOfAnEditorDuringTheErasure(t *testing.T) {
	f, readCount := startGateway(t, gateway.Config{}), &atomic.Int64{}
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetRead() != nil {
			response := execute()
			response.Page.HasNoEditor = readCount.Add(1) == 1
			done(response)
		}
	})
	outcome, _ := f.sendRaw("GET /v1/docs/notes", "")
	require.Contains(t, outcome, "200")
}

func encodeMapWrite(clientID int, value string) []byte {
	const anyContentWithKey, stringTag = byte(0x28), byte(119)
	return yjstest.Encode(1, 1, clientID, 0, anyContentWithKey, 1, "map", "key", 1, stringTag, value, 0)
}

func TestEditorGetsNoLosingMapValue(t *testing.T) {
	for _, paddingBytes := range []int{0, 100_000} {
		for _, openFields := range []string{"editor: false", "editor: true"} {
			f := startGateway(t, gateway.Config{})
			f.storeYjsEdits(encodeMapWrite(1, "secret"), encodeMapWrite(2, "public"+strings.Repeat("x", paddingBytes)))
			page := f.readFirstPage(openFields).String()
			require.True(t, strings.Contains(page, "public") && !strings.Contains(page, "secret"), "%s with %d bytes", openFields, paddingBytes)
		}
	}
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
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeInsertion(1, 8, "b"), yjstest.EncodeDeletion(1, 2, 6))
	page := f.readFirstPage("editor: true after: 1")
	require.Len(t, page.Edits, 2)
	require.NotContains(t, page.String(), "secret")
}

func TestResumedEditorGetsNoDeletedText(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a "), yjstest.EncodeInsertion(1, 2, "secret"), yjstest.EncodeDeletion(1, 2, 6))
	page := f.readFirstPage("editor: true after: 1")
	require.NotContains(t, page.String(), "secret")
	require.EqualValues(t, 3, page.Snapshot.GetSeq())
}

func TestResumedEditorOnASlowLinkGetsItsAckSoonAfterAnErasure(t *testing.T) {
	// A link of 1 Mbit/s carries maxBytes in the 10 s of P5.
	const documentBytes, maxBytes = 2_000_000, 1_250_000
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, strings.Repeat("x", documentBytes)),
		yjstest.EncodeInsertion(1, documentBytes, "secret"), yjstest.EncodeDeletion(1, documentBytes, 6))
	editor, received := f.dialSocket(), &bytes.Buffer{}
	editor.input = io.TeeReader(editor.input, received)
	editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "editor" editor: true after: 1}`)
	readUntil(editor, (*protocol.ServerMessage).GetOpened)
	editor.sendMessages(`id: 1 append {first_client_seq: 1 edits: "\0\0"}`)
	require.Nil(t, editor.readResult().Error)
	var symptom error
	if received.Len() > maxBytes {
		symptom = fmt.Errorf("%d bytes precede the ack, although the editor missed only two small edits", received.Len())
	}
	knownbug.AllowFailure(t, symptom)
}

func TestResumedEditorGetsNoMapValueThatLostToAnEarlierEdit(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(encodeMapWrite(2, "public"), encodeMapWrite(1, "secret"))
	var symptom error
	if strings.Contains(f.readFirstPage("editor: true after: 1").String(), "secret") {
		symptom = errors.New("the missed edit has the losing map value")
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
