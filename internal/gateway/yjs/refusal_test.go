package yjs_test

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/host/admission"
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
		{yjs.MessageType(9), nil, 4400, "unknown sync message type 9"},
	} {
		sender := f.connectClient()
		sender.sendMessage(test.messageType, test.payload)
		sender.expectClose(test.expectedCode, test.expectedReason)
	}
	require.Zero(t, f.service.ReadAll(documentID).Seq)
	f.postEdits(encodeInsertion(1, 0, "a"))
	observer.expectMessage(yjs.MessageUpdate, encodeInsertion(1, 0, "a"))
}

func TestChangeAboveTheEditLimitIsOneEditAndIsStoredOnce(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	text := strings.Repeat("x", service.MaxEditBytes)
	offline := compactUpdates([][]byte{encodeInsertion(1, 0, text), encodeInsertion(2, 0, text)})
	for clock, messageType := range []yjs.MessageType{yjs.MessageSyncStep2, yjs.MessageUpdate, yjs.MessageSyncStep2} {
		author := f.dialClient()
		author.sendMessage(messageType, offline)
		author.sendMessage(yjs.MessageUpdate, encodeInsertion(3, clock, "y"))
		f.waitForSeq(uint64(clock + 2))
		author.closeSocket()
		f.waitForRelease()
	}
	stored := f.service.ReadAll(documentID).Edits
	require.Len(t, stored, 4)
	require.Equal(t, offline, stored[0].Data)
}

// delayedPageService delivers each page after delay, so that a room handles the head of its subscription alone.
type delayedPageService struct {
	service.Service
	delay time.Duration
}

func (s delayedPageService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	return s.Service.Open(options, delayedPageListener{listener, s.delay})
}

type delayedPageListener struct {
	service.Listener
	delay time.Duration
}

func (l delayedPageListener) HandlePage(page *wire.Page) bool {
	time.Sleep(l.delay)
	return l.Listener.HandlePage(page)
}

func TestMemoryBudgetRefusesALargeDocument(t *testing.T) {
	for name, delay := range map[string]time.Duration{"immediate page": 0, "delayed page": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			gate, writer := capacitytest.NewLoop().Gate, startFixture(t, gateway.Config{})
			f := writer.startGateway(gateway.Config{Gate: gate, Service: delayedPageService{writer.service, delay}})
			f.postEdits(encodeInsertion(1, 0, strings.Repeat("x", 90_000)))
			gate.SetMemory(1<<30, 0)
			gate.Reserve(admission.Read, gate.GetFreeBytes(admission.Read)-100_000)
			f.dialClient().expectClose(1013, "overloaded")
			f.waitForRelease()
		})
	}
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
	viewer.sendMessage(yjs.MessageUpdate, encodeInsertion(2, 1, strings.Repeat("x", 5<<20)))
	viewer.expectAwarenessStates()
	viewer.closeSocket()
	f.waitForRelease()
	require.Equal(t, expected, f.service.ReadAll(documentID))
}

func TestTokenExpiryClosesForAReconnect(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startFixture(t, gateway.Config{Verifier: issuer.Verifier})
	f.token = issuer.IssueToken(documentID, 4*time.Second, auth.Write)
	f.connectClient().expectClose(1013, "token_expired")
}

func TestMisleadingParametersAreRefused(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	for _, f.query = range []string{"&gc=0", "&GC=false", "&gc=false&gc=true", "&readOnly=true", "&at_seq=3", "&%zz",
		"&single_provider=1", "&singleProvider=true", "&single_provider=true&single_provider=false"} {
		f.dialClient().expectClose(4400, "invalid_request")
	}
	f.query = "&gc=true&application=notes"
	f.connectClient()
}

func TestOnlyAClientThatReturnsAtOnceWaitsForItsRefusal(t *testing.T) {
	// One of 15 connections may wait.
	f := startFixture(t, gateway.Config{
		Verifier: authtest.NewIssuer(t).Verifier, Limits: socket.Limits{MaxConnections: 15}, YjsLimits: room.Limits{RefusalDelay: time.Hour},
	})
	dialClient := func(yjsClient int) *client {
		dialed := f.dialClient()
		dialed.sendMessage(yjs.MessageAwareness, encodeState(yjsClient, 0, "{}"))
		return dialed
	}
	waitForDelayed := func(count float64) {
		f.waitUntil("the refusal is delayed", func() bool { return f.getMetric("bivane_yjs_delayed_refusals") == count })
	}
	dialClient(1).expectClose(4401, "token_missing")
	dialClient(2).expectClose(4401, "token_missing")
	delayed := dialClient(2)
	waitForDelayed(1)
	dialClient(1).expectClose(4401, "token_missing")
	delayed.expectUnconfirmedClose(4401)
	waitForDelayed(0)
}

func TestRepeatedHandshakeFromAForbiddenOriginWaitsForItsRefusal(t *testing.T) {
	const refusalDelay = 300 * time.Millisecond
	f := startFixture(t, gateway.Config{YjsLimits: room.Limits{RefusalDelay: refusalDelay}})
	options, startedAt := &websocket.DialOptions{HTTPHeader: http.Header{"Origin": {"https://other.example"}}}, time.Now()
	for range 3 {
		_, response, err := websocket.Dial(t.Context(), f.URL+"/yjs/notes", options)
		require.Error(t, err)
		require.Equal(t, http.StatusForbidden, response.StatusCode)
	}
	require.GreaterOrEqual(t, time.Since(startedAt), 2*refusalDelay)
}

func TestNodeThatCannotCheckTokensRefusesTheHandshakeAsRetryable(t *testing.T) {
	f := startFixture(t, gateway.Config{
		Verifier: authtest.NewIssuer(t).Verifier,
		CheckHealth: func() *wire.Error {
			return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the clock is unconfirmed")
		},
	})
	f.expectHandshakeRefusal("unavailable")
}

// A client sends updates as soon as its handshake succeeds, and may leave before it reads a close frame.
func TestIsolatedNodeRefusesAWriterBeforeTheUpgrade(t *testing.T) {
	isolation := wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "injected")
	f := startFixture(t, gateway.Config{CheckHealth: func() *wire.Error { return isolation }})
	f.expectHandshakeRefusal("site_isolated")
}

func TestHandshakeThatWaitsForAdmissionDuringAStopIsNotUpgraded(t *testing.T) {
	gate := capacitytest.NewLoop().Gate
	f := startFixture(t, gateway.Config{Gate: gate})
	// The first request of a connection waits in the listener instead, before any check of the handler.
	stream, err := net.Dial("tcp", strings.TrimPrefix(f.URL, "http://"))
	require.NoError(t, err)
	defer stream.Close()
	reader := bufio.NewReader(stream)
	_, err = io.WriteString(stream, "HEAD /v1/docs/notes HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	_, err = http.ReadResponse(reader, &http.Request{Method: http.MethodHead})
	require.NoError(t, err)
	gate.SetMemory(1<<30, 0)
	reservedBytes := gate.GetFreeBytes(admission.Read) + 1<<20
	gate.Reserve(admission.Read, reservedBytes)
	time.AfterFunc(settleDelay, func() {
		_ = f.Shutdown(t.Context()) // It may report the end of the test.
		gate.Release(admission.Read, reservedBytes)
	})
	request, err := http.NewRequest(http.MethodGet, f.URL+"/yjs/notes", nil)
	require.NoError(t, err)
	request.Header = http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {strings.Repeat("A", 22) + "=="},
	}
	require.NoError(t, request.Write(stream))
	response, err := http.ReadResponse(reader, request)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
