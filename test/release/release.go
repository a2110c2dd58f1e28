// Package release builds earlier releases from the repository's history, for tests of an upgrade.
package release

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The commits of the releases from which a cluster upgrades without an outage.
const (
	// Commit030 is release 0.3.0, with cluster version 4.
	Commit030 = "990357c9"
	// Commit040 is release 0.4.0, with cluster version 5.
	Commit040 = "06756a73"
)

// BuildPrevious returns the path of the bivane command of commit. Go's build cache makes a repetition fast.
func BuildPrevious(t testing.TB, commit string) string {
	t.Helper()
	directory := t.TempDir()
	// The subdirectory's path must not affect the cache, hence -trimpath.
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar --extract --directory "$2" &&
		go -C "$2" build -trimpath -buildvcs=false -o bivane ./cmd/bivane`
	output, err := exec.CommandContext(t.Context(), "bash", "-o", "pipefail", "-c", script, "bash", commit, directory).CombinedOutput()
	require.NoError(t, err, "building commit %s needs a clone with its history: %s", commit, output)
	return filepath.Join(directory, "bivane")
}
