package cluster_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

// process is a command that runs until it is stopped or the test ends.
type process struct {
	*exec.Cmd
	outputFile string
	exited     chan struct{}
}

func startProcess(t *testing.T, directory string, argv ...string) *process {
	t.Helper()
	p := &process{exec.Command(argv[0], argv[1:]...), filepath.Join(t.TempDir(), "output"), make(chan struct{})}
	output, err := os.Create(p.outputFile)
	require.NoError(t, err)
	defer output.Close()
	p.Dir, p.Env, p.Stdout, p.Stderr = directory, listStoreCredentials(), output, output
	p.SysProcAttr = launcher.BuildProcessAttributes()
	require.NoError(t, p.Start())
	go func() {
		defer close(p.exited)
		_ = p.Wait()
	}()
	t.Cleanup(func() {
		p.stop(os.Kill)
		if t.Failed() {
			t.Logf("output of %v:\n%s", argv[1:], p.readOutput())
		}
	})
	return p
}

// listStoreCredentials returns the only variables that a process inherits.
func listStoreCredentials() []string {
	return []string{"AWS_ACCESS_KEY_ID=" + os.Getenv("AWS_ACCESS_KEY_ID"), "AWS_SECRET_ACCESS_KEY=" + os.Getenv("AWS_SECRET_ACCESS_KEY")}
}

// stop returns the exit status.
func (p *process) stop(signal os.Signal) int {
	_ = p.Process.Signal(signal)
	<-p.exited
	return p.ProcessState.ExitCode()
}

func (p *process) readOutput() string {
	output, _ := os.ReadFile(p.outputFile)
	return string(output)
}

func (p *process) waitForOutput(t *testing.T, expected string) {
	t.Helper()
	waitUntil(t, func(t *assert.CollectT) { assert.Contains(t, p.readOutput(), expected) })
}

func runBivane(t *testing.T, directory string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, launchertest.GetBinary(t), arguments...)
	command.Dir, command.Env = directory, listStoreCredentials()
	output, err := command.CombinedOutput()
	return string(output), err
}

func requireSuccess(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	output, err := runBivane(t, directory, arguments...)
	require.NoError(t, err, output)
	return output
}

func requireRefusal(t *testing.T, expected, directory string, arguments ...string) {
	t.Helper()
	output, err := runBivane(t, directory, arguments...)
	require.EqualError(t, err, "exit status 1", output)
	require.Contains(t, output, expected)
}
