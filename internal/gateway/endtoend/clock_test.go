package endtoend

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func TestNodeWithWrongClockAcceptsValidTokensAndIsNotReady(t *testing.T) {
	// The node gets its key after the fault, which needs an admin port without tokens.
	environment, issuer := []string{"BIVANE_TOKEN_KEY_FILES="}, authtest.NewIssuer(t)
	cluster := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 3), Environment: environment})
	node := cluster.Nodes()[0]
	require.NoError(t, cluster.AddFault(t.Context(), "clock", emulation.Fault{Nodes: []string{node.Name}, ClockOffset: 40 * time.Minute}))
	environment[0] += issuer.PublicKeyFile
	require.NoError(t, errors.Join(node.Kill(), node.Start()))
	require.Eventually(t, func() bool {
		response, err := http.Get(node.AdminURL + "/readyz")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return err == nil && response.StatusCode == http.StatusServiceUnavailable && strings.Contains(string(body), "clock differs")
	}, testTimeout, 50*time.Millisecond)

	c, err := client.New(client.Config{
		Sites: []client.Site{{Name: node.Site, URLs: []string{node.ClientURL}}},
		Token: func(context.Context, string) (string, error) {
			return issuer.IssueToken("notes", 15*time.Minute, auth.Write), nil
		},
	})
	require.NoError(t, err)
	defer c.Close()
	appendEdits(t, openSession(t, c, "notes", client.SessionOptions{}), "a")
}
