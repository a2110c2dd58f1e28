package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/host/admission"
)

const standbyForParis = `standby {site: "paris" node: "paris-1"}`

type idleWatcher struct{}

func (idleWatcher) SetWatched(string, string, bool) {}

func (idleWatcher) HandleClientReport(string, string, time.Duration) {}

func startStandbyGateway(t *testing.T) *fixture {
	t.Parallel()
	return startGateway(t, gateway.Config{Watcher: idleWatcher{}, Limits: socket.Limits{MaxConnections: 8}})
}

func (f *fixture) dialStandby() *testSocket {
	s := f.dialSocket()
	s.sendMessages(standbyForParis, `ping {nonce: 1}`)
	require.NotNil(f.t, s.readMessage().GetPong())
	return s
}

func TestStandbyGetsOnlyTheWarningsAboutItsNode(t *testing.T) {
	f := startStandbyGateway(t)
	s := f.dialStandby()
	f.WarnStandbys("paris", "paris-2", false)
	f.WarnStandbys("paris", "paris-1", true)
	require.Equal(t, protocol.StandbyWarning_STANDBY_WARNING_FAILED, s.readMessage().GetStandbyWarning())
}

func TestStandbyThatAsksDuringAFailureIsWarnedAtOnce(t *testing.T) {
	f := startStandbyGateway(t)
	s := f.dialStandby()
	s.sendMessages(`primary_silence_ms: 0`, `ping {nonce: 2}`)
	require.NotNil(t, s.readMessage().GetPong())
	f.WarnStandbys("paris", "paris-1", true)
	require.Equal(t, protocol.StandbyWarning_STANDBY_WARNING_FAILED, s.readMessage().GetStandbyWarning())
	s.sendMessages(`primary_silence_ms: 0`)
	require.Equal(t, protocol.StandbyWarning_STANDBY_WARNING_FAILED, s.readMessage().GetStandbyWarning())
}

func TestBusyNodeTakesAndKeepsAStandby(t *testing.T) {
	t.Parallel()
	loop := capacitytest.NewLoop()
	s := startGateway(t, gateway.Config{Watcher: idleWatcher{}, Gate: loop.Gate}).dialSocket()
	defer loop.Stall(admission.BusyDelay)()
	s.sendMessages(standbyForParis)
	for range 2 {
		s.sendMessages(`ping {nonce: 1}`)
		require.NotNil(t, s.readMessage().GetPong())
	}
	s.sendMessages(`standby {}`)
	require.NotNil(t, s.readMessage().GetBusy())
}

func TestStandbyKeepsNoOtherClientOut(t *testing.T) {
	f := startStandbyGateway(t)
	evicted := f.dialStandby()
	for range 6 {
		f.dialSocket()
	}
	refused := f.dialSocket()
	require.Equal(t, protocol.CodeOverloaded, evicted.readMessage().GetGoAway().GetCode())
	refused.sendMessages(standbyForParis)
	require.Equal(t, protocol.CodeOverloaded, refused.readMessage().GetGoAway().GetCode())
}

func TestRepeatedOrIncompleteStandbyIsAViolation(t *testing.T) {
	f := startStandbyGateway(t)
	for s, message := range map[*testSocket]string{f.dialStandby(): standbyForParis, f.dialSocket(): `standby {site: "paris"}`} {
		s.sendMessages(message)
		require.Equal(t, protocol.CodeProtocolViolation, s.readMessage().GetGoAway().GetCode())
	}
}
