package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

const openEditor = `id: 1 open {document_id: "notes" client_id: "c" editor: true}`

// testSocket speaks the native protocol without the client library.
type testSocket struct {
	net.Conn
	t      testing.TB
	input  io.Reader
	unread []*protocol.ServerMessage
}

func (f *fixture) dialSocket() *testSocket {
	conn, buffered, _, err := ws.Dial(f.t.Context(), strings.Replace(f.URL, "http", "ws", 1)+"/v1/ws")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	s := &testSocket{Conn: conn, t: f.t, input: conn}
	if buffered != nil {
		s.input = buffered
	}
	require.NotNil(f.t, s.readMessage().GetHello())
	return s
}

func (s *testSocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }

// encodeFrame takes ClientMessages in the protobuf text format.
func encodeFrame(t testing.TB, texts ...string) (frame []byte) {
	for _, text := range texts {
		var message protocol.ClientMessage
		require.NoError(t, prototext.Unmarshal([]byte(text), &message))
		frame = protocol.AppendToFrame(frame, &message)
	}
	return frame
}

func formatAppend(clientSeq, size int) string {
	return fmt.Sprintf(`id: 1 append {first_client_seq: %d edits: "%s"}`, clientSeq, strings.Repeat("x", size))
}

func (s *testSocket) sendMessages(texts ...string) {
	require.NoError(s.t, wsutil.WriteClientBinary(s, encodeFrame(s.t, texts...)))
}

func (s *testSocket) readMessage() (message *protocol.ServerMessage) {
	if len(s.unread) == 0 {
		encoded, err := wsutil.ReadServerBinary(s)
		require.NoError(s.t, err)
		var frame protocol.ServerFrame
		require.NoError(s.t, frame.UnmarshalVT(encoded))
		s.unread = frame.Messages
	}
	message, s.unread = s.unread[0], s.unread[1:]
	return message
}

// readUntil skips the messages for which getBody returns nil.
func readUntil[Body any](s *testSocket, getBody func(*protocol.ServerMessage) *Body) *Body {
	for {
		if body := getBody(s.readMessage()); body != nil {
			return body
		}
	}
}

func (s *testSocket) readResult() *protocol.AppendResult {
	return readUntil(s, (*protocol.ServerMessage).GetAppendResult)
}

func TestViolationsEndOnlyTheirConnection(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	bystander := f.dialSocket()
	manyEdits := protocol.AppendToFrame(nil, &protocol.ClientMessage{Id: 1, Body: &protocol.ClientMessage_Append{
		Append: &protocol.Append{FirstClientSeq: 1, Edits: make([][]byte, 1<<20)},
	}})
	for name, frame := range map[string]ws.Frame{
		"protocol_violation: text":          ws.NewTextFrame([]byte("{}")),
		"protocol_violation: reserved":      ws.NewFrame(3, true, nil),
		"protocol_violation: invalid tag":   ws.NewBinaryFrame([]byte{0}),
		"protocol_violation: unknown field": ws.NewBinaryFrame([]byte{0x10, 0x01}),
		"protocol_violation: unopened ID":   ws.NewBinaryFrame(encodeFrame(t, `id: 2 append {first_client_seq: 1 edits: "x"}`)),
		"protocol_violation: long varint":   ws.NewBinaryFrame(bytes.Repeat([]byte{0xff}, 11)),
		"protocol_violation: truncated":     ws.NewBinaryFrame(encodeFrame(t, formatAppend(1, 100))[:50]),
		"protocol_violation: no body":       ws.NewBinaryFrame(encodeFrame(t, `id: 1`)),
		"protocol_violation: reused ID":     ws.NewBinaryFrame(encodeFrame(t, openEditor)),
		"protocol_violation: million edits": ws.NewBinaryFrame(manyEdits),
		"message_too_large: declared":       ws.NewBinaryFrame(protowire.AppendVarint([]byte{0x0a}, 1<<63)),
		"message_too_large: sent":           ws.NewBinaryFrame(encodeFrame(t, formatAppend(1, 5<<20))),
	} {
		s := f.dialSocket()
		s.sendMessages(openEditor)
		require.NoError(t, ws.WriteFrame(s, ws.MaskFrame(frame)), name)
		failure := readUntil(s, (*protocol.ServerMessage).GetGoAway)
		require.True(t, strings.HasPrefix(name, failure.Code) && !failure.Retryable, "%s: %v", name, failure)
	}
	bystander.sendMessages(openEditor, formatAppend(1, 1))
	require.EqualValues(t, 1, bystander.readResult().Acks[0].FirstSeq)
}

