package cluster_test

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

func TestUpdateOfAClientThatHasLeftSurvivesAStopOnAFullDisk(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkUpdateAfterRestart(t, "new", stopOnFullDisk))
}

func TestUpdateThatExceedsTheReserveSurvivesAStopOnAFullDisk(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkUpdateAfterRestart(t, strings.Repeat("x", 1<<20), stopOnFullDisk))
}

func TestUpdateOfAClientThatHasLeftSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkUpdateAfterRestart(t, strings.Repeat("x", 3<<20), cutPower))
}

func TestUpdateThatTheStoreCannotWriteSurvivesInTheReserve(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkUpdateAfterRestart(t, "new", leaveOnFullDisk))
}

func TestLargeUpdateThatTheStoreCannotWriteSurvivesAStop(t *testing.T) {
	t.Parallel()
	// The disk is full before the update arrives, so the node cannot queue it if it closes the connection first.
	require.NoError(t, checkUpdateWithFaults(t, strings.Repeat("x", 1<<20), fillDisk, stopOnFullDisk))
}

func TestUpdatesThatTogetherExceedTheReserveSurviveAStop(t *testing.T) {
	t.Parallel()
	const pasterCount, pasteBytes = 12, 5 << 20
	cluster := launchertest.Start(t, launcher.Config{})
	owner, stopping := cluster.Nodes()[0], cluster.Nodes()[3]
	retryRequest(t, http.MethodPatch, owner.ClientURL+"/yjs/notes", string(yjstest.EncodeInsertion(1, 0, "old")), nil)
	var pasters []*websocket.Conn
	for index := range pasterCount {
		// The update follows an offline edit of its client, and is too large to be parked in the document.
		paster := sendBeforeSync(t, stopping, yjs.StateVector{uint64(2 + index): 1}, yjstest.EncodeInsertion(2+index, 1, strings.Repeat("x", pasteBytes)))
		pasters = append(pasters, paster)
		go func() {
			for err := error(nil); err == nil; {
				_, _, err = paster.Read(t.Context())
			}
		}()
		require.NoError(t, paster.Ping(t.Context()), "the node must have read the update")
	}
	leaveOnFullDisk(t, cluster, stopping, func() {
		for _, paster := range pasters {
			_ = paster.CloseNow() // The node may close first.
		}
	})
	require.NoError(t, stopping.Start())
	require.NoError(t, stopping.WaitReady(t.Context()))
	for index := range pasterCount {
		retryRequest(t, http.MethodPatch, owner.ClientURL+"/yjs/notes", string(yjstest.EncodeInsertion(2+index, 0, "a")), nil)
	}
	storedCount := waitForSeq(t, owner, 1+2*pasterCount) - 1 - pasterCount
	require.Equal(t, pasterCount, storedCount)
}

func TestSmallUpdateSurvivesInTheReserveBesideOneThatExceedsIt(t *testing.T) {
	t.Parallel()
	var paster *websocket.Conn
	dialAndFillDisk := func(t *testing.T, cluster *launcher.Cluster, stopping *launcher.Node) {
		paster = dialNotes(t, stopping)
		fillDisk(t, cluster, stopping)
		// It lacks a dependency, so only the small update can advance the document.
		writeBeforeSync(t, paster, yjs.StateVector{9: 1}, yjstest.EncodeInsertion(2, 0, strings.Repeat("x", 1<<20)))
	}
	require.NoError(t, checkUpdateWithFaults(t, "new", dialAndFillDisk, func(t *testing.T, cluster *launcher.Cluster, stopping *launcher.Node, leave func()) {
		stopOnFullDisk(t, cluster, stopping, func() {
			_ = paster.Close(websocket.StatusNormalClosure, "") // The node may close first.
			leave()
		})
	}))
}

func cutPower(t *testing.T, _ *launcher.Cluster, stopping *launcher.Node, leave func()) {
	leave()
	require.NoError(t, stopping.CutPower())
}

func leaveOnFullDisk(t *testing.T, cluster *launcher.Cluster, stopping *launcher.Node, leave func()) {
	fillDisk(t, cluster, stopping)
	stopOnFullDisk(t, cluster, stopping, leave)
}

func fillDisk(t *testing.T, cluster *launcher.Cluster, node *launcher.Node) {
	require.NoError(t, cluster.AddFault(t.Context(), "disk", emulation.Fault{Nodes: []string{node.Name}, DiskFull: true}))
}

