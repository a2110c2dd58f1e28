package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func TestEditsCarrySubjectOfTokenAndSessionKeepsIt(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	issueToken := func(subject string) string {
		claims := auth.Claims{Document: new("notes"), Permissions: []auth.Permission{auth.Write}}
		claims.Subject = subject
		return issuer.SignClaims(claims, time.Hour)
	}
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier})
	f.requireOutcome("200 ", "POST /v1/docs/notes/edits", "", "Authorization: Bearer "+issueToken("alice"))
	s := f.dialSocket()
	s.sendMessages(fmt.Sprintf(`id: 1 open {document_id: "notes" client_id: "c" editor: true token: %q}`, issueToken("bob")), formatAppend(1, 1))
	for _, expected := range []string{"alice", "bob"} {
		require.Equal(t, expected, readUntil(s, (*protocol.ServerMessage).GetPage).Edits[0].Subject)
	}
	s.sendMessages(fmt.Sprintf(`id: 1 refresh_token {token: %q}`, issueToken("alice")))
	require.Equal(t, protocol.CodePermissionDenied, readUntil(s, (*protocol.ServerMessage).GetClosed).Code)
}

func TestSessionReportsBotsAndHiddenTabs(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	token := issuer.SignClaims(auth.Claims{Document: new("notes"), Permissions: []auth.Permission{auth.Write}, Placement: new(false)}, time.Hour)
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier})
	s := f.dialSocket()
	for index, message := range []string{
		fmt.Sprintf(`id: 1 open {document_id: "notes" client_id: "c" editor: true hidden: true token: %q}`, token), "id: 1 set_hidden: false",
	} {
		s.sendMessages(message, formatAppend(index+1, 1))
		s.readResult()
		options := f.service.ListSessions("notes")[0]
		require.Equal(t, []bool{true, index == 0}, []bool{options.IsBot, options.IsHidden})
	}
}
