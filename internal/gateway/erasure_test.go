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

func TestReadersGetNoDeletedTextWhileItCannotBeErased(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetSnapshot() == nil {
			done(execute())
		} else {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "the queue is full"))
		}
	})
	viewer, observer := f.dialSocket(), f.dialSocket()
	viewer.sendMessages(`id: 1 open {document_id: "notes" client_id: "viewer"}`, `id: 1 set_presence {data: "state"}`)
	for _, page := range []*protocol.Page{f.readPage("limit: 1"), readUntil(viewer, (*protocol.ServerMessage).GetPage)} {
		require.EqualValues(t, 2, page.Snapshot.Seq)
		require.NotContains(t, page.String(), "secret")
	}
	observer.sendMessages(`id: 1 open {document_id: "notes" client_id: "observer"}`)
	require.Equal(t, "state", string(readUntil(observer, (*protocol.ServerMessage).GetPresence).Changes[0].Data))

	f.service.SetInterceptor(nil)
	f.waitForErasure()
}

// waitForErasure waits until the document no longer stores the text "secret".
func (f *fixture) waitForErasure() {
	require.Eventually(f.t, func() bool { return !strings.Contains(f.service.ReadAll("notes").String(), "secret") }, testTimeout, time.Millisecond)
}

// readPage sends a Read with the fields readFields.
func (f *fixture) readPage(readFields string) *protocol.Page {
	socket := f.dialSocket()
	socket.sendMessages(fmt.Sprintf(`id: 1 request {document_id: "notes" read {%s}}`, readFields))
	response := readUntil(socket, (*protocol.ServerMessage).GetResponse)
	require.Nil(f.t, response.Error)
	return response.Page
}

// holdRequests makes each request for which isHeld is true wait until release is called.
func (f *fixture) holdRequests(isHeld func(*wire.Request) bool) (release func()) {
	released := make(chan struct{})
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if !isHeld(request) {
			done(execute())
			return
		}
		go func() {
			<-released
			f.service.Run(func() { done(execute()) })
		}()
	})
	return func() { close(released) }
}

func (f *fixture) holdSnapshots() (release func()) {
	return f.holdRequests(func(request *wire.Request) bool { return request.GetSnapshot() != nil })
}

