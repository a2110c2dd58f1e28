package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway"
)

func TestNoPartOfAnHTTPRequestIsIgnored(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	const refused, chunked = "400 invalid_request", "Transfer-Encoding: chunked"
	f.requireOutcome("200 ", "POST /v1/docs/notes/edits", "")
	for request, hasBody := range map[string]bool{
		"POST /v1/docs/notes/edits?": true, "PUT /v1/docs/notes/snapshot?seq=1&": true,
		"PUT /v1/docs/new?": false, "GET /v1/docs/notes?": false, "DELETE /v1/docs/notes?": false,
		"GET /v1/docs/notes/location?": false, "POST /v1/docs/notes/move?site=tokyo&": false, "GET /v1/sites?": false,
	} {
		for _, query := range []string{"expect_seq=7", "history_id=1&history_id=1", "client_seq=1"} {
			f.requireOutcome(refused, request+query, "")
		}
		for _, header := range []string{`If-Match: "7"`, "if-none-match: *", "Idempotency-Key: k", "Content-Range: bytes 0-0/2"} {
			f.requireOutcome(refused, request, "", header)
		}
		if !hasBody {
			f.requireOutcome(refused, request, "x", "Content-Length: 1")
			f.requireOutcome(refused, request, "1\r\nx\r\n0\r\n\r\n", chunked)
		}
	}
	f.requireOutcome(refused, "DELETE /v1/docs/notes?expected_seq=7", "")
	f.requireOutcome("409 history_changed", "DELETE /v1/docs/notes?history_id=7", "")

	page := f.service.ReadAll("notes")
	require.Len(t, page.Edits, 1)
	require.Equal(t, "paris", page.Owner)
	f.requireOutcome("201 ", "PUT /v1/docs/new", "0\r\n\r\n", chunked)
}

func TestCommandWithUnknownFieldHasNoEffect(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	s := f.dialSocket()
	var frame protocol.ClientFrame
	require.NoError(t, frame.UnmarshalVT(encodeFrame(t, openEditor, formatAppend(1, 1),
		`id: 2 request {document_id: "notes" delete {}}`, `id: 3 open {document_id: "new" client_id: "c" editor: true}`)))
	messages := frame.Messages
	for _, extended := range []proto.Message{messages[1].GetAppend(), messages[2].GetRequest().GetDelete(), messages[3].GetOpen()} {
		extended.ProtoReflect().SetUnknown(append(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
	}
	encoded, err := frame.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, wsutil.WriteClientBinary(s, encoded))

	require.Equal(t, protocol.CodeInvalidRequest, s.readResult().Error.GetCode())
	require.Equal(t, protocol.CodeInvalidRequest, readUntil(s, (*protocol.ServerMessage).GetResponse).Error.GetCode())
	require.Equal(t, protocol.CodeInvalidRequest, readUntil(s, (*protocol.ServerMessage).GetClosed).Code)
	s.sendMessages(formatAppend(1, 2))
	require.EqualValues(t, 1, s.readResult().Acks[0].FirstSeq)
	require.Nil(t, f.service.ReadAll("new"))
}

func TestOversizedPresenceIsRefusedAndSessionContinues(t *testing.T) {
	s := startGateway(t, gateway.Config{}).dialSocket()
	s.sendMessages(openEditor, fmt.Sprintf(`id: 1 set_presence {data: %q}`, strings.Repeat("x", 20_000)), formatAppend(1, 1))
	require.Equal(t, protocol.CodePresenceTooLarge, readUntil(s, (*protocol.ServerMessage).GetPresenceRefused).Code)
	require.Nil(t, s.readResult().Error)
}
