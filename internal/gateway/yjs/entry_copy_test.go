package yjs_test

import (
	"bytes"
	"errors"
	"net/http"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/gateway/yjs/proxy"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

// startNeighbour returns a gateway whose tunnels lead to f, during an outage of the document.
func (f *fixture) startNeighbour() (*fixture, *unlabelledNetwork) {
	f.postEdits(storedEdit)
	network := &unlabelledNetwork{}
	network.target.Store(f)
	f.failAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, false)
	return f.startGateway(gateway.Config{ProxyNetwork: network}), network
}

func TestQueuedUpdateSurvivesTheLossOfItsDisk(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	lost, _ := f.startNeighbour()
	lost.syncSendAndLeave(offlineEdit)
	lost.crashGateway()
	restarted := f.startOnStore(f.store.Crash(0), gateway.Config{})
	f.service.SetInterceptor(nil)
	restarted.waitUntilEmpty()
	require.Equal(t, compactUpdates([][]byte{storedEdit, offlineEdit}), f.mergeStored())
}

func TestUpdateInTwoQueuesIsStoredOnceAndLeavesBoth(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	neighbour, _ := f.startNeighbour()
	neighbour.syncSendAndLeave(offlineEdit)
	require.Equal(t, []int{1, 1}, []int{neighbour.queue.CountEntries(), f.queue.CountEntries()})
	f.service.SetInterceptor(nil)
	neighbour.waitUntilEmpty()
	f.waitUntilEmpty()
	require.EqualValues(t, 2, f.service.ReadAll(documentID).GetSeq())
}

// leaveAtIsolatedNode requires that the node does not confirm the close.
func (f *fixture) leaveAtIsolatedNode() *fixture {
	isolated, network := f.startNeighbour()
	network.target.Store(nil)
	author := isolated.connectClient()
	author.sendMessage(yjs.MessageUpdate, offlineEdit)
	author.expectUnconfirmedClose(websocket.StatusTryAgainLater)
	return isolated
}

func TestCloseIsNotConfirmedWhileItsUpdateIsOnOneDisk(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.leaveAtIsolatedNode()
	f.service.SetInterceptor(nil)
	f.waitForSeq(2)
}

// journal/bugs/queued-update-has-one-copy.md
func TestUpdateAtAnIsolatedNodeSurvivesTheLossOfItsDisk(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.leaveAtIsolatedNode().crashGateway()
	f.service.SetInterceptor(nil)
	f.waitForRelease()
	var symptom error
	if bytes.Equal(storedEdit, f.mergeStored()) {
		symptom = errors.New("no other node has the update")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestNodeRefusesACopyThatItMustNotStore(t *testing.T) {
	network := &unlabelledNetwork{}
	network.hasForeignLabel.Store(true)
	f := startFixture(t, gateway.Config{ProxyNetwork: network})
	network.target.Store(f)
	encodeEntry := func(label string, update []byte) [][]byte {
		return (&pending.Entry{DocumentID: documentID, Residency: label, Accepted: [][]byte{update}}).EncodeTransfer()
	}
	for name, entry := range map[string]proxy.EntryCopy{
		"foreign label":    {Parts: encodeEntry("europe", storedEdit)},
		"unknown label":    {Parts: encodeEntry("", storedEdit), IsLabelUnknown: true},
		"invalid update":   {Parts: encodeEntry("", []byte("text"))},
		"missing update":   {Parts: encodeEntry("", storedEdit)[:2]},
		"truncated header": {Parts: encodeEntry("", storedEdit)[:1]},
	} {
		_, err := (&proxy.Dialer{Network: network}).SendEntryCopy(t.Context(), entry)
		require.ErrorContains(t, err, "status", name)
	}
	require.Zero(t, f.queue.CountEntries())
	f.sendRequest(http.MethodPost, proxy.EntryCopyPath, nil, http.StatusNotFound)
}
