package generator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/result"
)

func TestFailoverIsTheLongestWaitOfAnyClientDuringTheFault(t *testing.T) {
	fault := &trackedFault{Injection: &faults.Injection{Start: 10 * time.Second, End: 20 * time.Second}}
	var state faultState
	state.failovers.Store(&[]*failover{{fault: fault}})
	state.observeWait(result.TypistWait, 10*time.Second, 11*time.Second)
	state.observeWait(result.ListenerWait, 10*time.Second, 13*time.Second)
	state.observeWait(result.ListenerWait, 12*time.Second, 13*time.Second)
	state.observeWait(result.YWebsocketWait, time.Second, 9*time.Second)

	measured := &result.Measurements{Faults: make([]result.Fault, 1)}
	state.recordImpacts(measured)
	byKind := &measured.Faults[0].FailoverByKind
	require.InDelta(t, 3000, measured.Faults[0].Failover.Mean(), 1)
	require.InDelta(t, 1000, byKind[result.TypistWait].Mean(), 1)
	require.Zero(t, byKind[result.YWebsocketWait].Count())
}

func TestDeletedDocumentIsNotProbedAfterAHeal(t *testing.T) {
	fault := &trackedFault{Injection: &faults.Injection{}}
	d := &document{isDeleted: true, faultState: faultState{impacts: []impact{{fault: fault}}}}
	d.handleFaultHeal(fault)
	require.False(t, d.faultState.isProbing)
}
