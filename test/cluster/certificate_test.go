package cluster_test

import (
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

func TestRenewalKeepsHTTPSWorking(t *testing.T) {
	d := prepareDeployment(t)
	node := d.startCluster(0)[0]
	d.waitUntilWritable(0)
	renewCertificate := func(outputDirectory string, flags ...string) {
		arguments := []string{"cert", "node", "--dir=.", "--site=site-0", "--node=node-0", "--out", outputDirectory}
		requireSuccess(t, d.directory, append(arguments, flags...)...)
		for _, name := range []string{"node-0.crt", "node-0.key"} {
			require.NoError(t, os.Rename(d.getPath(outputDirectory+"/"+name), d.getPath(name)))
		}
		require.NoError(t, node.Process.Signal(syscall.SIGHUP))
	}
	url := "https://" + d.getAddress(0, clientPort) + "/v1/docs/notes"

	renewCertificate("renewed")
	node.waitForOutput(t, "reloaded certificates")
	require.Equal(t, http.StatusOK, d.getStatus(http.MethodGet, url, d.token))

	renewCertificate("without-hosts", "--host=")
	node.waitForOutput(t, "issue it with --host 127.0.0.1")
	require.Equal(t, http.StatusOK, d.getStatus(http.MethodGet, url, d.token))
}

func TestCAFileVariableReplacesOnlyAnUnusablePeerAuthority(t *testing.T) {
	d := prepareDeployment(t)
	requireSuccess(t, d.directory, "cert", "ca", "--dir=https")
	startWithVariable := func(machine int, caFile string) {
		arguments := append([]string{"env", "BIVANE_CA_FILE=" + caFile, launchertest.GetBinary(t)}, d.buildNodeArguments(machine, 0)...)
		startProcess(t, d.directory, arguments...).waitForOutput(t, "node started")
	}
	startWithVariable(0, "https/ca.crt")
	require.NoError(t, os.Rename(d.getPath("ca.crt"), d.getPath("peers.crt")))
	startWithVariable(1, "peers.crt")
}
