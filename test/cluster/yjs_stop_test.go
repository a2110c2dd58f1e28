package cluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

func TestStoppingNodeRetriesTheUpdateOfAClientThatHasLeft(t *testing.T) {
	// outageDuration exceeds a graceful stop, but not the minute for which an update is retried.
	const outageDuration = 35 * time.Second
	t.Parallel()
	nodes := launchertest.Start(t, launcher.Config{}).Nodes()
	others, stopping := nodes[:3], nodes[3]
	retryRequest(t, http.MethodPatch, others[0].ClientURL+"/yjs/notes", string(yjstest.EncodeInsertion(1, 0, "old")), nil)
	for _, node := range others {
		require.NoError(t, node.Pause())
	}
	socket, _, err := websocket.Dial(t.Context(), stopping.ClientURL+"/yjs/notes", nil)
	require.NoError(t, err)
	sendMessage := func(messageType yjs.MessageType, payload []byte) {
		message := append(yjs.EncodeMessageHeader(messageType, len(payload)), payload...)
		require.NoError(t, socket.Write(t.Context(), websocket.MessageBinary, message))
	}
	sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
	sendMessage(yjs.MessageUpdate, yjstest.EncodeInsertion(1, 3, "new"))
	_ = socket.Close(websocket.StatusNormalClosure, "") // The node may close first.

	stopped := make(chan error, 1)
	go func() { stopped <- stopping.Terminate(t.Context()) }()
	time.Sleep(outageDuration)
	for _, node := range others {
		require.NoError(t, node.Resume())
	}
	require.NoError(t, <-stopped)
	require.NoError(t, stopping.Start())
	require.NoError(t, stopping.WaitReady(t.Context()))
	var page struct{ Seq int }
	// The update has the rest of its minute.
	for deadline := time.Now().Add(time.Minute - outageDuration); page.Seq < 2 && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		retryRequest(t, http.MethodGet, others[0].ClientURL+"/v1/docs/notes", "", &page)
	}
	require.Equal(t, 2, page.Seq, "the stopping node has discarded the update")
}
