package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/test/audit/check"
	"github.com/bivane/fabric/test/audit/faults"
	"github.com/bivane/fabric/test/audit/load"
	"github.com/bivane/fabric/test/release"
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	require.Contains(t, runAudit(t, &options{}, 1), "History complete")
}

func TestPromisesHoldUnderFaultsWithTokens(t *testing.T) {
	require.Contains(t, runAudit(t, &options{hasTokens: true}, 1), "API client_id_taken")
}

func TestPromisesHoldUnderFaultsDuringAnUpgrade(t *testing.T) {
	runAudit(t, &options{oldBinary: release.BuildPrevious(t)}, 2)
}

// runAudit requires a run without a violation, and returns its report.
func runAudit(t *testing.T, o *options, roundCount int) string {
	binary := filepath.Join(t.TempDir(), "bivane")
	buildOutput, err := exec.Command("go", "build", "-o", binary, "github.com/bivane/fabric/cmd/bivane").CombinedOutput()
	require.NoError(t, err, "%s", buildOutput)

	report := &strings.Builder{}
	// Other tests share the CPU, so the promised durations are checked only by the command.
	timeouts := check.Timeouts{Recovery: 2 * time.Minute, Response: 2 * time.Minute}
	config := load.Config{Seed: 2, Scale: 0.2, ReplicaCount: defaultReplicaCount, Binary: binary, OutputDirectory: t.TempDir()}
	o.Config, o.timeouts, o.output = config, timeouts, report
	err = o.auditLocalCluster([]string{"--sites", "6"}, faults.Plan{Seed: 2, RoundCount: roundCount, RoundDuration: 10 * time.Second})
	require.NoError(t, err, report.String())
	for _, rule := range []string{
		"P1 final_read", "P2 linearizable_read", "P5 writable", "P5 subscription_continues", "API snapshot_never_reverts", "Yjs converges",
		"API already_applied", "P1 saved_edit_is_stored", "Yjs atomic",
	} {
		require.Contains(t, report.String(), rule)
	}
	return report.String()
}
