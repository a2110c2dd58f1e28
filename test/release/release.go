// Package release builds the previous release from the repository's history, for tests of an upgrade.
package release

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// previousCommit is release 0.3.0.
const previousCommit = "990357c9"

// BuildPrevious returns the path of that release's bivane command. Go's build cache makes a repetition fast.
func BuildPrevious(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	// The subdirectory's path must not affect the cache, hence -trimpath.
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar --extract --directory "$2" &&
		go -C "$2" build -trimpath -buildvcs=false -o bivane ./cmd/bivane`
	output, err := exec.CommandContext(t.Context(), "bash", "-o", "pipefail", "-c", script, "bash", previousCommit, directory).CombinedOutput()
	require.NoError(t, err, "building commit %s needs a clone with its history: %s", previousCommit, output)
	return filepath.Join(directory, "bivane")
}
