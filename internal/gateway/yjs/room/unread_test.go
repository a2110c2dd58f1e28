package room_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
)

func TestStopSavesTheUpdatesBehindAFullWindow(t *testing.T) {
	const pasteBytes, keystrokeCount = 40 << 20, 10
	f, hasAppend := startFixture(t, gateway.Config{}), &atomic.Bool{}
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if len(request.GetAppend().GetEdits()) == 0 {
			done(execute())
		} else {
			hasAppend.Store(true)
		}
	})
	author := f.connectClient()
	author.sendMessage(yjs.MessageUpdate, encodeInsertion(1, 0, strings.Repeat("x", pasteBytes)))
	for index := range keystrokeCount {
		author.sendMessage(yjs.MessageUpdate, encodeInsertion(1, pasteBytes+index, "y"))
	}
	author.sendMessage(yjs.MessageUpdate, encodeInsertion(1, pasteBytes+keystrokeCount, "marker"))
	f.waitUntil("the paste is being appended", hasAppend.Load)
	var file bytes.Buffer
	require.NoError(t, room.WriteRecords(&file, f.stopGateway()))
	require.Greater(t, file.Len(), pasteBytes)
	require.True(t, bytes.Contains(file.Bytes(), []byte("marker")), "the saved updates lack the last one")
}
