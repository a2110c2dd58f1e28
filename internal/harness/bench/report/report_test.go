package report

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

const markup = "</script><b>"

// newHostResult returns the stored result of one of two hosts, with 49 acks of 10 ms and one of lastAckMs.
func newHostResult(t *testing.T, hostIndex int, lastAckMs float64) *result.Result {
	group := result.Group{Offered: 50, Acknowledged: 49, MoveCounts: map[string]int{"a.b/0": 1}}
	group.Ack.RecordMany(10, 49)
	group.Ack.Record(lastAckMs)
	run := &result.Result{
		Setup: result.Setup{
			Scenario: scenario.Scenario{
				Name: markup, Duration: scenario.Duration{Duration: 2 * time.Second}, Documents: []scenario.Group{{Name: "a.b"}},
			},
			HostCount: 2, Sites: []geography.Site{{Name: markup}},
			Injections: []faults.Injection{{Start: time.Second, End: 3 * time.Second}},
		},
		HostIndexes: []int{hostIndex}, HostRTTsMs: []float64{1},
		Measurements: result.Measurements{
			Groups: []result.Group{group}, Faults: []result.Fault{{QuorumLostDocuments: 1}}, Timeline: make([]result.Second, 2),
		},
	}
	directory := t.TempDir()
	require.NoError(t, run.Write(directory))
	run, err := result.Read(directory)
	require.NoError(t, err)
	return run
}

func TestExpectationsOnMergedHosts(t *testing.T) {
	run := newHostResult(t, 0, 20)
	require.NoError(t, run.Merge(newHostResult(t, 1, math.Inf(1))))
	for _, test := range []struct {
		key      string
		min, max float64
		expected string
	}{
		{"edits.per_second", 49, 49, ""},
		{"groups.a.b.ack_ms.p99", 20, 20, ""},
		{"moves.max_per_document", 2, 2, ""},
		{"faults.each.0.quorum_lost_documents", 2, 2, ""},
		{"timeline[1].faults", 1, 1, ""},
		{"read_ms.count", 0, 0, "the distribution is empty"},
		{"ack_ms.p50", 11, 12, "is 10, expected at least 11 and at most 12"},
		{"ack_ms.max", 0, 1e9, "is infinite"},
		{"read_ms.p99", 0, 1e9, "the distribution is empty"},
		{"ack_ms.p95", 0, 1e9, "no such key"},
		{"ack_ms", 0, 1e9, "not a number"},
	} {
		run.Setup.Scenario.Expect = []scenario.Expectation{{Key: test.key, Min: &test.min, Max: &test.max}}
		report, err := Build(run)
		require.NoError(t, err)
		require.Equal(t, test.expected == "", report.Passed, report.Expectations[0])
		require.Contains(t, report.Expectations[0].String(), test.expected)
	}
}

func TestMergeRefusesOtherRunsAndRepeatedHosts(t *testing.T) {
	run, other := newHostResult(t, 0, 1), newHostResult(t, 1, 1)
	other.Setup.Scenario.Seed++
	require.ErrorContains(t, run.Merge(other), "another run")
	require.ErrorContains(t, run.Merge(run), "host 0 is given twice")
}

func TestViolationFailsTheRunAndTextStaysText(t *testing.T) {
	run, directory := newHostResult(t, 0, math.Inf(1)), t.TempDir()
	run.Measurements.ViolationCounts = map[checker.Kind]int{checker.LostEdit: 1}
	run.Measurements.Violations = []result.Violation{{Violation: checker.Violation{Kind: checker.LostEdit, Document: markup}}}
	report, err := Build(run)
	require.NoError(t, err)
	require.False(t, report.Passed)
	require.NoError(t, report.WriteFiles(directory, []*Report{report}))
	for name, expected := range map[string]string{"report.html": "violations.lost_edit is 1", "report.json": `"max": null`} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Contains(t, string(content), expected)
		require.NotContains(t, string(content), markup)
	}
}
