package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

const openYjsEditor = `id: 1 open {document_id: "notes" client_id: "provider" editor: true yjs: true}`

func TestDeletedTextIsErasedWhenANativeYjsEditorLeaves(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	edits := fmt.Sprintf(`id: 1 append {first_client_seq: 1 edits: %q edits: %q}`, yjstest.EncodeInsertion(1, 0, "secret"), yjstest.EncodeDeletion(1, 0, 6))
	f.dialSocket().sendMessages(openYjsEditor, edits, `id: 1 close {}`)
	require.Eventually(t, func() bool { return f.service.ReadAll("notes").GetSnapshot().GetSeq() == 2 }, testTimeout, time.Millisecond)
	require.NotContains(t, string(f.service.ReadAll("notes").Snapshot.Data), "secret")
}

func TestYjsSessionStoresOnlyTheEditsBeforeAnInvalidOne(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	s := f.dialSocket()
	s.sendMessages(openYjsEditor)
	for ackCount, prefix := range []string{"", fmt.Sprintf("edits: %q", yjstest.EncodeInsertion(1, 0, "a"))} {
		s.sendMessages(fmt.Sprintf(`id: 1 append {first_client_seq: 1 %s edits: "text" edits: ""}`, prefix))
		result := s.readResult()
		require.Equal(t, protocol.CodeInvalidYjsUpdate, result.Error.GetCode())
		require.Len(t, result.Acks, ackCount)
		require.EqualValues(t, ackCount, f.service.ReadAll("notes").Seq)
	}
}

func TestOnlyAYjsEditorMakesADocumentKeepDeletedContent(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	s := f.dialSocket()
	s.sendMessages(`id: 1 open {document_id: "notes" client_id: "c" yjs: true keep_deleted: true}`)
	require.Equal(t, protocol.CodeInvalidRequest, readUntil(s, (*protocol.ServerMessage).GetClosed).Code)
	s.sendMessages(`id: 2 open {document_id: "notes" client_id: "c" yjs: true keep_deleted: true editor: true}`)
	readUntil(s, (*protocol.ServerMessage).GetOpened)
	require.Equal(t, wire.FlagKeepDeleted, f.service.ReadAll("notes").Flags)
}

func TestPresenceOfASilentYjsSessionExpiresAfterARequestToRenewIt(t *testing.T) {
	t.Parallel()
	f := startGateway(t, gateway.Config{YjsLimits: room.Limits{AwarenessTimeout: 3 * time.Second}})
	silent, observer := f.dialSocket(), f.dialSocket()
	observer.sendMessages(openEditor)
	readUntil(observer, (*protocol.ServerMessage).GetOpened)
	silent.sendMessages(openYjsEditor, `id: 1 set_presence {data: "state"}`)
	for index, recipient := range []*testSocket{observer, silent, observer} {
		change := readUntil(recipient, (*protocol.ServerMessage).GetPresence).Changes[0]
		require.Equal(t, "provider", change.ClientId)
		require.Equal(t, index > 0, change.Removed)
	}
}

func TestUploadWithoutATokenIsDiscardedAndTheConnectionContinues(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier})
	s, update := f.dialSocket(), yjstest.EncodeInsertion(1, 0, strings.Repeat("x", 5<<20))
	for index, token := range []string{"", issuer.IssueToken("notes", time.Hour, auth.Write)} {
		s.sendMessages(fmt.Sprintf(`id: %d request {document_id: "notes" token: %q store_yjs_update {}}`, index+1, token),
			fmt.Sprintf(`id: %d yjs_update: %q`, index+1, update))
		require.Equal(t, []string{protocol.CodeTokenMissing, ""}[index], readUntil(s, (*protocol.ServerMessage).GetResponse).Error.GetCode())
		require.Len(t, f.service.ReadAll("notes").GetEdits(), index)
	}
}
