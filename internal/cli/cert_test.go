package cli

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/security/pki"
)

func TestCertCommandsCreateUsableCredentials(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand := func(arguments ...string) error {
		root := NewRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(append([]string{"cert"}, arguments...))
		return root.Execute()
	}
	issue := []string{"node", "--site", "paris", "--node", "paris-1"}
	require.ErrorContains(t, runCommand(issue...), "run `bivane cert ca` first")
	require.NoError(t, runCommand("ca"))
	require.ErrorContains(t, runCommand("ca"), "never overwritten")
	require.ErrorContains(t, runCommand("node", "--site", "paris"), `"node" not set`)
	require.NoError(t, runCommand(issue...))
	require.ErrorContains(t, runCommand(issue...), "to renew")
	credentials, err := pki.LoadCredentials("certs/ca.crt", "certs/paris-1.crt", "certs/paris-1.key")
	require.NoError(t, err)
	require.Equal(t, "paris", credentials.Site())
}
