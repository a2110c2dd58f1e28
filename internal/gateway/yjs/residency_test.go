package yjs_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/serving/service"
)

// unlabelledNetwork is that of a node without labels, whose tunnels lead to target.
type unlabelledNetwork struct {
	target          atomic.Pointer[fixture]
	hasForeignLabel atomic.Bool
	// local and registered are what the node and the home shard know of every document.
	local, registered atomic.Pointer[wire.Configuration]
}

func (*unlabelledNetwork) SatisfiesResidency(label string) bool { return label == "" }
func (n *unlabelledNetwork) HasForeignLabel() bool              { return n.hasForeignLabel.Load() }

func (n *unlabelledNetwork) FindConfiguration(context.Context, string) (*wire.Configuration, error) {
	return n.local.Load(), nil
}

func (n *unlabelledNetwork) ReadConfiguration(context.Context, string) (*wire.Configuration, error) {
	return n.registered.Load(), nil
}

func (n *unlabelledNetwork) ListNodes(context.Context, string, string) ([]*wire.Node, error) {
	if n.target.Load() == nil {
		return nil, nil
	}
	return []*wire.Node{{Name: "paris-1"}}, nil
}

func (n *unlabelledNetwork) ListNodesInOtherDomains(ctx context.Context, label, documentID string) ([]*wire.Node, error) {
	return n.ListNodes(ctx, label, documentID)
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
	network.hasForeignLabel.Store(true)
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

func TestHandshakeNeedsNoOwnerForALabelThatANodeOrItsHomeShardHas(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "unlabelled"))
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetCreate() != nil {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no quorum"))
		} else {
			done(execute())
		}
	})
	network, configuration := &unlabelledNetwork{}, &wire.Configuration{Members: []*wire.Member{{}}}
	network.hasForeignLabel.Store(true)
	entry := f.startGateway(gateway.Config{ProxyNetwork: network})
	entry.expectHandshakeRefusal("no quorum")
	network.local.Store(configuration)
	entry.connectClient()
	network.local.Store(nil)
	network.registered.Store(configuration)
	entry.connectClient()
}

func TestRoomThatOpensBeforeItsNodeKnowsOfTheLabelEnds(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "resident"))
	entry, network := f.startForeignGateway()
	network.hasForeignLabel.Store(false)
	client := entry.dialClient()
	client.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
	client.expectClose(websocket.StatusTryAgainLater, `lacks the document's label "europe"`)
	entry.waitForRooms()
}

// heldOpenService is a labelledService whose sessions get no pages, and open only when a function from opens runs.
type heldOpenService struct {
	labelledService
	opens chan func()
}

func (s heldOpenService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	return s.labelledService.Open(options, heldOpenListener{listener, s.opens})
}

type heldOpenListener struct {
	service.Listener
	opens chan func()
}

func (l heldOpenListener) HandleOpened(head *wire.Page, route service.RouteStatistics) {
	l.opens <- func() { l.Listener.HandleOpened(head, route) }
}

func (heldOpenListener) HandlePage(*wire.Page) bool { return true }

const earlyText = "early text"

// earlyUpdate is earlyText, which no append stores, at the gateway entry. That lacks the document's label and knows of no site that has it.
type earlyUpdate struct {
	labelled, entry *fixture
	network         *unlabelledNetwork
	author          *client
	// answerOpen shows the label to the room.
	answerOpen func()
}

func sendBeforeLabelIsKnown(t *testing.T) earlyUpdate {
	const sessionCount = 2 // The room and the connection have one each.
	f, opens, network := startFixture(t, gateway.Config{}), make(chan func(), sessionCount), &unlabelledNetwork{}
	network.target.Store(f)
	f.postEdits(encodeInsertion(1, 0, "resident"))
	entry := f.startGateway(gateway.Config{Service: heldOpenService{labelledService{f.service}, opens}, ProxyNetwork: network})
	f.failAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, false)
	author := entry.dialClient()
	author.sendMessage(yjs.MessageUpdate, encodeInsertion(2, 0, earlyText))
	author.sendMessage(yjs.MessageQueryAwareness, nil)
	author.readMessage()
	return earlyUpdate{f, entry, network, author, func() {
		for range sessionCount {
			f.service.Run(<-opens)
		}
	}}
}

func (u earlyUpdate) requireOnlyOnLabelledDisk() {
	u.entry.waitUntil("a node with the label has the update", func() bool { return bytes.Contains(u.labelled.store.ReadContent(), []byte(earlyText)) })
	require.Empty(u.entry.t, u.entry.store.ReadContent())
}

func TestUpdateThatPrecedesTheEntryOfItsLabelIsQueuedAtANodeWithTheLabel(t *testing.T) {
	early := sendBeforeLabelIsKnown(t)
	early.answerOpen()
	early.author.expectClose(websocket.StatusTryAgainLater, `lacks the document's label "europe"`)
	early.requireOnlyOnLabelledDisk()
}

func TestLabelThatIsLearnedAfterTheHandshakeKeepsAnUpdateOffTheDisk(t *testing.T) {
	configuration := &wire.Configuration{Members: []*wire.Member{{}}, Residency: "europe"}
	for name, revealLabel := range map[string]func(*unlabelledNetwork){
		"location record": func(network *unlabelledNetwork) { network.local.Store(configuration) },
		"home shard":      func(network *unlabelledNetwork) { network.registered.Store(configuration) },
		"gossip":          func(network *unlabelledNetwork) { network.hasForeignLabel.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			early := sendBeforeLabelIsKnown(t)
			revealLabel(early.network)
			early.author.expectUnconfirmedClose(websocket.StatusTryAgainLater)
			early.requireOnlyOnLabelledDisk()
		})
	}
}

// journal/bugs/room-opens-before-its-label-is-known.md
func TestUpdateThatPrecedesTheEntryOfItsLabelReachesNoOtherDisk(t *testing.T) {
	early := sendBeforeLabelIsKnown(t)
	early.author.closeSocket()
	var symptom error
	if bytes.Contains(early.entry.store.ReadContent(), []byte(earlyText)) {
		symptom = errors.New("the store of the node without the label has the update")
	}
	knownbug.ExpectFailure(t, symptom)
}
