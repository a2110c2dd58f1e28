package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

// writeFixture has the Yjs documents "notes" and "source", in each of which client 1 has typed "ab".
type writeFixture struct {
	*fixture
	issuer *authtest.Issuer
}

func startWriteFixture(t *testing.T) writeFixture {
	t.Parallel()
	issuer := authtest.NewIssuer(t)
	f := writeFixture{startGateway(t, gateway.Config{Verifier: issuer.Verifier}), issuer}
	for _, id := range []string{"notes", "source"} {
		require.Empty(t, f.sendHTTP("PATCH /yjs/"+id, f.issueToken(nil, auth.Write), yjstest.EncodeInsertion(1, 0, "ab")))
	}
	return f
}

func (f writeFixture) issueToken(residency *string, permissions ...auth.Permission) string {
	claims := auth.Claims{Prefix: new(""), Permissions: permissions, Residency: residency}
	claims.Subject = "ann"
	return f.issuer.SignClaims(claims, time.Hour)
}

// sendHTTP returns the error code, or "".
func (f writeFixture) sendHTTP(methodAndPath, token string, body []byte) string {
	outcome, _ := f.sendRaw(methodAndPath, string(body), "Authorization: Bearer "+token, fmt.Sprint("Content-Length: ", len(body)))
	return outcome[len("200 "):]
}

// writeRequest is a way to store content. send returns the error code, or "".
type writeRequest struct {
	name string
	// readsFirst is set if the request reads a document before it writes.
	readsFirst bool
	send       func(f writeFixture, token string) string
}

func newHTTPWrite(methodAndPath string, readsFirst bool, body []byte) writeRequest {
	return writeRequest{methodAndPath, readsFirst, func(f writeFixture, token string) string { return f.sendHTTP(methodAndPath, token, body) }}
}

func newNativeWrite(name string, readsFirst bool, fields string, further ...string) writeRequest {
	return writeRequest{name, readsFirst, func(f writeFixture, token string) string {
		s := f.dialSocket()
		s.sendMessages(append([]string{strings.ReplaceAll(`id: 1 request {token: "TOKEN" `+fields+"}", "TOKEN", token)}, further...)...)
		return readUntil(s, (*protocol.ServerMessage).GetResponse).Error.GetCode()
	}}
}

var writeRequests = []writeRequest{
	newHTTPWrite("PUT /v1/docs/target", false, nil),
	newHTTPWrite("POST /v1/docs", false, nil),
	newHTTPWrite("POST /v1/docs/notes/edits", false, yjstest.EncodeInsertion(1, 2, "c")),
	newHTTPWrite("PUT /v1/docs/target?copy_from=source", true, nil),
	newHTTPWrite("PUT /v1/docs/notes/snapshot?seq=1", true, yjstest.EncodeInsertion(1, 0, "abc")),
	newHTTPWrite("PATCH /yjs/notes", true, yjstest.EncodeInsertion(1, 2, "c")),
	newHTTPWrite("POST /yjs/notes", true, nil),
	newNativeWrite("create", false, `document_id: "target" create {}`),
	newNativeWrite("copy", true, `document_id: "target" copy {source_id: "source" source_token: "TOKEN"}`),
	newNativeWrite("store_yjs_update", true, `document_id: "notes" store_yjs_update {}`, fmt.Sprintf(`id: 1 yjs_update: %q`, yjstest.EncodeInsertion(1, 2, "c"))),
	newNativeWrite("compact_yjs_document", true, `document_id: "notes" compact_yjs_document {}`),
}

func TestEveryWriteHasTheResidencyOfItsToken(t *testing.T) {
	for _, write := range writeRequests {
		t.Run(write.name, func(t *testing.T) {
			f := startWriteFixture(t)
			f.service.SetInterceptor(func(documentID string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
				if conflict := request.Residency.CheckDocument("europe"); conflict != nil && documentID != "source" {
					done(&wire.Response{Error: conflict})
				} else {
					done(execute())
				}
			})
			require.Equal(t, protocol.CodeResidencyConflict, write.send(f, f.issueToken(new("asia"), auth.Admin)))
		})
	}
}