func TestInvalidAppendsAreRefusedAndSessionContinues(t *testing.T) {
	s := startGateway(t, gateway.Config{}).dialSocket()
	s.sendMessages(openEditor, `id: 2 open {document_id: "notes" client_id: "viewer"}`)
	for text, expected := range map[string]string{
		`id: 1 append {first_client_seq: 1}`:                                 "invalid_request",
		`id: 1 append {edits: ""}`:                                           "invalid_request",
		`id: 1 append {first_client_seq: 1 edits: ["", ""] expected_seq: 0}`: "invalid_request",
		`id: 2 append {first_client_seq: 1 edits: ""}`:                       "permission_denied",
		formatAppend(1, protocol.MaxEditBytes+1):                             "edit_too_large",
	} {
		s.sendMessages(text)
		require.Equal(t, expected, s.readResult().Error.GetCode())
	}
	s.sendMessages(formatAppend(1, 0), formatAppend(2, 0))
	require.Equal(t, "paris", s.readResult().Acks[0].Placement.GetOwner())
	require.Nil(t, s.readResult().Acks[0].Placement)
}

func TestResultOfLargeAppendPrecedesItsPage(t *testing.T) {
	s := startGateway(t, gateway.Config{}).dialSocket()
	s.sendMessages(openEditor, formatAppend(1, 1<<20), formatAppend(2, 1))
	require.EqualValues(t, 1, s.readResult().FirstClientSeq)
	require.Empty(t, s.unread, "the page has its own frame")
	for seq := range uint64(2) {
		require.Equal(t, seq+1, readUntil(s, (*protocol.ServerMessage).GetPage).Edits[0].Seq)
	}
}

func TestFragmentsMaySplitAMessageAnywhere(t *testing.T) {
	s := startGateway(t, gateway.Config{}).dialSocket()
	opCode := ws.OpBinary
	for _, value := range encodeFrame(t, openEditor, formatAppend(1, 200)) {
		require.NoError(t, ws.WriteFrame(s, ws.MaskFrame(ws.NewFrame(opCode, false, []byte{value}))))
		require.NoError(t, ws.WriteFrame(s, ws.MaskFrame(ws.NewPingFrame(nil))))
		opCode = ws.OpContinuation
	}
	require.NoError(t, ws.WriteFrame(s, ws.MaskFrame(ws.NewFrame(opCode, true, nil))))
	s.sendMessages()
	s.sendMessages(formatAppend(2, 0))
	require.EqualValues(t, []uint64{1, 2}, []uint64{s.readResult().Acks[0].FirstSeq, s.readResult().Acks[0].FirstSeq})
}

func TestOneTurnIsOneWriteAndBlockedLoopWithholdsPongs(t *testing.T) {
	t.Parallel()
	turn, loop := &socket.Turn{}, capacitytest.NewLoop()
	f := startGateway(t, gateway.Config{Turn: turn, Gate: loop.Gate})
	s := f.dialSocket()
	s.sendMessages(`ping {nonce: 1}`)
	require.EqualValues(t, 1, s.readMessage().GetPong().GetNonce())
	turn.Begin()
	resumeLoop := loop.Stall(400 * time.Millisecond)
	defer resumeLoop()
	require.True(t, loop.IsHung())
	s.sendMessages(`ping {nonce: 2}`, openEditor, formatAppend(1, 10))
	require.Eventually(t, func() bool { return f.service.ReadAll("notes").GetSeq() == 1 }, testTimeout, time.Millisecond)
	turn.End()
	// The reader may notice the stall at the end of the first frame, and Busy then precedes the Pong.
	first := s.readMessage()
	frame := append([]*protocol.ServerMessage{first}, s.unread...)
	require.True(t, slices.ContainsFunc(frame, func(message *protocol.ServerMessage) bool { return message.GetPong().GetNonce() == 2 }))
	require.Len(t, frame, 6, "Busy, Opened, the route token, the result and the page share the frame of the Pong")
}

func TestClientThatUsesTheShortKeepaliveGetsHeartbeats(t *testing.T) {
	t.Parallel()
	f := startGateway(t, gateway.Config{})
	for range 100 {
		f.dialSocket()
	}
	s := f.dialSocket()
	s.sendMessages(`ping {nonce: 1}`)
	keepaliveMs := s.readMessage().GetPong().GetKeepaliveMs()
	time.Sleep(time.Duration(keepaliveMs) * time.Millisecond)
	s.sendMessages(`ping {nonce: 2}`)
	require.EqualValues(t, 2, s.readMessage().GetPong().GetNonce())
	heartbeat := s.readMessage().GetPong()
	require.EqualValues(t, 1<<31-1, heartbeat.GetNonce())
	require.Equal(t, keepaliveMs, heartbeat.GetKeepaliveMs())
	require.EqualValues(t, 202, heartbeat.GetReconnectSpreadMs(), "it replaces that of the last Pong")
}

func TestPongOfACrowdedNodeSpreadsTheReconnects(t *testing.T) {
	t.Parallel()
	f := startGateway(t, gateway.Config{})
	s := f.dialSocket()
	s.sendMessages(`ping {nonce: 1}`)
	require.Nil(t, s.readMessage().GetPong().ReconnectSpreadMs)
	for range 100 {
		f.dialSocket()
	}
	s.sendMessages(`ping {nonce: 2}`)
	require.EqualValues(t, 202, s.readMessage().GetPong().GetReconnectSpreadMs())
}

