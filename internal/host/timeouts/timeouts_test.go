package timeouts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bivane/fabric/internal/host/admission"
)

func TestRelations(t *testing.T) {
	const (
		nearbyRTT = 30 * time.Millisecond
		// A failover has two probes, a report, a pre-vote, a vote, a commit and the retry with its own commit.
		failoverRoundTripCount = 8
	)
	for _, relation := range []struct {
		shorter, longer time.Duration
		reason          string
	}{
		{Acknowledgement, ProbeDelay, "a delayed acknowledgement causes no probe"},
		{BusyDelay, ProbeStep, "a node says that it is busy before it becomes overdue"},
		{BusyDelay, admission.BusyDelay, "peers know that a node is busy before its clients do"},
		{Keepalive, BusyLifetime, "an idle link does not forget that its peer is busy"},
		{BusyNoticeInterval + ProbeStep, BusyProbeDelay, "a node that reads no probes gets no more of them"},
		{Suspicion, BusySuspicion, "a busy peer gets more time"},
		{ProbeStep, BusyProbeStep, "a busy peer becomes overdue later"},
		{BusySuspicion + failoverRoundTripCount*nearbyRTT, Failover, "a busy owner that stops is replaced in time"},
		{DiskStall + failoverRoundTripCount*nearbyRTT, Failover, "an owner with a hung disk is replaced in time"},
		{2 * (nearbyRTT + ProbeStep), ProbeStepCount * ProbeStep, "between nearby nodes, the repair of a lost probe needs no extra time"},
		{ProbeDelay, ClientSilence, "a client's report shortens the detection"},
		{MaxSpareDelay, Retransmission, "a spare voter does not count as stalled"},
		{Suspicion, LeaderCheck, "the check of a silent leader ends with a suspicion"},
		{BusySuspicion, ConnectionSilence, "a dial to a busy peer is not repeated before that peer is suspected"},
		{MaxConnectionSilence, Handshake, "the link decides when a dial has failed"},
		{ConnectionSilence + MaxRedialDelay + Keepalive, OpenRepair, "one broken connection causes no repair"},
		{Failover + 3*admission.MaxDelay, RequestDeadline, "a request outlasts a failover and the queues of its gateway, router and owner"},
		{RequestDeadline + 2*admission.BusyDelay, Request, "the refusal of a busy node arrives in time"},
		{Recovery, ClosedRepair, "a node that restarts keeps its closed replicas"},
	} {
		assert.Less(t, relation.shorter, relation.longer, relation.reason)
	}
}
