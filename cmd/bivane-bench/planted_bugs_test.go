package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildMutatedNode builds the bivane command with one replacement in a file of the repository.
func buildMutatedNode(t *testing.T, file, original, replacement string) string {
	directory := t.TempDir()
	path, err := filepath.Abs(filepath.Join("../..", file))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), original))
	mutatedPath, overlayPath, binary := directory+"/mutated.go", directory+"/overlay.json", directory+"/bivane"
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	require.NoError(t, os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), original, replacement, 1)), 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", binary, "../bivane").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

func TestRunFindsPlantedBugs(t *testing.T) {
	for _, bug := range []struct{ violation, file, original, replacement string }{
		{"missed_delivery", "internal/serving/session/owner.go", "ownerFeed.publishPage(page)", ""},
		{
			// The owner acknowledges at once, with the stored_at of an earlier commit.
			"single_domain_ack", "internal/document/append.go", "s.awaitReply(pending)",
			"pending.isConfirmedByCommit = true; pending.finish(true)",
		},
	} {
		t.Run(bug.violation, func(t *testing.T) {
			binary := buildMutatedNode(t, bug.file, bug.original, bug.replacement)
			output := runBench(t, exitCheckFailed, "run", "testdata/no-faults.toml", "--out", t.TempDir(), "--disk=emulated", "--node-binary", binary)
			require.Contains(t, output, "violations."+bug.violation+" is")
		})
	}
}