func stopOnFullDisk(t *testing.T, cluster *launcher.Cluster, stopping *launcher.Node, leave func()) {
	leave()
	fillDisk(t, cluster, stopping)
	if err := stopping.Terminate(t.Context()); err != nil {
		require.ErrorContains(t, err, "no space left on device")
	}
	require.NoError(t, cluster.RemoveFault(t.Context(), "disk"))
}

// nodeStop must close the connection with leave, and end the node.
type nodeStop = func(t *testing.T, cluster *launcher.Cluster, stopping *launcher.Node, leave func())

// checkUpdateAfterRestart sends text to an isolated node.
func checkUpdateAfterRestart(t *testing.T, text string, stop nodeStop) error {
	return checkUpdateWithFaults(t, text, func(*testing.T, *launcher.Cluster, *launcher.Node) {}, stop)
}

// checkUpdateWithFaults is checkUpdateAfterRestart that calls afterDial before it sends text.
func checkUpdateWithFaults(t *testing.T, text string, afterDial func(*testing.T, *launcher.Cluster, *launcher.Node), stop nodeStop) error {
	cluster := launchertest.Start(t, launcher.Config{})
	owner, stopping := cluster.Nodes()[0], cluster.Nodes()[3]
	retryRequest(t, http.MethodPatch, owner.ClientURL+"/yjs/notes", string(yjstest.EncodeInsertion(1, 0, "old")), nil)
	socket, endPartition := dialIsolatedNode(t, cluster, stopping)
	afterDial(t, cluster, stopping)
	writeBeforeSync(t, socket, yjs.StateVector{1: 3}, yjstest.EncodeInsertion(1, 3, text))
	stop(t, cluster, stopping, func() { _ = socket.Close(websocket.StatusNormalClosure, "") }) // The node may close first.
	require.NoError(t, endPartition())
	require.NoError(t, stopping.Start())
	require.NoError(t, stopping.WaitReady(t.Context()))
	if waitForSeq(t, owner, 2) < 2 {
		return errors.New("the stopping node has discarded the update")
	}
	return nil
}

func TestUpdateThatLacksADependencyOutlivesItsNode(t *testing.T) {
	t.Parallel()
	nodes := launchertest.Start(t, launcher.Config{}).Nodes()
	owner, lost := nodes[0], nodes[3]
	retryRequest(t, http.MethodPatch, owner.ClientURL+"/yjs/notes", string(yjstest.EncodeInsertion(1, 0, "old")), nil)
	// The deletion follows an offline edit, which the client has not sent.
	socket := sendBeforeSync(t, lost, yjs.StateVector{1: 4}, yjstest.EncodeDeletion(1, 0, 3))
	require.NoError(t, socket.Close(websocket.StatusNormalClosure, ""))
	require.NoError(t, waitForMetric("bivane_yjs_queued_connections", nodes[3:], func(sum int) bool { return sum == 0 }))
	require.NoError(t, lost.Kill())
	var page struct{ Seq int }
	retryRequest(t, http.MethodGet, owner.ClientURL+"/v1/docs/notes", "", &page)
	require.Equal(t, 1, page.Seq)
	retryRequest(t, http.MethodPatch, owner.ClientURL+"/yjs/notes", string(yjstest.EncodeInsertion(1, 3, "a")), nil)
	require.Equal(t, 3, waitForSeq(t, owner, 3))
}

func TestUpdateThatCannotBeParkedOutlivesItsNode(t *testing.T) {
	t.Parallel()
	nodes := launchertest.Start(t, launcher.Config{}).Nodes()
	owner, lost := nodes[0], nodes[3]
	retryRequest(t, http.MethodPatch, owner.ClientURL+"/yjs/notes", string(yjstest.EncodeInsertion(1, 0, "old")), nil)
	socket := sendBeforeSync(t, lost, yjs.StateVector{1: 4}, yjstest.EncodeInsertion(1, 4, strings.Repeat("x", 5<<20)))
	require.NoError(t, socket.Close(websocket.StatusNormalClosure, ""))
	require.NoError(t, lost.Kill())
	retryRequest(t, http.MethodPatch, owner.ClientURL+"/yjs/notes", string(yjstest.EncodeInsertion(1, 3, "a")), nil)
	require.Equal(t, 3, waitForSeq(t, owner, 3))
}

