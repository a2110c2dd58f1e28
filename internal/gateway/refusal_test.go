package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/upload"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func TestRefreshCannotAddASubject(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	claims := auth.Claims{Document: new("notes"), Permissions: []auth.Permission{auth.Write}}
	s := startGateway(t, gateway.Config{Verifier: issuer.Verifier}).dialSocket()
	s.sendMessages(fmt.Sprintf(`id: 1 open {document_id: "notes" client_id: "c" editor: true token: %q}`, issuer.SignClaims(claims, time.Hour)))
	s.sendMessages(fmt.Sprintf(`id: 1 refresh_token {token: %q}`, issuer.SignClaims(claims, 2*time.Hour)), formatAppend(1, 1))
	require.Nil(t, s.readResult().Error)

	claims.Subject = "alice"
	s.sendMessages(fmt.Sprintf(`id: 1 refresh_token {token: %q}`, issuer.SignClaims(claims, time.Hour)), formatAppend(2, 1))
	for {
		message := s.readMessage()
		require.Nil(t, message.GetAppendResult())
		if closed := message.GetClosed(); closed != nil {
			require.Equal(t, protocol.CodePermissionDenied, closed.Code)
			return
		}
	}
}

func TestLargeMessageWithoutASessionIsRefusedUnlessItsSessionHasEnded(t *testing.T) {
	f, token := startGateway(t, gateway.Config{}), strings.Repeat("t", upload.ChunkBytes)
	for _, format := range []string{`id: 2 open {document_id: "notes" client_id: "c" token: %q}`, `id: 2 request {document_id: "notes" token: %q read {}}`} {
		s := f.dialSocket()
		s.sendMessages(`id: 1 open {document_id: "" client_id: "c" editor: true}`, formatAppend(1, 2*upload.ChunkBytes), "ping {}")
		readUntil(s, (*protocol.ServerMessage).GetPong)
		s.sendMessages(fmt.Sprintf(format, token), "ping {}")
		require.Equal(t, protocol.CodeMessageTooLarge, s.readMessage().GetGoAway().GetCode())
	}
}
