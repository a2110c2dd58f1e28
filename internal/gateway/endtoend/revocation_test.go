package endtoend

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/security/auth"
)

// tokenCluster is a cluster that requires tokens.
type tokenCluster struct {
	*launcher.Cluster
	t *testing.T
}

func startTokenCluster(t *testing.T, siteCount int) tokenCluster {
	return tokenCluster{launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, siteCount), Placement: "static", RequiresTokens: true}), t}
}

func (c tokenCluster) signToken(subject, prefix string, permission auth.Permission) string {
	return c.signTokenAt(time.Now(), subject, prefix, permission)
}

func (c tokenCluster) signTokenAt(issuedAt time.Time, subject, prefix string, permission auth.Permission) string {
	claims := auth.Claims{Prefix: &prefix, Permissions: []auth.Permission{permission}}
	claims.Subject, claims.IssuedAt, claims.ExpiresAt = subject, jwt.NewNumericDate(issuedAt), jwt.NewNumericDate(time.Now().Add(time.Hour))
	token, err := auth.SignToken(c.TokenKey(), &claims)
	require.NoError(c.t, err)
	return token
}

func (c tokenCluster) connectClient(node *launcher.Node, getToken func() string) *client.Client {
	connected, err := client.New(client.Config{
		Sites: []client.Site{{Name: node.Site, URLs: []string{node.ClientURL}}},
		Token: func(context.Context, string) (string, error) { return getToken(), nil },
	})
	require.NoError(c.t, err)
	c.t.Cleanup(connected.Close)
	return connected
}

func (c tokenCluster) startRequest(node *launcher.Node, token, methodAndPath string, body io.Reader) (*http.Response, error) {
	method, path, _ := strings.Cut(methodAndPath, " ")
	request, err := http.NewRequestWithContext(newContext(c.t), method, node.ClientURL+path, body)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Accept-Encoding", "identity")
	return http.DefaultTransport.RoundTrip(request)
}

// getCode returns the code of a refusal, "ok", or the error of the connection.
func (c tokenCluster) getCode(node *launcher.Node, token, methodAndPath string, body io.Reader) string {
	response, err := c.startRequest(node, token, methodAndPath, body)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	refusal := struct{ Code string }{"ok"}
	_ = json.NewDecoder(response.Body).Decode(&refusal) // A success may have no body.
	return refusal.Code
}

func TestRevocationEndsEveryKindOfAccessAtAnotherSite(t *testing.T) {
	c := startTokenCluster(t, 3)
	node, token := c.Nodes()[1], c.signToken("ann", "", auth.Admin)
	ann := c.connectClient(node, func() string { return token })
	revoked, elsewhere := openSession(t, ann, "team/a", client.SessionOptions{}), openSession(t, ann, "other/a", client.SessionOptions{})
	for _, session := range []*client.Session{revoked, elsewhere} {
		appendEdits(t, session, "before")
	}
	socket, _, err := websocket.Dial(newContext(t), "ws"+strings.TrimPrefix(node.ClientURL, "http")+"/yjs/team%2Fy?token="+token, nil)
	require.NoError(t, err)
	defer func() { _ = socket.CloseNow() }()
	require.Equal(t, "ok", c.getCode(node, token, "POST /v1/docs/team%2Flarge/edits", nil))
	require.Equal(t, "ok", c.getCode(node, token, "PUT /v1/docs/team%2Flarge/snapshot?seq=1", bytes.NewReader(make([]byte, 24<<20))))
	download, err := c.startRequest(node, token, "GET /v1/docs/team%2Flarge?after=0", nil)
	require.NoError(t, err)
	defer download.Body.Close()

	polled, uploaded := make(chan string, 1), make(chan string, 1)
	body, upload := io.Pipe()
	go func() { polled <- c.getCode(node, token, "GET /v1/changes?prefix=team/empty/&wait_s=50", nil) }()
	go func() { uploaded <- c.getCode(node, token, "POST /v1/docs/team%2Fa/edits", body) }()
	go func() {
		for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = upload.Write([]byte("x"))
		}
	}()

	backend := c.connectClient(c.Nodes()[0], func() string { return c.signToken("backend", "team/", auth.Admin) })
	require.NoError(t, backend.Revoke(newContext(t), "ann", "team/"))

	require.Equal(t, protocol.CodeTokenRevoked, <-polled)
	require.NotRegexp(t, "^ok$|deadline exceeded", <-uploaded)
	for err == nil {
		_, _, err = socket.Read(newContext(t))
	}
	require.ErrorContains(t, err, protocol.CodeTokenRevoked)
	if _, err = revoked.Submit([]byte("after")); err == nil {
		err = revoked.Flush(newContext(t))
	}
	require.Equal(t, protocol.CodeTokenRevoked, client.GetErrorCode(err))
	appendEdits(t, elsewhere, "after")
	_, err = io.Copy(io.Discard, download.Body)
	require.Error(t, err, "the download continued")
	require.NotErrorIs(t, err, context.DeadlineExceeded)
	appendEdits(t, openSession(t, c.connectClient(node, func() string { return c.signToken("ann", "team/", auth.Write) }), "team/c", client.SessionOptions{}), "after")
	page, err := backend.Read(newContext(t), "team/a", client.ReadOptions{})
	require.NoError(t, err)
	require.Len(t, page.Edits, 1)
}

