package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func TestGeneratedIDNeedsATokenThatCoversIt(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	token := issuer.SignClaims(auth.Claims{Prefix: new("team"), Permissions: []auth.Permission{auth.Write}}, time.Hour)
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier})
	for request, expected := range map[string]string{
		"POST /v1/docs?prefix=team/":                            "201 ",
		"POST /v1/docs?prefix=team/" + strings.Repeat("x", 225): "201 ",
		"POST /v1/docs?prefix=team/" + strings.Repeat("x", 226): "400 invalid_document_id",
		"POST /v1/docs?prefix=team/%ff":                         "400 invalid_document_id",
		"POST /v1/docs?prefx=team/":                             "400 invalid_request",
		"POST /v1/docs?prefix=team":                             "403 permission_denied",
		"POST /v1/docs":                                         "403 permission_denied",
		"PUT /v1/docs":                                          "405 method_not_allowed",
	} {
		f.requireOutcome(expected, request, "", "Authorization: Bearer "+token)
	}
	f.requireOutcome("403 permission_denied", "POST /v1/docs?prefix=a", "", "Authorization: Bearer "+issuer.IssueToken("a", time.Hour, auth.Write))
	s := f.dialSocket()
	for index, prefix := range []string{"team/", "other/"} {
		s.sendMessages(fmt.Sprintf(`id: %d request {document_id: %q token: %q create {generates_id: true}}`, index+1, prefix, token))
		require.Regexp(t, []string{"^team/[A-Z2-7]{26}$", "^$"}[index], readUntil(s, (*protocol.ServerMessage).GetResponse).GetDocumentId())
	}
}
