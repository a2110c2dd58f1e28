package yjsocket_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjsocket"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestBadMessagesAreTerminalAndAffectNobodyElse(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	observer := f.connectClient()
	for _, test := range []struct {
		messageType    yjs.MessageType
		payload        []byte
		expectedCode   websocket.StatusCode
		expectedReason string
	}{
		{yjs.MessageUpdate, []byte("not an update"), 4400, "invalid Yjs v1 update"},
		{yjs.MessageUpdate, yjstest.Encode(1, 1<<20, 1, 0, bytes.Repeat([]byte{0, 1}, 1<<20), 0), 4400, "more than 1048576 structs"},
		{yjs.MessageSyncStep1, []byte{5}, 4400, "invalid Yjs state vector"},
		{yjs.MessageAwareness, encodeState(1, 1, "{"), 4400, "invalid awareness update"},
		{yjs.MessageType(9), nil, 4400, "unknown sync message type 9"},
		{yjs.MessageAwareness, encodeState(1, 1, strings.Repeat("1", service.MaxPresenceBytes)), 4413, "presence_too_large"},
		{yjs.MessageUpdate, encodeInsertion(1, 0, strings.Repeat("x", service.MaxEditBytes)), 4413, "4 MiB"},
		{yjs.MessageSyncStep2, encodeInsertion(1, 0, strings.Repeat("x", service.MaxEditBytes)), 4413, "4 MiB"},
	} {
		sender := f.connectClient()
		sender.sendMessage(test.messageType, test.payload)
		sender.expectClose(test.expectedCode, test.expectedReason)
	}
	require.Zero(t, f.service.ReadAll(documentID).Seq)
	f.postEdits(encodeInsertion(1, 0, "a"))
	observer.expectMessage(yjs.MessageUpdate, encodeInsertion(1, 0, "a"))
}

func TestOfflineEditsAboveTheEditLimitAreSplit(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	text := strings.Repeat("x", 3<<20)
	offline := yjs.MergeValidUpdates([][]byte{encodeInsertion(1, 0, text), encodeInsertion(2, 0, text)})
	f.connectClient().sendMessage(yjs.MessageSyncStep2, offline)
	f.waitForSeq(2)
	require.Equal(t, offline, f.mergeStored())
}

func TestMemoryBudgetRefusesALargeDocument(t *testing.T) {
	f := startFixture(t, gateway.Config{YjsLimits: yjsocket.Limits{MemoryBytes: 100_000}})
	f.postEdits(encodeInsertion(1, 0, strings.Repeat("x", 90_000)))
	f.dialClient().expectClose(1013, "overloaded")
	f.waitForRelease()
}

func TestRefusedTokensAreTerminal(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startFixture(t, gateway.Config{Verifier: issuer.Verifier})
	for _, test := range []struct {
		token          string
		expectedStatus int
		expectedReason string
	}{
		{"", 401, "token_missing"},
		{authtest.NewIssuer(t).IssueToken(documentID, time.Hour, auth.Write), 401, "token_invalid"},
		{issuer.IssueToken(documentID, -time.Hour, auth.Write), 401, "token_expired"},
		{issuer.IssueToken("other", time.Hour, auth.Write), 403, "permission_denied"},
	} {
		f.token = test.token
		f.dialClient().expectClose(websocket.StatusCode(4000+test.expectedStatus), test.expectedReason)
		f.sendRequest(http.MethodPost, "/yjs/notes", nil, test.expectedStatus)
	}
	f.token = issuer.IssueToken(documentID, time.Hour, auth.Read)
	f.dialClient().expectClose(4404, "not_found")
	require.Nil(t, f.service.ReadAll(documentID))
}

func TestReadOnlyTokenCausesNoWrite(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startFixture(t, gateway.Config{Verifier: issuer.Verifier})
	f.token = issuer.IssueToken(documentID, time.Hour, auth.Write)
	f.postEdits(compactableEdits...)
	expected := f.service.ReadAll(documentID)

	f.token = issuer.IssueToken(documentID, time.Hour, auth.Read)
	f.sendRequest(http.MethodPost, "/yjs/notes", nil, http.StatusForbidden)
	viewer, update := f.syncClient()
	require.Equal(t, f.mergeStored(), update)
	for _, session := range f.service.ListSessions(documentID) {
		require.False(t, session.Editor)
	}
	viewer.sendMessage(yjs.MessageSyncStep2, update)
	viewer.sendMessage(yjs.MessageUpdate, encodeDeletion(1, 0, 1))
	viewer.expectAwarenessStates()
	viewer.sendMessage(yjs.MessageUpdate, encodeInsertion(2, 0, "x"))
	viewer.expectClose(4403, "permission_denied")
	f.waitForRelease()
	require.Equal(t, expected, f.service.ReadAll(documentID))
}

func TestTokenExpiryClosesForAReconnect(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startFixture(t, gateway.Config{Verifier: issuer.Verifier})
	f.token = issuer.IssueToken(documentID, 4*time.Second, auth.Write)
	f.connectClient().expectClose(1013, "token_expired")
}
