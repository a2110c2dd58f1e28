package gateway_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/gatewaytest"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

const testTimeout = time.Minute

type fixture struct {
	*gatewaytest.Server
	service *servicetest.Service
	t       testing.TB
}

func startGateway(t testing.TB, config gateway.Config) *fixture {
	service := servicetest.New(t)
	config.Service = service
	return &fixture{gatewaytest.Start(t, config), service, t}
}

// sendRaw writes a request without the checks and escaping of net/http, and then reads the response.
// It returns the status and error code, such as "404 not_found" or "200 ".
func (f *fixture) sendRaw(methodAndPath, body string, headers ...string) (string, http.Header) {
	f.t.Helper()
	address := strings.TrimPrefix(f.URL, "http://")
	conn, err := net.Dial("tcp", address)
	require.NoError(f.t, err)
	defer conn.Close()
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	if !strings.Contains(strings.Join(headers, ""), "Host:") {
		headers = append(headers, "Host: "+address)
	}
	_, err = io.WriteString(conn, methodAndPath+" HTTP/1.1\r\n"+strings.Join(headers, "\r\n")+"\r\n\r\n"+body)
	require.NoError(f.t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(f.t, err)
	var details struct{ Code string }
	if response.StatusCode >= http.StatusBadRequest {
		require.Equal(f.t, "application/problem+json", response.Header.Get("Content-Type"), methodAndPath)
		require.NoError(f.t, json.NewDecoder(response.Body).Decode(&details))
	}
	return fmt.Sprint(response.StatusCode, " ", details.Code), response.Header
}

func (f *fixture) requireOutcome(expected, methodAndPath, body string, headers ...string) http.Header {
	f.t.Helper()
	actual, header := f.sendRaw(methodAndPath, body, headers...)
	require.Equal(f.t, expected, actual, "%.100s %.100s", methodAndPath, headers)
	return header
}

func TestMalformedRequestsAreRefusedAndChangeNothing(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	const post = "POST /v1/docs/notes/edits?"
	for expected, requests := range map[string][]string{
		"400 invalid_document_id": {
			"PUT /v1/docs/", "PUT /v1/docs/.", "PUT /v1/docs/..", "PUT /v1/docs/%2E%2e", "POST /v1/docs/../edits", "POST /v1/docs//edits",
			"PUT /v1/docs/%FF", "PUT /v1/docs/" + strings.Repeat("%C3%A9", 129), "GET /yjs/..",
		},
		"400 invalid_client_id": {post + "client_seq=1&client_id=", post + "client_seq=1&client_id=%FF"},
		"400 invalid_request": {
			post + "client_id=c", post + "client_id=c&client_seq=0",
			post + "client_seq=x", post + "expected_seq=-1", post + "expected_seq=",
			post + "expected_seq=1.0", post + "expected_seq=18446744073709551616", post + "expected_seq=0&expected_seq=1",
			post + "expected_seq=0;x", post + "expectedSeq=7", "GET /v1/docs/notes?after=%zz", "GET /v1/docs/notes?limit=-1",
			"PUT /v1/docs/notes/snapshot", "PUT /v1/docs/notes/snapshot?seq=0", "POST /v1/docs/notes/move", "GET /v1/ws",
		},
		"404 unknown_endpoint":   {"GET /v2/docs/notes", "PUT /v1/docs/notes/", "PUT /v1/docs/a/../notes"},
		"405 method_not_allowed": {"POST /v1/docs/notes", "GET /v1/docs/notes/edits", "POST /v1/sites"},
	} {
		for _, request := range requests {
			f.requireOutcome(expected, request, "")
		}
	}
	require.Nil(t, f.service.ReadAll("notes"))
	f.requireOutcome("201 ", "PUT /v1/docs/\u00e9%2Fedits", "")
	require.NotNil(t, f.service.ReadAll("\u00e9/edits"), "curl sends non-ASCII bytes unescaped")
}

func TestRequestBodies(t *testing.T) {
	t.Parallel()
	f := startGateway(t, gateway.Config{})
	const post, chunked = "POST /v1/docs/notes/edits", "Transfer-Encoding: chunked"
	encodeChunk := func(size int) string { return fmt.Sprintf("%x\r\n%s\r\n", size, strings.Repeat("x", size)) }

	f.requireOutcome("413 edit_too_large", post, "", "Content-Length: 1099511627776")
	f.requireOutcome("413 edit_too_large", post, "", "Content-Length: 4194305", "Expect: 100-continue")
	f.requireOutcome("413 edit_too_large", post, strings.Repeat("x", 16<<20), "Content-Length: 16777216")
	f.requireOutcome("413 edit_too_large", post, encodeChunk(protocol.MaxEditBytes+1)+encodeChunk(0), chunked)
	f.requireOutcome("413 document_too_large", "PUT /v1/docs/notes/snapshot?seq=1", "", "Content-Length: 134217729")
	f.requireOutcome("400 invalid_request", post, encodeChunk(10)+"malformed\r\n", chunked)
	f.requireOutcome("503 upload_timeout", post, "half", "Content-Length: 8")
	require.Nil(t, f.service.ReadAll("notes"))

	for index, size := range []int{1, 16 << 10, 64 << 10, protocol.MaxEditBytes} {
		f.requireOutcome("200 ", post, encodeChunk(size)+encodeChunk(0), chunked)
		require.Equal(t, size, len(f.service.ReadAll("notes").Edits[index].Data))
	}
}

func TestEveryFabricErrorHasItsStatus(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	for number := range wire.ErrorCode_name {
		failure := wire.NewError(wire.ErrorCode(number), "injected")
		f.service.SetInterceptor(func(_ string, _ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
			done(&wire.Response{Error: failure})
		})
		outcome, header := f.sendRaw("GET /v1/docs/notes", "")
		isRetryable := failure.IsRetryable() || failure.Code == wire.ErrorCode_ERROR_CODE_FENCED
		require.Equal(t, isRetryable, outcome[:3] == "503" || outcome[:3] == "429", outcome)
		require.Equal(t, isRetryable, header.Get("Retry-After") == "1", outcome)
		require.Equal(t, strings.HasPrefix(outcome[4:], "invalid_") && outcome != "410 invalid_cursor" || number == 0, outcome[:3] == "400", outcome)
	}
}

func TestOrigins(t *testing.T) {
	const get, allowed = "GET /v1/sites", "https://app.example"
	open := startGateway(t, gateway.Config{})
	for _, origin := range []string{"http://localhost:5173", "http://127.0.0.1", "https://[::1]:8", "http://app.localhost"} {
		require.Equal(t, origin, open.requireOutcome("200 ", get, "", "Origin: "+origin).Get("Access-Control-Allow-Origin"))
	}
	for _, header := range []string{"Origin: " + allowed, "Origin: null", "Origin: http://localhost.example", "Host: rebound.example"} {
		for _, request := range []string{get, "GET /v1/ws", "GET /yjs/notes", "POST /v1/docs/notes/edits", "OPTIONS /v1/docs/notes"} {
			open.requireOutcome("403 origin_forbidden", request, "", header)
		}
	}
	secured := startGateway(t, gateway.Config{
		Verifier: authtest.NewIssuer(t).Verifier, AllowedOrigins: []string{"https://App.example:443/"},
	})
	preflight := secured.requireOutcome("204 ", "OPTIONS /v1/docs/notes", "", "Origin: "+allowed, "Host: fabric.example")
	require.Contains(t, preflight.Get("Access-Control-Allow-Headers"), "Authorization")
	secured.requireOutcome("403 origin_forbidden", get, "", "Origin: http://app.example")

	for _, origin := range []string{"*", "app.example", "https://*.example", "https://app.example/editor"} {
		_, err := gateway.New(gateway.Config{AllowedOrigins: []string{origin}})
		require.ErrorContains(t, err, origin)
	}
}

// accessCase is a token, and the error code that it gets for each permission on the document "notes".
type accessCase struct {
	token, refusal string
	granted        []auth.Permission
}

func listAccessCases(issuer *authtest.Issuer) []accessCase {
	return []accessCase{
		{"", "token_missing", nil},
		{"malformed", "token_invalid", nil},
		{issuer.IssueToken("notes", -time.Second, auth.Admin), "token_expired", nil},
		{issuer.IssueToken("note", time.Hour, auth.Admin), "permission_denied", nil},
		{issuer.IssueToken("notes", time.Hour, auth.Read), "permission_denied", []auth.Permission{auth.Read}},
		{issuer.IssueToken("notes", time.Hour, auth.Write), "permission_denied", []auth.Permission{auth.Read, auth.Write}},
		{issuer.IssueToken("notes", time.Hour, auth.Snapshot), "permission_denied", []auth.Permission{auth.Read, auth.Snapshot}},
		{issuer.IssueToken("notes", time.Hour, auth.Admin), "", []auth.Permission{auth.Read, auth.Write, auth.Snapshot, auth.Admin}},
	}
}

// getExpectedCode returns "deleted" for a request that reaches the service, whose document is deleted.
func (c accessCase) getExpectedCode(required auth.Permission) string {
	if slices.Contains(c.granted, required) {
		return protocol.CodeDeleted
	}
	return c.refusal
}

func TestAccessControlOnEveryPath(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier})
	admin := "Authorization: bearer " + issuer.IssueToken("notes", time.Hour, auth.Admin)
	f.requireOutcome("201 ", "PUT /v1/docs/notes", "", admin)
	f.requireOutcome("204 ", "DELETE /v1/docs/notes", "", admin)

	for _, access := range listAccessCases(issuer) {
		for request, required := range map[string]auth.Permission{
			"GET /v1/docs/notes": auth.Read, "GET /v1/docs/notes/location": auth.Read, "PUT /v1/docs/notes": auth.Write,
			"POST /v1/docs/notes/edits": auth.Write, "PUT /v1/docs/notes/snapshot?seq=1": auth.Snapshot,
			"DELETE /v1/docs/notes": auth.Admin, "POST /v1/docs/notes/move?site=tokyo": auth.Admin,
		} {
			outcome, _ := f.sendRaw(request, "", "Authorization: Bearer "+access.token)
			require.Equal(t, access.getExpectedCode(required), outcome[4:], request)
		}
		for text, required := range map[string]auth.Permission{
			`open {client_id: "c"`: auth.Read, `open {client_id: "c" editor: true`: auth.Write, `request {read {}`: auth.Read,
			`request {locate {}`: auth.Read, `request {create {}`: auth.Write,
			`request {delete {}`: auth.Admin, `request {move {site: "tokyo"}`: auth.Admin,
		} {
			socket := f.dialSocket()
			socket.sendMessages(fmt.Sprintf(`id: 1 %s document_id: "notes" token: %q}`, text, access.token))
			answer := socket.readMessage()
			require.Equal(t, access.getExpectedCode(required), answer.GetClosed().GetCode()+answer.GetResponse().GetError().GetCode(), text)
		}
	}
}

func TestEncodedBodyIsRefusedAndNotStored(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.requireOutcome("400 invalid_request", "POST /v1/docs/notes/edits", "x", "Content-Length: 1", "Content-Encoding: gzip")
	f.requireOutcome("404 not_found", "GET /v1/docs/notes", "")
	f.requireOutcome("200 ", "POST /v1/docs/notes/edits", "x", "Content-Length: 1", "Content-Encoding: identity")
}