// holdMerges delays the merge for a reader that continues after a seq, which reads the document from its start.
func (f *fixture) holdMerges() (release func()) {
	return f.holdRequests(func(request *wire.Request) bool { return request.GetRead() != nil && request.GetRead().After == 0 })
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

func TestEditorAppendsDuringASlowMerge(t *testing.T) {
	for _, openFields := range []string{"", formatStateVector(yjs.StateVector{1: 2})} {
		t.Run(openFields, func(t *testing.T) {
			t.Parallel()
			f := startGateway(t, gateway.Config{})
			f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a "), yjstest.EncodeInsertion(1, 2, "secret"), yjstest.EncodeDeletion(1, 2, 6))
			release, editor := f.holdMerges(), f.dialSocket()
			editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "editor" editor: true after: 1 `+openFields+`}`,
				`id: 1 append {first_client_seq: 1 edits: "\0\0"}`)
			require.Nil(t, editor.readResult().Error)
			requireStall(t, editor)
			release()
			require.NotContains(t, readUntil(editor, (*protocol.ServerMessage).GetPage).String(), "secret")
		})
	}
}

func TestReadersGetNoDeletedTextDuringASlowErasure(t *testing.T) {
	for _, openFields := range []string{"editor: true", "editor: false"} {
		f := startGateway(t, gateway.Config{})
		f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
		release := f.holdSnapshots()
		require.NotContains(t, f.readFirstPage(openFields).String(), "secret")
		release()
		f.waitForErasure()
	}
}

func TestReadSucceedsIfItsOwnerLearnsOfAnEditorDuringTheMerge(t *testing.T) {
	f, readCount := startGateway(t, gateway.Config{}), &atomic.Int64{}
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetRead() != nil {
			response := execute()
			response.Page.HasNoEditor = readCount.Add(1) == 1
			done(response)
		}
	})
	require.NotContains(t, f.readPage("limit: 1").String(), "secret")
}

func TestReadSucceedsAfterAMergeThatOutlastsTheMailboxLimit(t *testing.T) {
	t.Parallel()
	f, readCount := startGateway(t, gateway.Config{}), &atomic.Int64{}
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		switch {
		case request.GetElapsed() >= mailbox.MaxWait:
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "a node's mailbox refuses this request"))
		case request.GetRead() != nil && readCount.Add(1) == 2:
			time.AfterFunc(mailbox.MaxWait+200*time.Millisecond, func() { f.service.Run(func() { done(execute()) }) })
		default:
			done(execute())
		}
	})
	startedAt := time.Now()
	outcome, _ := f.sendRaw("GET /v1/docs/notes?limit=1", "")
	require.Greater(t, time.Since(startedAt), mailbox.MaxWait, "the merge was not delayed")
	// A slow machine may reach the request's deadline.
	if outcome != "503 unavailable" || time.Since(startedAt) < 4*time.Second {
		require.Contains(t, outcome, "200")
	}
}

func TestEditorRepeatsAFailedMerge(t *testing.T) {
	f, readCount := startGateway(t, gateway.Config{}), &atomic.Int64{}
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a "), yjstest.EncodeInsertion(1, 2, "secret"), yjstest.EncodeDeletion(1, 2, 6))
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetRead() != nil && readCount.Add(1) <= 2 {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the owner is unreachable"))
		} else {
			done(execute())
		}
	})
	require.NotContains(t, f.readFirstPage("editor: true after: 1").String(), "secret")
}

func TestReadersBesideAnEditorGetNoDeletedTextDuringASlowErasure(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	release, editor := f.holdSnapshots(), f.dialSocket()
	editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "editor" editor: true after: 2}`)
	readUntil(editor, (*protocol.ServerMessage).GetOpened)
	require.NotContains(t, f.readFirstPage("").String(), "secret")
	require.NotContains(t, f.readPage("").String(), "secret")

	release()
	f.waitForErasure()
	// The editor's own deletion of the first character needs no further erasure.
	editor.sendMessages(`id: 1 append {first_client_seq: 1 edits: "\0\1\1\1\0\1"}`)
	require.Nil(t, editor.readResult().Error)
	require.Len(t, f.readPage("").Edits, 1)
}

// A node cannot tell a crashed writer from a silent one at once, so this is the document as its owner sees it until then.
func TestPlainSessionGetsNoDeletedTextBeforeTheOwnerNoticesACrash(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	writer := f.dialSocket()
	writer.sendMessages(`id: 1 open {document_id: "notes" client_id: "writer" editor: true}`)
	readUntil(writer, (*protocol.ServerMessage).GetOpened)
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), yjstest.EncodeDeletion(1, 2, 6))
	require.NotContains(t, f.readFirstPage("editor: true "+formatStateVector(nil)).String(), "secret")
	var symptom error
	if strings.Contains(f.readFirstPage("editor: true").String(), "secret") {
		symptom = errors.New("the plain session's first page has the deleted text")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestReaderGetsTheInvalidEditsThatACompactionWouldKeep(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a secret"), []byte("not an update"), yjstest.EncodeDeletion(1, 2, 6))
	snapshot := f.readPage("").Snapshot
	f.waitForErasure()
	require.Contains(t, string(snapshot.Data), "not an update")
	require.Equal(t, f.service.ReadAll("notes").Snapshot.Data, snapshot.Data)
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
	editor, received := resumeAfterErasure(t, formatStateVector(yjs.StateVector{1: resumedDocumentBytes}))
	require.EqualValues(t, 3, readUntil(editor, (*protocol.ServerMessage).GetPage).Snapshot.GetSeq())
	editor.sendMessages(`id: 1 append {first_client_seq: 1 edits: "\0\0"}`)
	require.Nil(t, editor.readResult().Error)
	require.Less(t, received.Len(), 1000)
}

func TestResumedPlainSessionOnASlowLinkGetsItsAckSoonAfterAnErasure(t *testing.T) {
	// A link of 1 Mbit/s carries maxBytes in the 10 s of P5.
	const maxBytes = 1_250_000
	editor, received := resumeAfterErasure(t, "accepts_fragments: true")
	frame := readUntil(editor, (*protocol.ServerMessage).GetFragment).Data
	editor.sendMessages(`id: 1 append {first_client_seq: 1 edits: "\0\0"}`)
	message := editor.readMessage()
	for ; message.GetAppendResult() == nil; message = editor.readMessage() {
		frame = append(frame, message.GetFragment().GetData()...)
		time.Sleep(100 * time.Millisecond) // That link needs 500 ms for each fragment.
	}
	require.Nil(t, message.GetAppendResult().Error)
	require.Less(t, received.Len(), maxBytes)
	page := joinFragments(editor, frame).GetPage()
	require.EqualValues(t, 3, page.Snapshot.GetSeq())
	require.Greater(t, len(page.Snapshot.Data), resumedDocumentBytes)
	require.EqualValues(t, 4, readUntil(editor, (*protocol.ServerMessage).GetPage).Edits[0].Seq)
}

const resumedDocumentBytes = 2_000_000

// resumeAfterErasure resumes an editor that has missed an insertion and its deletion, with the further fields openFields.
func resumeAfterErasure(t *testing.T, openFields string) (editor *testSocket, received *bytes.Buffer) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, strings.Repeat("x", resumedDocumentBytes)),
		yjstest.EncodeInsertion(1, resumedDocumentBytes, "secret"), yjstest.EncodeDeletion(1, resumedDocumentBytes, 6))
	f.readPage("")
	f.waitForErasure()
	editor, received = f.dialSocket(), &bytes.Buffer{}
	editor.input = io.TeeReader(editor.input, received)
	editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "editor" editor: true after: 1 ` + openFields + `}`)
	return editor, received
}

func TestResumedEditorGetsNoMapValueThatLostToAnEarlierEdit(t *testing.T) {
	for _, openFields := range []string{"editor: true", "editor: false", "editor: true " + formatStateVector(yjs.StateVector{2: 1})} {
		f := startGateway(t, gateway.Config{})
		f.storeYjsEdits(encodeMapWrite(2, "public"), encodeMapWrite(1, "secret"))
		require.NotContains(t, f.readFirstPage(openFields+" after: 1").String(), "secret", openFields)
	}
}

func TestEditorOpensASmallDocumentWithoutAnotherRequest(t *testing.T) {
	f, requestCount := startGateway(t, gateway.Config{}), &atomic.Int64{}
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a"), yjstest.EncodeInsertion(1, 1, "b"))
	f.service.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		requestCount.Add(1)
		done(execute())
	})
	require.Len(t, f.readFirstPage("editor: true").Edits, 2)
	require.Len(t, f.readFirstPage("editor: true after: 1").Edits, 1)
	require.EqualValues(t, 2, f.readFirstPage("editor: true "+formatStateVector(nil)).Snapshot.GetSeq())
	require.Zero(t, requestCount.Load())
}

func TestDocumentWithoutDeletedTextIsCheckedOnceAndKeepsItsEdits(t *testing.T) {
	f, requestCount := startGateway(t, gateway.Config{}), &atomic.Int64{}
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a"), yjstest.EncodeInsertion(1, 1, "b"))
	f.service.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		requestCount.Add(1)
		done(execute())
	})
	for _, expectedCount := range []int{2, 3} {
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