func TestNoWriteFollowsARevocationDuringItsRead(t *testing.T) {
	for _, write := range writeRequests {
		if !write.readsFirst {
			continue
		}
		t.Run(write.name, func(t *testing.T) {
			f := startWriteFixture(t)
			// The read gets no answer, so only the revocation can end the request.
			f.service.SetInterceptor(func(string, *wire.Request, func() *wire.Response, func(*wire.Response)) {
				f.issuer.Verifier.AddRevocation("ann", "", time.Now().Add(-time.Minute).Unix())
			})
			require.Equal(t, protocol.CodeUnavailable, write.send(f, f.issueToken(nil, auth.Admin)))
		})
	}
}

func TestUploadThatEndsAfterARevocationIsRefused(t *testing.T) {
	// The sockets cannot buffer this much, so the node has begun to read the update when the write returns.
	const updateBytes = 32 << 20
	f := startWriteFixture(t)
	s := f.dialSocket()
	s.sendMessages(fmt.Sprintf(`id: 1 request {document_id: "notes" token: %q store_yjs_update {}}`, f.issueToken(nil, auth.Write)))
	update := &protocol.ClientMessage_YjsUpdate{YjsUpdate: yjstest.EncodeInsertion(1, 2, strings.Repeat("x", updateBytes))}
	frame := protocol.AppendToFrame(nil, &protocol.ClientMessage{Id: 1, Body: update})
	require.NoError(t, ws.WriteFrame(s, ws.MaskFrame(ws.NewFrame(ws.OpBinary, false, frame[:updateBytes]))))
	f.issuer.Verifier.AddRevocation("ann", "notes", time.Now().Unix())
	require.NoError(t, ws.WriteFrame(s, ws.MaskFrame(ws.NewFrame(ws.OpContinuation, true, frame[updateBytes:]))))
	require.Equal(t, protocol.CodeTokenRevoked, readUntil(s, (*protocol.ServerMessage).GetResponse).Error.GetCode())
	require.EqualValues(t, 1, f.service.ReadAll("notes").Seq)
}

func TestSnapshotCannotChangeTheContentOfAnID(t *testing.T) {
	const kindGC, kindDeleted, kindAny, tagInteger = byte(0x00), byte(0x01), byte(0x08), byte(125)
	encodeValues := func(second int) []byte {
		values := yjstest.Encode(1, 1, 1, 0, kindAny, 1, "array", 2, tagInteger, 1, tagInteger, second, 0)
		return yjstest.JoinReplacement(values, yjstest.EncodeDeletion(1, 0, 1))
	}
	f := startWriteFixture(t)
	require.Empty(t, f.sendHTTP("POST /v1/docs/values/edits", f.issueToken(nil, auth.Write), encodeValues(2)))
	for _, token := range []string{f.issueToken(nil, auth.Snapshot), f.issueToken(nil, auth.Snapshot, auth.Write)} {
		for name, snapshot := range map[string][]byte{
			"other text":        yjstest.EncodeInsertion(1, 0, "xy"),
			"tombstone":         yjstest.Encode(1, 1, 1, 0, kindDeleted, 1, "text", 2, 0),
			"collected content": yjstest.Encode(1, 1, 1, 0, kindGC, 2, 0),
		} {
			require.Equal(t, protocol.CodeSnapshotIncomplete, f.sendHTTP("PUT /v1/docs/notes/snapshot?seq=1", token, snapshot), name)
		}
		require.Equal(t, protocol.CodeSnapshotIncomplete, f.sendHTTP("PUT /v1/docs/values/snapshot?seq=1", token, encodeValues(3)), "beside a deleted value")
	}
	require.Empty(t, f.sendHTTP("PUT /v1/docs/notes/snapshot?seq=1", f.issueToken(nil, auth.Snapshot), yjstest.EncodeInsertion(1, 0, "ab")))
	require.Empty(t, f.sendHTTP("PUT /v1/docs/values/snapshot?seq=1", f.issueToken(nil, auth.Snapshot), encodeValues(2)))
}
