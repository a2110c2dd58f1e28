package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
)

func TestSlowAppendCausesNoHeartbeats(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.world.BytesPerSecond = 500_000 })
	heartbeatCount := s.countSteps(stepHeartbeat, "A", anySite)
	writer := s.connectClient(httpClient, "A")
	writer.submitEdits(1, 1<<20)
	s.runFor(1500 * time.Millisecond)
	require.Zero(t, writer.AckedCount())
	s.runFor(2 * time.Second)
	require.EqualValues(t, 1, writer.AckedCount())
	require.Zero(t, *heartbeatCount)
}

func TestCatchUpIsSentAsARepair(t *testing.T) {
	const editCount = 20
	s := newScript(t)
	s.getNode("C").Crash()
	writer := s.connectClient(httpClient, "A")
	for index := range uint64(editCount) {
		writer.submitEdits(1, 400_000)
		s.runUntil(func() bool { return writer.AckedCount() > index })
	}
	s.getNode("C").Start()
	s.runUntil(func() bool { return s.getNode("A").Environment().Admission.GetReservedBytes(admission.Repair) > 0 })
	s.healAndVerify()
	require.Equal(t, "ABC", s.getMemberSites())
}

func TestLostPacketsDoNotDelayAcks(t *testing.T) {
	const editCount = 1000
	s := newScript(t)
	s.PacketLoss = 0.01
	writer := s.connectClient(httpClient, "A")
	var latencies []time.Duration
	for index := range uint64(editCount) {
		startedAt := s.Now()
		writer.submitEdits(1, 0)
		s.runUntil(func() bool { return writer.AckedCount() > index })
		latencies = append(latencies, s.Now()-startedAt)
		s.runFor(50 * time.Millisecond)
	}
	slices.Sort(latencies)
	require.Less(t, latencies[editCount*99/100], latencies[editCount/2]+s.GetRTT(s.getNode("A"), s.getNode("C")))
}
