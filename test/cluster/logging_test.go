package cluster_test

import (
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

func TestNodeServesAndStopsWhateverItsLogReaderDoes(t *testing.T) {
	for name, breakPipe := range map[string]func(t *testing.T, reader, writer *os.File){
		"exits": func(t *testing.T, reader, _ *os.File) { require.NoError(t, reader.Close()) },
		"stops-reading": func(t *testing.T, _, writer *os.File) {
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
			written, err := writer.Write(make([]byte, 4<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Positive(t, written)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node, notes := launchertest.Start(t, launcher.Config{}).Nodes()[0], &document{id: "notes"}
			require.NoError(t, node.Kill())
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			breakPipe(t, reader, writer)

			command := exec.CommandContext(t.Context(), node.Argv()[0], node.Argv()[1:]...)
			command.Stderr, command.SysProcAttr = writer, launcher.BuildProcessAttributes()
			require.NoError(t, command.Start())
			retryRequest(t, http.MethodGet, node.AdminURL+"/readyz", "", nil)
			notes.appendEdit(t, node.ClientURL)
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, command.Wait())
		})
	}
}
