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
)

func TestPromisesHoldUnderFaults(t *testing.T) { runAudit(t, false) }

func TestPromisesHoldUnderFaultsWithTokens(t *testing.T) {
	require.Contains(t, runAudit(t, true), "API client_id_taken")
}

// runAudit requires a run without a violation, and returns its report.
func runAudit(t *testing.T, hasTokens bool) string {
	binary := filepath.Join(t.TempDir(), "bivane")
	buildOutput, err := exec.Command("go", "build", "-o", binary, "github.com/bivane/fabric/cmd/bivane").CombinedOutput()
	require.NoError(t, err, "%s", buildOutput)

	report := &strings.Builder{}
	// Other tests share the CPU, so the promised durations are checked only by the command.
	timeouts := check.Timeouts{Recovery: 2 * time.Minute, Response: 2 * time.Minute}
	config := load.Config{Seed: 2, Scale: 0.2, ReplicaCount: defaultReplicaCount, Binary: binary, OutputDirectory: t.TempDir()}
	o := &options{Config: config, timeouts: timeouts, output: report, hasTokens: hasTokens}
	err = o.auditLocalCluster([]string{"--sites", "6"}, faults.Plan{Seed: 2, RoundCount: 1, RoundDuration: 10 * time.Second})
	require.NoError(t, err, report.String())
	for _, rule := range []string{
		"P1 final_read", "P2 linearizable_read", "P5 writable", "P5 subscription_continues", "API snapshot_never_reverts", "Yjs converges",
		"API already_applied", "P1 saved_edit_is_stored", "Yjs atomic",
	} {
		require.Contains(t, report.String(), rule)
	}
	return report.String()
}
