package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func TestUploadThatStartsAfterItsTokenHasExpiredIsRefused(t *testing.T) {
	t.Parallel()
	issuer := authtest.NewIssuer(t)
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier})
	s, token := f.dialSocket(), issuer.IssueToken("notes", 3*time.Second, auth.Write)
	s.sendMessages(fmt.Sprintf(`id: 1 request {document_id: "notes" token: %q store_yjs_update {}}`, token))
	require.Eventually(t, func() bool {
		_, failure := issuer.Verifier.Authorize(token, "notes", auth.Write)
		return failure != nil
	}, testTimeout, 10*time.Millisecond)
	s.sendMessages(fmt.Sprintf(`id: 1 yjs_update: %q`, yjstest.EncodeInsertion(1, 0, "late")))
	require.Equal(t, protocol.CodeTokenExpired, readUntil(s, (*protocol.ServerMessage).GetResponse).Error.GetCode())
	require.Nil(t, f.service.ReadAll("notes"))
}
