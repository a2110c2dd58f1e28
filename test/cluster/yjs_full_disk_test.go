package cluster_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

func TestUpdateOfAClientThatHasLeftSurvivesAStopOnAFullDisk(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkUpdateAfterStopOnFullDisk(t, "new"))
}

func TestUpdateThatExceedsTheReserveSurvivesAStopOnAFullDisk(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkUpdateAfterStopOnFullDisk(t, strings.Repeat("x", 1<<20)))
}

func checkUpdateAfterStopOnFullDisk(t *testing.T, text string) error {
	const retryTimeout = 20 * time.Second
	cluster := launchertest.Start(t, launcher.Config{})
	owner, stopping := cluster.Nodes()[0], cluster.Nodes()[3]
	retryRequest(t, http.MethodPatch, owner.ClientURL+"/yjs/notes", string(yjstest.EncodeInsertion(1, 0, "old")), nil)
	endPartition := emulateFault(emulation.Fault{Isolate: true})(t, cluster, stopping)
	socket, _, err := websocket.Dial(t.Context(), stopping.ClientURL+"/yjs/notes", nil)
	require.NoError(t, err)
	stateVector, update := yjs.StateVector{1: 3}.Encode(), yjstest.EncodeInsertion(1, 3, text)
	for _, message := range [][]byte{
		slices.Concat(yjs.EncodeMessageHeader(yjs.MessageSyncStep1, len(stateVector)), stateVector),
		slices.Concat(yjs.EncodeMessageHeader(yjs.MessageUpdate, len(update)), update),
	} {
		require.NoError(t, socket.Write(t.Context(), websocket.MessageBinary, message))
	}
	_ = socket.Close(websocket.StatusNormalClosure, "") // The node may close first.

	require.NoError(t, cluster.AddFault(t.Context(), "disk", emulation.Fault{Nodes: []string{stopping.Name}, DiskFull: true}))
	if err := stopping.Terminate(t.Context()); err != nil {
		require.ErrorContains(t, err, "no space left on device")
	}
	require.NoError(t, cluster.RemoveFault(t.Context(), "disk"))
	require.NoError(t, endPartition())
	require.NoError(t, stopping.Start())
	require.NoError(t, stopping.WaitReady(t.Context()))
	var page struct{ Seq int }
	for deadline := time.Now().Add(retryTimeout); page.Seq < 2 && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		retryRequest(t, http.MethodGet, owner.ClientURL+"/v1/docs/notes", "", &page)
	}
	if page.Seq < 2 {
		return errors.New("the stopping node has discarded the update")
	}
	return nil
}
