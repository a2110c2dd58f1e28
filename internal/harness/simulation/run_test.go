package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

const fixedSeedCount = 200

func TestFixedSeedsHaveNoViolationAndReachEveryStep(t *testing.T) {
	total := Counters{}
	for result := range RunSeeds(t.Context(), 1, fixedSeedCount, RunSeed) {
		require.Nil(t, result.Violation, "seed %d: %v", result.Seed, result.Violation)
		for name, count := range result.Counters {
			total[name] += count
		}
	}
	expected := append([]string{
		"ownership.move", "ownership.failover", "ownership.reopened", "routing.relay", "routing.forward_count_2",
		"recovery.REPLICA_STATUS_LOST", "recovery.REPLICA_STATUS_REMOVED", "recovery.pending_configuration",
		"client.repeated_ack", "client.received_snapshot", "client.ERROR_CODE_EXPECTED_SEQ_MISMATCH",
		"client.ERROR_CODE_DELETED", "client.ERROR_CODE_NOT_FOUND", "client.ERROR_CODE_SITE_ISOLATED", "fault.at_protocol_step",
		"fault.clean_stop", "removal.site", "removal.drained", "removal.lost", "removal.forced", countedBatch, countedBackground,
		"move.CLOSED_STEP_KIND_VOTE", "move.CLOSED_STEP_KIND_COMMIT", "move.CLOSED_STEP_KIND_TAKE_OWNERSHIP", "move.CLOSED_STEP_KIND_RELEASE",
		"residency.document",
	}, triggerSteps...)
	for _, entry := range slices.Concat(outages, disturbances, overloads, nodeRemovals, diskLosses) {
		expected = append(expected, "fault."+entry.choice.name)
	}
	require.Less(t, total["run.beyond_fault_bound"]+total["run.beyond_liveness_bound"], fixedSeedCount/20, "too many runs ended early")
	for _, name := range expected {
		require.Positive(t, total[name], "no seed reached %s", name)
	}
}

func TestSeedGivesExactlyOneRun(t *testing.T) {
	for first := range RunSeeds(t.Context(), 1, 20, RunSeed) {
		require.Equal(t, first, RunSeed(first.Seed, nil))
	}
}

func TestTraceDoesNotChangeRun(t *testing.T) {
	var trace bytes.Buffer
	require.Equal(t, RunSeed(1, nil), RunSeed(1, &trace))
	require.Contains(t, trace.String(), "MsgApp")
}

func TestSeedGivesExactlyOneTrace(t *testing.T) {
	for seed := range uint64(3) {
		var first, second bytes.Buffer
		RunSeed(seed, &first)
		RunSeed(seed, &second)
		require.Contains(t, first.String(), "FINAL")
		require.True(t, bytes.Equal(first.Bytes(), second.Bytes()), "seed %d has two traces", seed)
	}
}

func TestChurnLosesNoEdit(t *testing.T) {
	sites, err := geography.LoadBuiltIn().Sample(geography.SampleOptions{EdgeSites: 21, CoreSites: 3, Seed: 1})
	require.NoError(t, err)
	result := RunChurn(t.Context(), ChurnConfig{
		Seed: 1, Sites: sites, Duration: 20 * time.Minute, OpenDocumentCount: 10, ClosedDocumentCount: 20, OnProgress: func(ChurnResult) {},
	})
	require.Nil(t, result.Violation)
	require.Positive(t, result.FaultCount)
	require.Positive(t, result.EditCount)
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		RunSeed(seed, nil)
	}
}
