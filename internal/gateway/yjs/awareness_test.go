package yjs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
	"github.com/bivane/fabric/internal/serving/service"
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

// renewProvider replaces the announcer, whose room ends meanwhile. It returns the clock above which the node makes the new one count.
func renewProvider(first, second *fixture) (clock uint64) {
	announcer := first.connectClient()
	announcer.sendMessage(yjs.MessageAwareness, encodeState(1, 50, "{}"))
	announcer.expectMessage(yjs.MessageAwareness, encodeState(1, 50, "null"))
	announcer.closeSocket()
	first.waitForRooms()
	announcer = second.connectClient()
	announcer.sendMessage(yjs.MessageAwareness, encodeState(1, 0, "{}"))
	_, payload := announcer.readMessage()
	entries, err := yjs.ParseAwareness(payload, 1)
	require.NoError(first.t, err)
	return entries[0].Clock
}

func TestNewProviderOfADocumentContinuesItsAwarenessClock(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	require.EqualValues(t, 50, renewProvider(f, f))
}

// journal/bugs/awareness-clock-restarts.md
func TestNewProviderAtAnotherNodeContinuesItsAwarenessClock(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	var symptom error
	if clock := renewProvider(f, f.startGateway(gateway.Config{})); clock < 50 {
		symptom = fmt.Errorf("the client continues after clock %d, and its peers ignore all up to 50", clock)
	}
	knownbug.ExpectFailure(t, symptom)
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

func TestBadAwarenessEndsNoSession(t *testing.T) {
	f, announcer, observer := announceState(t)
	announcer.sendMessage(yjs.MessageAwareness, encodeState(1, 6, "{"))
	announcer.expectWarning("protocol_violation")
	announcer.sendMessage(yjs.MessageAwareness, encodeState(1, 7, strings.Repeat("1", 20_000)))
	announcer.expectWarning("presence_too_large")
	observer.expectMessage(yjs.MessageAwareness, encodeState(1, 5, "null"))
	announcer.sendMessage(yjs.MessageAwareness, encodeState(1, 8, "{}"))
	observer.expectMessage(yjs.MessageAwareness, encodeState(1, 8, "{}"))
	announcer.sendMessage(yjs.MessageUpdate, encodeInsertion(1, 0, "a"))
	f.waitForSeq(1)
}

func TestSilentClientIsAskedForARenewalAndThenRemoved(t *testing.T) {
	f := startFixture(t, gateway.Config{YjsLimits: room.Limits{AwarenessTimeout: 3 * time.Second}})
	announcer, observer := f.connectClient(), f.startGateway(gateway.Config{}).connectClient()
	announcer.sendMessage(yjs.MessageAwareness, encodeState(1, 5, "{}"))
	for clock := 5; clock < 7; clock++ {
		observer.expectMessage(yjs.MessageAwareness, encodeState(1, clock, "{}"))
		announcer.expectMessage(yjs.MessageAwareness, encodeState(1, clock, "null"))
		announcer.sendMessage(yjs.MessageAwareness, encodeState(1, clock+1, "{}"))
	}
	observer.expectMessage(yjs.MessageAwareness, encodeState(1, 7, "{}"))
	observer.expectMessage(yjs.MessageAwareness, encodeState(1, 7, "null"))
	f.startGateway(gateway.Config{}).connectClient().expectAwarenessStates()
}

// discardingListener ignores the events of a session.
type discardingListener struct{}

func (discardingListener) HandleOpened(*wire.Page, service.RouteStatistics) {}
func (discardingListener) HandlePage(*wire.Page) bool                       { return true }
func (discardingListener) HandleRouteToken([]byte)                          {}
func (discardingListener) IsReadyForPresence() bool                         { return true }

func (discardingListener) HandlePresence([]*wire.Presence) {}
func (discardingListener) HandleError(*wire.Error)         {}

func TestStateBelongsToItsSubject(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startFixture(t, gateway.Config{Verifier: issuer.Verifier})
	connectSubject := func(subject string) *client {
		claims := auth.Claims{Document: new(documentID), Permissions: []auth.Permission{auth.Write}}
		claims.Subject = subject
		f.token = issuer.SignClaims(claims, time.Hour)
		return f.connectClient()
	}
	victim, impostor, observer := connectSubject("victim"), connectSubject("impostor"), f.startGateway(gateway.Config{}).connectClient()
	victim.sendMessage(yjs.MessageAwareness, encodeState(1, 5, "{}"))
	impostor.expectMessage(yjs.MessageAwareness, encodeState(1, 5, "{}"))
	observer.expectMessage(yjs.MessageAwareness, encodeState(1, 5, "{}"))

	impostor.sendMessage(yjs.MessageAwareness, encodeState(1, 100, `"forged"`))
	impostor.sendMessage(yjs.MessageAwareness, encodeState(1, 101, "null"))
	impostor.expectAwarenessStates(yjs.AwarenessEntry{Client: 1, Clock: 5, State: []byte("{}")})
	native := f.service.Open(service.OpenOptions{DocumentID: documentID, ClientID: "native", Subject: "impostor"}, discardingListener{})
	native.SetPresence(yjstest.Encode(2, 1, 102, `"forged"`, 2, 1, "[]"))
	observer.expectMessage(yjs.MessageAwareness, encodeState(2, 1, "[]"))
	victim.sendMessage(yjs.MessageAwareness, encodeState(1, 6, "{}"))
	observer.expectMessage(yjs.MessageAwareness, encodeState(1, 6, "{}"))

	newcomer := f.startGateway(gateway.Config{}).dialClient()
	newcomer.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
	newcomer.expectMessage(yjs.MessageAwareness, encodeState(2, 1, "[]"))
}

func TestYjsClientNamesASessionWithoutASubject(t *testing.T) {
	f, _, _ := announceState(t)
	require.Contains(t, f.service.ListClientNames(documentID), "1")
}

func TestSimultaneousStatesShareMessagesThatOmitTheRecipientsOwn(t *testing.T) {
	const clientCount = 40
	f := startFixture(t, gateway.Config{})
	var clients [clientCount]*client
	for index := range clients {
		clients[index] = f.connectClient()
	}
	f.service.Run(func() {
		for index, announcer := range clients {
			announcer.sendMessage(yjs.MessageAwareness, encodeState(index, 1, "{}"))
			announcer.expectMessage(yjs.MessageAwareness, encodeState(index, 1, "null"))
		}
	})
	for index, receiver := range clients {
		received, messageCount := map[uint64]bool{uint64(index): true}, 0
		for ; len(received) < clientCount; messageCount++ {
			_, payload := receiver.readMessage()
			entries, err := yjs.ParseAwareness(payload, clientCount)
			require.NoError(t, err)
			for _, entry := range entries {
				require.NotContains(t, received, entry.Client)
				received[entry.Client] = true
			}
		}
		require.Less(t, messageCount, clientCount/2)
	}
}
