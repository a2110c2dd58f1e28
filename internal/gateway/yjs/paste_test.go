package yjs_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
)

var pasteEdit, keystrokeEdit = encodeInsertion(3, 0, strings.Repeat("paste", 20_000)), encodeInsertion(4, 0, "keystroke")

func TestChangeBehindAPasteIsStoredAlthoughItsRoomFails(t *testing.T) {
	f, loop := sendToFailingRoom(t, room.Limits{}, yjs.StateVector{1: 3}, pasteEdit, keystrokeEdit)
	loop.SetMemory(1<<30, 0)
	f.requirePasteAndKeystroke()
}

func TestChangeBehindAPasteIsStoredAlthoughItsRoomFailsLate(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	outage := &outageService{Service: f.service, ended: make(chan struct{}), failure: wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "injected")}
	f = f.startGateway(gateway.Config{Service: outage})
	author := f.dialClient()
	author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
	author.sendMessage(yjs.MessageUpdate, pasteEdit)
	author.sendMessage(yjs.MessageUpdate, keystrokeEdit)
	time.Sleep(5 * settleDelay)
	require.NoError(t, author.socket.CloseNow())
	close(outage.ended)
	f.requirePasteAndKeystroke()
}

func (f *fixture) requirePasteAndKeystroke() {
	f.waitForRelease()
	stored := string(f.mergeStored())
	for _, text := range []string{"paste", "keystroke"} {
		require.Positive(f.t, strings.Count(stored, text), "the %s is not stored", text)
	}
}

func TestSeveralPastesAreStoredAfterAnOutageThatOutlastsTheirClient(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	outage := &outageService{Service: f.service, ended: make(chan struct{})}
	f = f.startGateway(gateway.Config{Service: outage})
	author := f.dialClient()
	author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
	expected := [][]byte{storedEdit}
	for index := range 3 {
		expected = append(expected, encodeInsertion(10+index, 0, strings.Repeat("paste", 30_000)))
		author.sendMessage(yjs.MessageUpdate, expected[index+1])
	}
	// The node answers this only when it has read the pastes, which must not wait for the document.
	go func() { _, _, _ = author.socket.Read(author.ctx) }()
	require.NoError(t, author.socket.Ping(author.ctx))
	require.NoError(t, author.socket.CloseNow())
	close(outage.ended)
	f.waitForRelease()
	require.Equal(t, compactUpdates(expected), f.mergeStored())
}
