package yjs_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/serving/service"
)

// unlabelledNetwork is that of a node without labels, whose tunnels lead to target.
type unlabelledNetwork struct {
	target             atomic.Pointer[fixture]
	hasForeignDocument atomic.Bool
}

func (*unlabelledNetwork) SatisfiesResidency(label string) bool { return label == "" }
func (n *unlabelledNetwork) HasForeignDocument() bool           { return n.hasForeignDocument.Load() }

func (n *unlabelledNetwork) ListNodes(context.Context, string, string) ([]*wire.Node, error) {
	if n.target.Load() == nil {
		return nil, nil
	}
	return []*wire.Node{{Name: "paris-1"}}, nil
}

func (n *unlabelledNetwork) DialNode(context.Context, *wire.Node) (net.Conn, error) {
	dialled, accepted := net.Pipe()
	n.target.Load().ServeTunnel(accepted)
	return dialled, nil
}

// labelledService gives every document the label "europe".
type labelledService struct{ service.Service }

func (s labelledService) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	s.Service.Submit(documentID, request, func(response *wire.Response) {
		response.Residency = "europe"
		done(response)
	})
}

func (s labelledService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	return s.Service.Open(options, labelledListener{listener})
}

type labelledListener struct{ service.Listener }

func (l labelledListener) HandleOpened(head *wire.Page, route service.RouteStatistics) {
	head = head.CloneVT()
	head.Residency = "europe"
	l.Listener.HandleOpened(head, route)
}

// startForeignGateway returns a gateway that lacks the label of every document.
func (f *fixture) startForeignGateway() (*fixture, *unlabelledNetwork) {
	network := &unlabelledNetwork{}
	network.hasForeignDocument.Store(true)
	network.target.Store(f)
	return f.startGateway(gateway.Config{Service: labelledService{f.service}, ProxyNetwork: network}), network
}

func TestUpdateThatAProxiedClientLeavesBehindIsQueuedAtItsRoom(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	entry, _ := f.startForeignGateway()
	client := entry.connectClient()
	require.Equal(t, []float64{0, 1}, []float64{entry.getMetric("bivane_yjs_documents"), f.getMetric("bivane_yjs_documents")})
	client.sendMessage(yjs.MessageSyncStep2, new(yjs.Update).Encode())
	client.sendMessage(yjs.MessageUpdate, yjs.MergeValidUpdates([][]byte{encodeInsertion(2, 0, "new"), encodeDeletion(1, 0, 3)}))
	client.closeSocket()
	require.Equal(t, []int{0, 1}, []int{entry.queue.CountEntries(), f.queue.CountEntries()})
}

func TestShutdownWaitsForTheHandoverOfAProxiedClient(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	entry, _ := f.startForeignGateway()
	client := entry.connectClient()
	f.service.SetInterceptor(func(_ string, _ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no quorum"))
	})
	client.sendMessage(yjs.MessageSyncStep2, encodeInsertion(1, 0, "last words"))
	client.sendMessage(yjs.MessageQueryAwareness, nil)
	client.readMessage()
	client.socket.CloseRead(t.Context())
	require.NoError(t, entry.Shutdown(t.Context()))
	require.Equal(t, 1, f.queue.CountEntries())
}

func TestHandshakeIsRefusedUnlessANodeWithTheLabelAcceptsIt(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	entry, network := f.startForeignGateway()
	network.target.Store(nil)
	entry.expectHandshakeRefusal("none is available")
	// A stale label must not make the next node proxy the socket again.
	other, _ := f.startForeignGateway()
	network.target.Store(other)
	entry.expectHandshakeRefusal("503")
	require.Zero(t, f.getMetric("bivane_yjs_documents"))
}

func TestRoomThatOpensBeforeItsNodeKnowsOfTheLabelEnds(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "resident"))
	entry, network := f.startForeignGateway()
	network.hasForeignDocument.Store(false)
	client := entry.dialClient()
	client.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
	client.expectClose(websocket.StatusTryAgainLater, `lacks the document's label "europe"`)
	entry.waitForRooms()
}
