package yjsocket_test

import (
	"testing"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
)

func encodeState(client, clock int, state string) []byte {
	return yjstest.Encode(1, client, clock, state)
}

// expectAwarenessStates queries the states. The answer also shows that earlier messages are processed.
func (c *client) expectAwarenessStates(expected ...yjs.AwarenessEntry) {
	c.sendMessage(yjs.MessageQueryAwareness, nil)
	c.expectMessage(yjs.MessageAwareness, yjs.EncodeAwareness(expected))
}

// announceState connects two clients through different gateways. The first is Yjs client 1 at clock 5.
func announceState(t *testing.T) (observerGateway *fixture, announcer, observer *client) {
	f := startFixture(t, gateway.Config{})
	announcer, observer = f.startGateway(gateway.Config{}).connectClient(), f.connectClient()
	announcer.sendMessage(yjs.MessageAwareness, encodeState(1, 5, "{}"))
	observer.expectMessage(yjs.MessageAwareness, encodeState(1, 5, "{}"))
	// This asks the announcer to increment its clock.
	announcer.expectMessage(yjs.MessageAwareness, encodeState(1, 5, "null"))
	return f, announcer, observer
}

func TestNewcomerReceivesCachedStates(t *testing.T) {
	f, _, _ := announceState(t)
	for _, entry := range []*fixture{f, f.startGateway(gateway.Config{})} {
		newcomer := entry.dialClient()
		newcomer.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
		newcomer.expectMessage(yjs.MessageAwareness, encodeState(1, 5, "{}"))
	}
}

func TestEchoesChangeNothing(t *testing.T) {
	_, announcer, observer := announceState(t)
	observer.sendMessage(yjs.MessageAwareness, encodeState(1, 5, "{}"))
	observer.sendMessage(yjs.MessageAwareness, encodeState(1, 5, "null"))
	observer.sendMessage(yjs.MessageAwareness, encodeState(2, 1, "[]"))
	announcer.expectMessage(yjs.MessageAwareness, encodeState(2, 1, "[]"))
	observer.expectMessage(yjs.MessageAwareness, encodeState(2, 1, "null"))
	observer.expectAwarenessStates(yjs.AwarenessEntry{Client: 1, Clock: 5, State: []byte("{}")})
	observer.closeSocket()
	announcer.expectMessage(yjs.MessageAwareness, encodeState(2, 1, "null"))
}

func TestLateEchoDoesNotRestoreALeaver(t *testing.T) {
	f, announcer, observer := announceState(t)
	announcer.closeSocket()
	observer.expectMessage(yjs.MessageAwareness, encodeState(1, 5, "null"))
	newcomer := f.connectClient()
	observer.sendMessage(yjs.MessageAwareness, encodeState(1, 5, "{}"))
	observer.sendMessage(yjs.MessageAwareness, encodeState(2, 1, "[]"))
	newcomer.expectMessage(yjs.MessageAwareness, encodeState(2, 1, "[]"))
}

func TestOldConnectionDoesNotRemoveTheStateOfItsSuccessor(t *testing.T) {
	f, announcer, observer := announceState(t)
	f.connectClient().sendMessage(yjs.MessageAwareness, encodeState(1, 6, "{}"))
	observer.expectMessage(yjs.MessageAwareness, encodeState(1, 6, "{}"))
	announcer.sendMessage(yjs.MessageAwareness, encodeState(3, 1, "{}"))
	observer.expectMessage(yjs.MessageAwareness, encodeState(3, 1, "{}"))
	announcer.closeSocket()
	observer.expectMessage(yjs.MessageAwareness, encodeState(3, 1, "null"))
}
