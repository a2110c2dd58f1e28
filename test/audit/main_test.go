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
	requireRules(t, runAudit(t, &options{}, 1),
		"History complete", "Residency sites", "Residency disks", "Hocuspocus saved", "Broadcast at_most_once", "Listing complete", "Feed content")
}

func TestPromisesHoldUnderFaultsWithTokens(t *testing.T) {
	requireRules(t, runAudit(t, &options{hasTokens: true}, 1), "API client_id_taken", "Revocation refuses", "Revocation ends_sessions")
}

func TestPromisesHoldUnderFaultsDuringAnUpgrade(t *testing.T) {
	runAudit(t, &options{oldBinary: release.BuildPrevious(t, release.Commit030)}, 2)
}

func TestPromisesHoldUnderFaultsDuringAnUpgradeFromClusterVersion5(t *testing.T) {
	runAudit(t, &options{oldBinary: release.BuildPrevious(t, release.Commit040)}, 2)
}

// runAudit requires a run without a violation, and returns its report.
func runAudit(t *testing.T, o *options, roundCount int) string {
	binary := filepath.Join(t.TempDir(), "bivane")
	buildOutput, err := exec.Command("go", "build", "-o", binary, "github.com/bivane/fabric/cmd/bivane").CombinedOutput()
	require.NoError(t, err, "%s", buildOutput)

	report := &strings.Builder{}
	// Other tests share the CPU, so the promised durations are checked only by the command.
	timeouts := check.Timeouts{Recovery: 2 * time.Minute, Response: 2 * time.Minute, Feed: 2 * time.Minute}
	config := load.Config{Seed: 2, Scale: 0.2, ReplicaCount: defaultReplicaCount, Binary: binary, OutputDirectory: t.TempDir()}
	o.Config, o.timeouts, o.output = config, timeouts, report
	err = o.auditLocalCluster([]string{"--sites", "6"}, faults.Plan{Seed: 2, RoundCount: roundCount, RoundDuration: 10 * time.Second})
	require.NoError(t, err, report.String())
	requireRules(t, report.String(),
		"P1 final_read", "P2 linearizable_read", "P5 writable", "P5 subscription_continues", "API snapshot_never_reverts", "Yjs converges",
		"API already_applied", "P1 saved_edit_is_stored", "Yjs atomic",
	)
	return report.String()
}

func requireRules(t *testing.T, report string, rules ...string) {
	for _, rule := range rules {
		require.Contains(t, report, rule)
	}
}