// sendBeforeSync returns the connection of a client with vector that has sent update.
func sendBeforeSync(t *testing.T, node *launcher.Node, vector yjs.StateVector, update []byte) *websocket.Conn {
	socket := dialNotes(t, node)
	writeBeforeSync(t, socket, vector, update)
	return socket
}

// dialIsolatedNode connects after the start of a partition, and before node has noticed that. If node notices it first,
// it refuses the handshake, and the partition starts again.
func dialIsolatedNode(t *testing.T, cluster *launcher.Cluster, node *launcher.Node) (socket *websocket.Conn, endPartition func() error) {
	for attemptCount := 1; ; attemptCount++ {
		endPartition = emulateFault(emulation.Fault{Isolate: true})(t, cluster, node)
		socket, response, err := websocket.Dial(t.Context(), node.ClientURL+"/yjs/notes", nil)
		if response == nil || response.StatusCode != http.StatusServiceUnavailable || attemptCount == 5 {
			require.NoError(t, err)
			return socket, endPartition
		}
		refusal, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(refusal), "site_isolated")
		t.Logf("attempt %d: the node had noticed its partition", attemptCount)
		require.NoError(t, endPartition())
		require.NoError(t, node.WaitReady(t.Context()))
	}
}

func dialNotes(t *testing.T, node *launcher.Node) *websocket.Conn {
	socket, _, err := websocket.Dial(t.Context(), node.ClientURL+"/yjs/notes", nil)
	require.NoError(t, err)
	return socket
}

func writeBeforeSync(t *testing.T, socket *websocket.Conn, vector yjs.StateVector, update []byte) {
	encoded := vector.Encode()
	for _, message := range [][]byte{
		slices.Concat(yjs.EncodeMessageHeader(yjs.MessageSyncStep1, len(encoded)), encoded),
		slices.Concat(yjs.EncodeMessageHeader(yjs.MessageUpdate, len(update)), update),
	} {
		require.NoError(t, socket.Write(t.Context(), websocket.MessageBinary, message))
	}
}

// waitForSeq returns the document's seq once that is minSeq, or after a timeout.
func waitForSeq(t *testing.T, node *launcher.Node, minSeq int) int {
	const retryTimeout = 20 * time.Second
	var page struct{ Seq int }
	for deadline := time.Now().Add(retryTimeout); page.Seq < minSeq && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		retryRequest(t, http.MethodGet, node.ClientURL+"/v1/docs/notes", "", &page)
	}
	return page.Seq
}

func TestRemovalWaitsForQueuedUpdates(t *testing.T) {
	t.Parallel()
	cluster := launchertest.Start(t, launcher.Config{})
	owner, drained := cluster.Nodes()[0], cluster.Nodes()[3]
	retryRequest(t, http.MethodPatch, owner.ClientURL+"/yjs/notes", string(yjstest.EncodeInsertion(1, 0, "old")), nil)
	// The update lacks its dependency, and is too large to be parked in the document.
	socket := sendBeforeSync(t, drained, yjs.StateVector{1: 4}, yjstest.EncodeInsertion(1, 4, strings.Repeat("x", 5<<20)))
	// A removal would close the connection, and its client may never return.
	time.Sleep(2 * room.UnstoredUpdateAge)
	_, err := cluster.RunCommand(t.Context(), "site", "remove", drained.Site)
	require.ErrorContains(t, err, "the only copy of the y-websocket updates of 1 connections")

	require.NoError(t, socket.Close(websocket.StatusNormalClosure, ""))
	require.NoError(t, waitForMetric("bivane_yjs_queued_connections", []*launcher.Node{drained}, func(sum int) bool { return sum == 1 }))
	_, err = cluster.RunCommand(t.Context(), "site", "remove", drained.Site)
	require.ErrorContains(t, err, "the only copy of the y-websocket updates of 1 connections")

	retryRequest(t, http.MethodPatch, owner.ClientURL+"/yjs/notes", string(yjstest.EncodeInsertion(1, 3, "a")), nil)
	require.NoError(t, waitForMetric("bivane_yjs_queued_connections", []*launcher.Node{drained}, func(sum int) bool { return sum == 0 }))
	_, err = cluster.RunCommand(t.Context(), "site", "remove", drained.Site)
	require.NoError(t, err)
	require.GreaterOrEqual(t, waitForSeq(t, owner, 3), 3)
}