func TestAdminCallWhoseBodyEndsAfterARevocationIsRefused(t *testing.T) {
	c := startTokenCluster(t, 3)
	node := c.Nodes()[0]
	body, upload := io.Pipe()
	encoded := disk.Encode(&wire.MaintenanceCall{Operation: &wire.MaintenanceCall_ListSites{ListSites: true}})
	request, err := http.NewRequestWithContext(newContext(t), http.MethodPost, node.AdminURL+admin.PathMaintenanceCall, body)
	require.NoError(t, err)
	// The transport reads the body only after the node has authorized the request and begun to read.
	request.Header = http.Header{"Authorization": {"Bearer " + c.signToken("ann", "", auth.Admin)}, "Expect": {"100-continue"}}
	request.ContentLength = int64(len(encoded))
	go func() {
		_, _ = upload.Write(encoded[:1]) // A failure ends the request.
		c.getCode(node, c.Token(), "POST /v1/revocations", strings.NewReader(`{"subject": "ann", "prefix": ""}`))
		_, _ = upload.Write(encoded[1:])
		_ = upload.Close()
	}()
	response, err := (&http.Transport{ExpectContinueTimeout: testTimeout, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(answer), protocol.CodeTokenRevoked)
}

func TestClientContinuesWhileItsTokensAreIssuedEverLater(t *testing.T) {
	c := startTokenCluster(t, 3)
	c.revokeSubject("ann")
	connect := func() *client.Client {
		// The issuer dates its first three tokens before the revocation.
		var tokenCount atomic.Int64
		return c.connectClient(c.Nodes()[0], func() string {
			return c.signTokenAt(time.Now().Add(time.Duration(min(tokenCount.Add(1)-4, 0))*time.Minute), "ann", "team/", auth.Write)
		})
	}
	appendEdits(t, openSession(t, connect(), "team/a", client.SessionOptions{}), "edit")
	_, err := connect().Read(newContext(t), "team/a", client.ReadOptions{})
	require.NoError(t, err)
}

// revokeSubject returns a token of subject that the first node has revoked.
func (c tokenCluster) revokeSubject(subject string) (token string) {
	token = c.signToken(subject, "team/", auth.Write)
	body := strings.NewReader(fmt.Sprintf(`{"subject": %q, "prefix": "team"}`, subject))
	require.Equal(c.t, "ok", c.getCode(c.Nodes()[0], c.Token(), "POST /v1/revocations", body))
	return token
}

func TestNodeThatMissedARevocationNeverServesItsToken(t *testing.T) {
	c := startTokenCluster(t, 4)
	node := c.Nodes()[3]
	// A peer's periodic flood may precede the first request by chance, so the node starts several times.
	for _, subject := range []string{"ann", "ben", "cai"} {
		require.NoError(t, node.Kill())
		token := c.revokeSubject(subject)
		require.NoError(t, node.Start())
		for code, ctx := "", newContext(t); code != protocol.CodeTokenRevoked; code = c.getCode(node, token, "POST /v1/docs/team%2Fa/move", nil) {
			require.NotEqual(t, protocol.CodePermissionDenied, code, "the node has accepted the token, which lacks admin")
			require.NoError(t, ctx.Err())
		}
	}
}

func TestSiteThatWasCutOffAppliesARevocation(t *testing.T) {
	c := startTokenCluster(t, 4)
	node := c.Nodes()[3]
	require.NoError(t, c.AddFault(t.Context(), "cut", emulation.Fault{Nodes: []string{node.Name}, Isolate: true}))
	token := c.revokeSubject("ann")
	require.NoError(t, c.RemoveFault(t.Context(), "cut"))
	require.Eventually(t, func() bool {
		return c.getCode(node, token, "GET /v1/docs/team%2Fa", nil) == protocol.CodeTokenRevoked
	}, testTimeout, 50*time.Millisecond)
}

func TestNodeWhoseClockIsSecondsOffDatesARevocationByItsPeers(t *testing.T) {
	c := startTokenCluster(t, 4)
	node := c.Nodes()[0]
	for _, offset := range []time.Duration{-4 * time.Second, 4 * time.Second} {
		require.NoError(t, c.AddFault(t.Context(), "clock", emulation.Fault{Nodes: []string{node.Name}, ClockOffset: offset}))
		// A start compares the clocks at once.
		require.NoError(t, errors.Join(node.Kill(), node.Start(), node.WaitReady(newContext(t))))
		subject := "user" + offset.String()
		earlier := c.revokeSubject(subject)
		require.Equal(t, protocol.CodeTokenRevoked, c.getCode(node, earlier, "PUT /v1/docs/team%2Fa", nil), offset)
		require.Equal(t, "ok", c.getCode(node, c.signToken(subject, "team/", auth.Write), "PUT /v1/docs/team%2Fa", nil), offset)
		require.NoError(t, c.RemoveFault(t.Context(), "clock"))
	}
}

func TestRevocationRequestIsChecked(t *testing.T) {
	c := startTokenCluster(t, 3)
	node, adminToken := c.Nodes()[0], c.signToken("backend", "team/", auth.Admin)
	longest := strings.Repeat("a", protocol.MaxIDBytes)
	for body, expected := range map[string]string{
		`{"subject": "ann", "prefix": "team/sub/"}`:                               "ok",
		`{"subject": "ann", "prefix": ""}`:                                        protocol.CodePermissionDenied,
		`{"subject": "ann", "prefix": "other/"}`:                                  protocol.CodePermissionDenied,
		`{"subject": "ann"}`:                                                      protocol.CodeInvalidRequest,
		`{"subject": "", "prefix": "team/"}`:                                      protocol.CodeInvalidRequest,
		`{"subject": "` + longest + `", "prefix": "team/` + longest[5:] + `"}`:    "ok",
		`{"subject": "` + longest + `a", "prefix": "team/"}`:                      protocol.CodeInvalidRequest,
		`{"subject": "ann", "prefix": "team/` + longest[4:] + `"}`:                protocol.CodeInvalidRequest,
		`{"subject": "ann", "prefix": "team/"` + strings.Repeat(" ", 1<<20) + `}`: protocol.CodeInvalidRequest,
		`{"subject": 7, "prefix": "team/"}`:                                       protocol.CodeInvalidRequest,
		`{"subject": "ann", "prefix": "team/", "document": "a"}`:                  protocol.CodeInvalidRequest,
		`{"subject": "ann", "prefix": "team/"} {"subject": "bob"}`:                protocol.CodeInvalidRequest,
		"{\"subject\": \"\xe9\", \"prefix\": \"team/\"}":                          protocol.CodeInvalidRequest,
	} {
		require.Equal(t, expected, c.getCode(node, adminToken, "POST /v1/revocations", strings.NewReader(body)), "%.600s", body)
	}
	body := strings.NewReader(`{"subject": "ann", "prefix": "team/"}`)
	require.Equal(t, protocol.CodePermissionDenied, c.getCode(node, c.signToken("bob", "team/", auth.Write), "POST /v1/revocations", body))

	token := c.signToken("bob", "team/", auth.Write)
	output, err := c.RunCommand(t.Context(), "doc", "revoke", "bob", "--prefix", "team/", "--url", node.ClientURL, "--token", adminToken)
	require.NoError(t, err, "%s", output)
	require.Equal(t, protocol.CodeTokenRevoked, c.getCode(node, token, "PUT /v1/docs/team%2Fa", nil))
}
