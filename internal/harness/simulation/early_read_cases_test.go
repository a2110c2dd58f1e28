package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// newEarlyReadScript returns a script in which X has links to every node and the record of the home shard,
// but not that of the document.
func newEarlyReadScript(t *testing.T) (s *script, ownerRTT time.Duration) {
	s = newEmptyScript(t, newScriptConfig())
	router := s.getNode("X")
	s.submitRequest(router, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}, s.checkCommand)
	for _, node := range s.Nodes() {
		router.Do(getFabric(router).Links().GetPeer(node.Self).Probe)
	}
	s.runFor(2 * time.Second)
	s.connectClient(httpClient, "A").submitEdits(1, 50_000)
	s.runFor(2 * time.Second)
	ownerRTT, _ = getFabric(router).Links().GetPeer(s.getNode("A").Self).RTT()
	return s, ownerRTT
}

func (s *script) startCheckedRead(site string) (hasPage func() bool) {
	var response *wire.Response
	s.readPage(s.getNode(site), s.history.BeginRead("a read", 0), nil, func(actual *wire.Response) { response = actual })
	return func() bool { return response.GetPage() != nil }
}

// interceptResponses passes the owner's responses to handle before they are received.
func (s *script) interceptResponses(handle func(*wire.Response)) {
	onReceive := s.OnReceive
	s.OnReceive = func(from, to *world.Node, frame *wire.Frame) {
		for _, message := range frame.Messages {
			if message.Key == s.key && message.GetResponse() != nil {
				handle(message.GetResponse())
			}
		}
		onReceive(from, to, frame)
	}
}

func TestEarlyReadIsServedOnce(t *testing.T) {
	s, _ := newEarlyReadScript(t)
	var earlyIDs []uint64
	s.interceptResponses(func(response *wire.Response) {
		if response.Page != nil {
			earlyIDs = append(earlyIDs, response.EarlyId)
		}
	})
	s.runUntil(s.startCheckedRead("X"))
	s.runFor(2 * time.Second)
	require.Len(t, earlyIDs, 1)
	require.NotZero(t, earlyIDs[0])
	s.healAndVerify()
}

func TestReadSurvivesTheLossOfItsEarlyResponse(t *testing.T) {
	s, ownerRTT := newEarlyReadScript(t)
	s.interceptResponses(func(response *wire.Response) {
		if response.EarlyId != 0 {
			response.EarlyId++ // The link reports no loss.
		}
	})
	startedAt := s.Now()
	s.runUntil(s.startCheckedRead("X"))
	require.Greater(t, s.Now()-startedAt, time.Second, "the response to another early read is ignored")
	require.Less(t, s.Now()-startedAt, time.Second+5*ownerRTT)
}
