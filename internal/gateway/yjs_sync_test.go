package gateway_test

import (
	"errors"
	"fmt"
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
)

// formatStateVector returns the fields of an Open that syncs by vector, in the protobuf text format.
func formatStateVector(vector yjs.StateVector) string {
	return fmt.Sprintf("yjs: true yjs_state_vector: %q", vector.Encode())
}

func TestSessionContinuesAfterItsDifferenceWithoutARepeatedEdit(t *testing.T) {
	const editBytes = 600_000 // Two edits fill a page.
	f := startGateway(t, gateway.Config{})
	var edits [][]byte
	for index, letter := range "abcde" {
		edits = append(edits, yjstest.EncodeInsertion(1, index*editBytes, strings.Repeat(string(letter), editBytes)))
	}
	f.storeYjsEdits(edits...)
	release, editor := f.holdMerges(), f.dialSocket()
	editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "editor" editor: true after: 1 `+
		formatStateVector(yjs.StateVector{1: editBytes})+`}`, `id: 1 append {first_client_seq: 1 edits: "\0\0"}`)
	require.Nil(t, editor.readResult().Error)
	release()

	page := readUntil(editor, (*protocol.ServerMessage).GetPage)
	require.EqualValues(t, 6, page.Snapshot.Seq)
	require.InDelta(t, 4*editBytes, len(page.Snapshot.Data), 100)
	editor.sendMessages(`id: 1 append {first_client_seq: 2 edits: "\0\0"}`)
	page = readUntil(editor, (*protocol.ServerMessage).GetPage)
	require.Nil(t, page.Snapshot)
	require.EqualValues(t, 7, page.Edits[0].Seq)
}

func TestSessionsThatCatchUpTogetherShareOneMerge(t *testing.T) {
	f, readCount := startGateway(t, gateway.Config{}), &atomic.Int64{}
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a"), yjstest.EncodeInsertion(1, 1, "b"))
	release := f.holdRequests(func(*wire.Request) bool { return readCount.Add(1) > 0 })
	const sessionCount = 50
	viewer := f.dialSocket()
	for id := 1; id <= sessionCount; id++ {
		viewer.sendMessages(fmt.Sprintf(`id: %d open {document_id: "notes" client_id: "c%[1]d" after: 1 %s}`, id, formatStateVector(yjs.StateVector{1: 1})))
		readUntil(viewer, (*protocol.ServerMessage).GetOpened)
	}
	release()
	for range sessionCount {
		require.EqualValues(t, 2, readUntil(viewer, (*protocol.ServerMessage).GetPage).Snapshot.GetSeq())
	}
	// The last session may reach the merge after the others have left it.
	require.Less(t, readCount.Load(), int64(sessionCount/5))
}

func TestDifferenceNamesTheFirstInvalidEdit(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a"), []byte("not an update"), yjstest.EncodeInsertion(1, 1, "b"))
	page := f.readFirstPage(formatStateVector(nil))
	require.EqualValues(t, 2, page.GetInvalidSeq())
	require.Equal(t, yjstest.EncodeInsertion(1, 0, "ab"), page.Snapshot.Data)
}

func TestDocumentThatKeepsDeletedContentSendsItInADifference(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "first"), yjstest.EncodeInsertion(1, 5, "second"), yjstest.EncodeDeletion(1, 5, 6))
	f.service.AddFlags("notes", wire.FlagKeepDeleted)
	outcome, _ := f.sendRaw("POST /yjs/notes", "")
	require.Contains(t, outcome, "200")
	text := f.readFirstPage("after: 1 " + formatStateVector(yjs.StateVector{1: 5})).String()
	require.Contains(t, text, "second")
	require.NotContains(t, text, "first")
}

func TestOpenWithAnUnusableStateVectorIsRefused(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	for _, openFields := range []string{`yjs_state_vector: "\0"`, `yjs: true yjs_state_vector: "\1"`, `yjs: true yjs_state_vector: ""`} {
		editor := f.dialSocket()
		editor.sendMessages(`id: 1 open {document_id: "notes" client_id: "editor" editor: true ` + openFields + `}`)
		require.Equal(t, protocol.CodeInvalidRequest, editor.readMessage().GetClosed().GetCode(), openFields)
	}
}

// A node that was paused appends an update that its client has since sent through another node, and deleted.
func TestLateRepetitionGivesAProviderNoDeletedText(t *testing.T) {
	f, insertion := startGateway(t, gateway.Config{}), yjstest.EncodeInsertion(1, 0, "a secret")
	f.storeYjsEdits(insertion, yjstest.EncodeDeletion(1, 2, 6))
	provider, writer := f.dialSocket(), f.dialSocket()
	provider.sendMessages(`id: 1 open {document_id: "notes" client_id: "provider" ` + formatStateVector(nil) + `}`)
	require.NotContains(t, readUntil(provider, (*protocol.ServerMessage).GetPage).String(), "secret")
	writer.sendMessages(`id: 1 open {document_id: "notes" client_id: "late" editor: true skip_history: true}`,
		fmt.Sprintf(`id: 1 append {first_client_seq: 1 edits: %q}`, insertion))
	page := readUntil(provider, (*protocol.ServerMessage).GetPage)
	require.EqualValues(t, 3, page.Seq)
	var symptom error
	if strings.Contains(page.String(), "secret") {
		symptom = errors.New("seq 3 has text that was deleted before the provider connected")
	}
	knownbug.ExpectFailure(t, symptom)
}