func TestExpiredTokenEndsOpenSession(t *testing.T) {
	t.Parallel()
	issuer := authtest.NewIssuer(t)
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier})
	s := f.dialSocket()
	open := `id: %d open {document_id: "notes" client_id: "c" editor: true token: %q}`
	s.sendMessages(fmt.Sprintf(open, 1, issuer.IssueToken("notes", 3*time.Second, auth.Write)))
	readUntil(s, (*protocol.ServerMessage).GetTokenExpiring)
	require.Equal(t, protocol.CodeTokenExpired, readUntil(s, (*protocol.ServerMessage).GetClosed).Code)

	s.sendMessages(formatAppend(1, 1), fmt.Sprintf(open, 2, issuer.IssueToken("notes", time.Hour, auth.Write)),
		fmt.Sprintf(`id: 2 refresh_token {token: %q}`, issuer.IssueToken("notes", time.Hour, auth.Read)),
		`id: 2 append {first_client_seq: 1 edits: ""}`, `ping {nonce: 1}`)
	require.Equal(t, protocol.CodePermissionDenied, readUntil(s, (*protocol.ServerMessage).GetClosed).Code)
	readUntil(s, (*protocol.ServerMessage).GetPong)
	require.Empty(t, f.service.ReadAll("notes").Edits)
	require.Zero(t, f.service.CountSessions())
}

func readMetric(t *testing.T, registry *prometheus.Registry, name string) (value float64) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			value = family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	return value
}

func TestSubscriberThatStopsReadingIsClosedAndCanResume(t *testing.T) {
	t.Parallel()
	const editCount, openViewer = 60, `id: 1 open {document_id: "notes" client_id: "viewer" after: %d}`
	registry := prometheus.NewRegistry()
	f := startGateway(t, gateway.Config{Registerer: registry, Limits: socket.Limits{WriteTimeout: 3 * time.Second}})
	writer, stalled := f.dialSocket(), f.dialSocket()
	writer.sendMessages(openEditor, formatAppend(1, 1))
	writer.readResult()
	stalled.sendMessages(fmt.Sprintf(openViewer, 0))
	readUntil(stalled, (*protocol.ServerMessage).GetPage)
	for clientSeq := 2; clientSeq <= editCount; clientSeq++ {
		writer.sendMessages(formatAppend(clientSeq, 1<<20))
		writer.readResult()
		require.Less(t, readMetric(t, registry, "bivane_gateway_queued_bytes"), 6e6)
	}
	require.Eventually(t, func() bool { return f.service.CountSessions() == 1 }, testTimeout, 10*time.Millisecond)
	require.EqualValues(t, 1, readMetric(t, registry, "bivane_gateway_slow_consumers_total"))

	resumed := f.dialSocket()
	resumed.sendMessages(fmt.Sprintf(openViewer, 1))
	for seq := uint64(1); seq < editCount; seq++ {
		require.Equal(t, seq+1, readUntil(resumed, (*protocol.ServerMessage).GetPage).GetEndSeq(seq))
	}
	writer.Close()
	resumed.Close()
	require.Eventually(t, func() bool {
		return readMetric(t, registry, "bivane_gateway_queued_bytes")+readMetric(t, registry, "bivane_gateway_connections") == 0
	}, testTimeout, 10*time.Millisecond)
}

// journal/decisions/editor-check.md. A client cannot send its next token before the end of the message that it has started.
func TestEditWhoseUploadOutlastsATokenIsStored(t *testing.T) {
	t.Parallel()
	issuer := authtest.NewIssuer(t)
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier})
	s := f.dialSocket()
	s.sendMessages(fmt.Sprintf(`id: 1 open {document_id: "notes" client_id: "c" editor: true token: %q}`, issuer.IssueToken("notes", 3*time.Second, auth.Write)))
	expiredAt := time.Now().Add(3500 * time.Millisecond)
	readUntil(s, (*protocol.ServerMessage).GetOpened)
	upload := bytes.NewBuffer(ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(encodeFrame(t, formatAppend(1, 1<<20))))))
	for upload.Len() > 0 {
		_, err := s.Write(upload.Next(16 << 10))
		require.NoError(t, err)
		time.Sleep(min(100*time.Millisecond, time.Until(expiredAt)))
	}
	s.sendMessages(fmt.Sprintf(`id: 1 refresh_token {token: %q}`, issuer.IssueToken("notes", time.Hour, auth.Write)))
	message := s.readMessage()
	for message.GetClosed() == nil && message.GetAppendResult() == nil {
		message = s.readMessage()
	}
	var symptom error
	if failure := message.GetClosed(); failure != nil {
		require.Equal(t, protocol.CodeTokenExpired, failure.Code)
		require.Empty(t, f.service.ReadAll("notes").Edits)
		symptom = failure
	}
	knownbug.ExpectFailure(t, symptom)
}
