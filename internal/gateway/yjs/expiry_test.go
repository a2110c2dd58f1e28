package yjs_test

import (
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
)

func TestRetriedUpdateKeepsItsKnownSeqAndExpiryMakesItsClientReconnect(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "first"))
	author, later := f.connectClient(), encodeInsertion(3, 0, "later")
	attempts, code := make(chan *wire.Append, 1000), wire.ErrorCode_ERROR_CODE_UNAVAILABLE
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if edits := request.GetAppend(); edits == nil || edits.IsAnonymous {
			done(execute())
		} else {
			attempts <- edits
			done(wire.NewFailure(code, "injected"))
		}
	})
	author.sendMessage(yjs.MessageUpdate, encodeInsertion(2, 0, "pending"))
	require.True(t, (<-attempts).IsFirstUnacknowledged)
	f.postEdits(later)
	author.expectMessage(yjs.MessageUpdate, later)
	f.service.Run(func() { code = wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED })
	author.expectClose(websocket.StatusTryAgainLater, "client_expired")
	require.NotEmpty(t, attempts)
	for len(attempts) > 0 {
		require.EqualValues(t, 1, (<-attempts).GetKnownSeq())
	}
}
