package cluster_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/node/admin"
)

func TestOnlyPlannedRestartIsReadyDuringAnOutage(t *testing.T) {
	nodes := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 3), Environment: []string{"BIVANE_STOP_TIMEOUT=1s"}}).Nodes()
	restarted, down := nodes[1], nodes[2]
	notes := &document{id: "notes"}
	notes.appendEdit(t, nodes[0].ClientURL)
	require.NoError(t, down.Kill())

	require.NoError(t, restarted.Terminate(t.Context()))
	require.NoError(t, restarted.Start())
	retryRequest(t, http.MethodGet, restarted.AdminURL+admin.PathReady, "", nil)
	notes.appendEdit(t, restarted.ClientURL)

	require.NoError(t, restarted.Kill())
	require.NoError(t, restarted.Start())
	waitUntil(t, func(c *assert.CollectT) {
		err := sendRequest(t.Context(), http.MethodGet, restarted.AdminURL+admin.PathReady, "", nil)
		assert.ErrorContains(c, err, "recovery_blocked")
		assert.ErrorContains(c, err, fmt.Sprintf(`waits for node \"%s\"`, down.Name))
	})
	retryRequest(t, http.MethodGet, restarted.AdminURL+admin.PathRouting, "", nil)

	require.NoError(t, down.Start())
	retryRequest(t, http.MethodGet, restarted.AdminURL+admin.PathReady, "", nil)
	notes.checkEdits(t, restarted.ClientURL)
}
