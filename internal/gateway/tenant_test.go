package gateway_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func issueTenantToken(issuer *authtest.Issuer, prefix string) string {
	return issuer.SignClaims(auth.Claims{Prefix: &prefix, Permissions: []auth.Permission{auth.Write}}, time.Hour)
}

// dialYjs returns the status of the handshake.
func (f *fixture) dialYjs(t *testing.T, documentID, token string) int {
	conn, response, err := websocket.Dial(t.Context(), f.URL+"/yjs/"+documentID+"?token="+token, nil)
	if err == nil {
		t.Cleanup(func() { _ = conn.CloseNow() })
	}
	require.NotNil(t, response, err)
	return response.StatusCode
}

// saturateLoop runs an event of 1 s, so that the next delay finds the node without spare CPU time.
func saturateLoop(loop *capacitytest.Loop) {
	isFinished := make(chan struct{})
	loop.Post(admission.Control, func() {
		loop.AdvanceClock(time.Second)
		close(isFinished)
	})
	<-isFinished
}

func TestTenantWithABacklogGetsRetryHintsThroughEveryInterface(t *testing.T) {
	t.Parallel()
	issuer, loop := authtest.NewIssuer(t), capacitytest.NewLoop()
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier, Gate: loop.Gate})
	greedyToken, otherToken := issueTenantToken(issuer, "greedy"), issueTenantToken(issuer, "other")
	s := f.dialSocket()
	s.sendMessages(fmt.Sprintf(`id: 1 open { document_id: "greedy" client_id: "c" editor: true token: %q }`, greedyToken))
	readUntil(s, (*protocol.ServerMessage).GetOpened)

	grant, _ := issuer.Verifier.Authorize(greedyToken, "greedy", auth.Read)
	isQueued := make(chan struct{})
	saturateLoop(loop)
	loop.Post(admission.Control, func() {
		// One slow event in a period of heavy load sets a limit. The loop's clock then stands still.
		loop.ChargeShare(grant.Tenant()+1, 0)
		loop.ChargeShare(grant.Tenant(), time.Second)
		loop.Post(admission.Control, func() {
			for _, class := range []admission.Class{admission.Edit, admission.Read} {
				loop.AwaitShare(grant.Tenant(), class, time.Hour, func() {})
			}
			close(isQueued)
		})
		loop.AdvanceClock(60 * time.Millisecond)
	})
	<-isQueued

	s.sendMessages(formatAppend(1, 1))
	require.Positive(t, s.readResult().Error.GetRetryAfterMs())
	s.sendMessages(fmt.Sprintf(`id: 2 request { document_id: "greedy" token: %q read {} }`, greedyToken))
	require.Contains(t, readResponseWithID(s, 2).Error.GetMessage(), "tenant")
	s.sendMessages(fmt.Sprintf(`id: 3 request { document_id: "other" token: %q create {} }`, otherToken))
	require.Nil(t, readResponseWithID(s, 3).Error)

	require.Equal(t, http.StatusTooManyRequests, f.dialYjs(t, "greedy", greedyToken))
	require.Equal(t, http.StatusSwitchingProtocols, f.dialYjs(t, "other", otherToken))

	request, err := http.NewRequest(http.MethodGet, f.URL+"/v1/docs/greedy", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+greedyToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
	require.Equal(t, "1", response.Header.Get("Retry-After"))
}

func TestTenantLeavesConnectionsToOthers(t *testing.T) {
	t.Parallel()
	const maxConnections = 100
	issuer := authtest.NewIssuer(t)
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier, Limits: socket.Limits{MaxConnections: maxConnections}})
	greedyToken, count := issueTenantToken(issuer, "greedy"), 0
	for f.dialYjs(t, "greedy", greedyToken) == http.StatusSwitchingProtocols {
		count++
	}
	require.InDelta(t, 97, count, 1)
	require.Equal(t, http.StatusSwitchingProtocols, f.dialYjs(t, "other", issueTenantToken(issuer, "other")))
	s := f.dialSocket()
	s.sendMessages(fmt.Sprintf(`id: 1 request { document_id: "greedy" token: %q read {} }`, greedyToken))
	require.Equal(t, protocol.CodeOverloaded, readUntil(s, (*protocol.ServerMessage).GetGoAway).Code)
}

func TestWaitingHTTPRequestsCountTowardTheConnectionsOfTheirTenant(t *testing.T) {
	t.Parallel()
	const maxSockets, expectedShare = 100, 97
	issuer := authtest.NewIssuer(t)
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier, Limits: socket.Limits{MaxSockets: maxSockets}})
	greedyToken := issueTenantToken(issuer, "greedy")
	for range expectedShare {
		conn, err := net.Dial("tcp", strings.TrimPrefix(f.URL, "http://"))
		require.NoError(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "POST /v1/docs/greedy/edits HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"+
			"Expect: 100-continue\r\nContent-Length: 1\r\n\r\n", greedyToken)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusContinue, response.StatusCode)
	}
	f.requireOutcome("429 overloaded", "PUT /v1/docs/greedy", "", "Authorization: Bearer "+greedyToken)
	require.Equal(t, http.StatusTooManyRequests, f.dialYjs(t, "greedy", greedyToken))
	f.requireOutcome("201 ", "PUT /v1/docs/other", "", "Authorization: Bearer "+issueTenantToken(issuer, "other"))
}

func TestYjsMessagesUseTheShareOfTheirTenant(t *testing.T) {
	t.Parallel()
	issuer, loop := authtest.NewIssuer(t), capacitytest.NewLoop()
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier, Gate: loop.Gate})
	token := issueTenantToken(issuer, "greedy")
	grant, _ := issuer.Verifier.Authorize(token, "greedy", auth.Read)
	conn, _, err := websocket.Dial(t.Context(), f.URL+"/yjs/greedy?token="+token, nil)
	require.NoError(t, err)
	defer conn.CloseNow() //nolint:errcheck // The test has ended.
	hasShare := func() bool {
		results := make(chan bool)
		loop.Post(admission.Edit, func() { results <- loop.HasShare(grant.Tenant()) })
		return <-results
	}
	saturateLoop(loop)
	// A slow event, while five other tenants each use a tenth of a core, sets the lowest limit.
	loop.Post(admission.Control, func() {
		for offset := range admission.Tenant(5) {
			loop.ChargeShare(grant.Tenant()+1+offset, 6*time.Millisecond)
		}
		loop.Post(admission.Control, func() {})
		loop.AdvanceClock(60 * time.Millisecond)
	})
	require.True(t, hasShare())
	empty := yjs.EncodeAwareness(nil)
	for range 100 {
		require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, append(yjs.EncodeMessageHeader(yjs.MessageAwareness, len(empty)), empty...)))
	}
	require.Eventually(t, func() bool { return !hasShare() }, testTimeout, time.Millisecond)
}
