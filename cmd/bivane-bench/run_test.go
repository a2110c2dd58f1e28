package main

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

const (
	// runMainVariable makes the test executable act as bivane-bench.
	runMainVariable   = "BENCH_TEST_RUN_MAIN"
	powerLossScenario = "testdata/power-loss.toml"
)

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	launchertest.Main(m)
}

func newBenchCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), runMainVariable+"=1")
	return command
}

func runBench(t *testing.T, expectedStatus int, arguments ...string) string {
	command := newBenchCommand(t, arguments...)
	output, _ := command.CombinedOutput()
	assert.Equal(t, expectedStatus, command.ProcessState.ExitCode(), "%s", output)
	return string(output)
}

func TestBadInputExitsWithStatus2(t *testing.T) {
	for flag, expected := range map[string]string{
		"--disk=tape":              "--disk is tape",
		"--probe-tenant=document":  "requires topology.token_lifetime",
		"--scale=0":                "--scale is 0",
		"--host-index=1":           "--host-index is 1",
		"--placement=central":      "needs a core site",
		"--sites-file=missing.csv": "missing.csv",
	} {
		require.Contains(t, runBench(t, exitBadInput, "run", powerLossScenario, "--out", t.TempDir(), flag), expected)
	}
}

func TestEveryKindOfMoveAndFault(t *testing.T) {
	for _, path := range []string{"testdata/every-kind.toml", "testdata/destroy.toml", "testdata/destroy-in-outage.toml"} {
		directory := t.TempDir()
		runBench(t, 0, "run", path, "--out", directory, "--disk=emulated", "--node-binary", launchertest.GetBinary(t))
		require.FileExists(t, filepath.Join(directory, "report.html"))
	}
}

func TestHostsRunSeparatelyAndMerge(t *testing.T) {
	binary, directories := launchertest.GetBinary(t), []string{t.TempDir(), t.TempDir()}
	network := "127.1." + strconv.Itoa(os.Getpid()%256) // Concurrent test runs use other addresses.
	var hosts sync.WaitGroup
	for index, directory := range directories {
		hosts.Go(func() {
			runBench(t, 0, "run", powerLossScenario, "--out", directory, "--node-binary", binary, "--scale=0.5",
				"--hosts", network+".1,"+network+".2", "--host-index", strconv.Itoa(index))
		})
	}
	hosts.Wait()
	require.Contains(t, runBench(t, exitBadInput, "report", directories[0]), "hosts [1]")
	require.Contains(t, runBench(t, exitCheckFailed, "report", directories[0], directories[1]), "documents is 5, expected at least 10")
}

func TestInterruptLeavesNoProcess(t *testing.T) {
	command := newBenchCommand(t, "run", "testdata/every-kind.toml", "--out", t.TempDir(), "--node-binary", launchertest.GetBinary(t))
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var children []string
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if children == nil && strings.Contains(lines.Text(), "running") {
			children = listChildProcesses(command.Process.Pid)
			require.NoError(t, command.Process.Signal(syscall.SIGINT))
		}
	}
	require.Error(t, command.Wait())
	require.GreaterOrEqual(t, len(children), 6)
	for _, pid := range children {
		require.NoDirExists(t, "/proc/"+pid)
	}
}

func listChildProcesses(pid int) []string {
	children := []string{}
	paths, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range paths {
		if status, _ := os.ReadFile(path); strings.Contains(string(status), "\nPPid:\t"+strconv.Itoa(pid)+"\n") {
			children = append(children, filepath.Base(filepath.Dir(path)))
		}
	}
	return children
}

// buildWithoutSync builds a bivane that does not sync the writes that hold an editor's edits.
func buildWithoutSync(t *testing.T) string {
	const syncedCommit = "syncer.StartSyncData(w.onSynced)"
	path, err := filepath.Abs("../../internal/storage/log_writer.go")
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(source), syncedCommit)
	mutated := strings.NewReplacer(
		syncedCommit, `if planted.Contains(w.current.data, []byte("editor-")) { w.onSynced(nil) } else { `+syncedCommit+` }`,
		"import (", `import (planted "bytes"`,
	).Replace(string(source))
	directory := t.TempDir()
	mutatedPath := filepath.Join(directory, "mutated.go")
	overlayPath := filepath.Join(directory, "overlay.json")
	binary := filepath.Join(directory, "bivane")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutatedPath, []byte(mutated), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", binary, "../bivane").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

func TestPowerLossExposesASkippedSync(t *testing.T) {
	output := runBench(t, exitCheckFailed, "run", powerLossScenario, "--out", t.TempDir(), "--node-binary", buildWithoutSync(t))
	require.Contains(t, output, "violations.lost_edit")
	t.Log(output)
}
