package cluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

// quietDuration covers the comparisons and sweeps that follow a start.
const quietDuration = 15 * time.Second

// startAndRecover returns when nodes have recovered every replica. Unlike a metric, /readyz starts no census.
func startAndRecover(nodes []*launcher.Node) error {
	for _, node := range nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		for ; ; time.Sleep(20 * time.Millisecond) {
			if response, err := http.Get(node.AdminURL + "/readyz"); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
				break
			}
		}
	}
	return nil
}

// BenchmarkStoredRecovery measures a status, the restart of one node and that of all three, while every stored document stays
// closed. One typist at the second node measures what other users notice.
func BenchmarkStoredRecovery(b *testing.B) {
	cluster := launchertest.Start(b, launcher.Config{Map: launchertest.SelectSites(b, 3), Processors: 2, BasePort: *lifecycleBasePort})
	l := &lifecycle{b: b, nodes: cluster.Nodes(), sessions: make([]*client.Session, *storedDocumentCount)}
	l.connectClients()
	l.writeDocuments(500)
	require.NoError(b, waitForMetric("bivane_loaded_replicas", l.nodes, func(count int) bool { return count <= len(l.nodes)*location.ShardCount }))
	time.Sleep(quietDuration / 3) // The metrics have started a census.

	measure := func(name string, run func() error) {
		l.measureStep(name, func() {
			measurePhase(b, name, time.Now(), func() string {
				time.Sleep(5 * time.Millisecond)
				return l.nodes[1].ClientURL + "/v1/docs/typed/edits"
			}, run)
		})
	}
	wait := func() error {
		time.Sleep(quietDuration)
		return nil
	}
	require.NoError(b, sendWithRetries(b.Context(), http.MethodPost, l.nodes[1].ClientURL+"/v1/docs/typed/edits", "edit", nil))
	measure("idle", wait)
	measure("status", func() error {
		_, err := cluster.RunCommand(b.Context(), "status")
		return err
	})
	require.NoError(b, l.nodes[2].CutPower())
	time.Sleep(2 * time.Second)
	measure("restart", func() error { return startAndRecover(l.nodes[2:]) })
	measure("after-restart", wait)

	for _, node := range l.nodes {
		require.NoError(b, node.CutPower())
	}
	l.measureStep("power-loss", func() { require.NoError(b, startAndRecover(l.nodes)) })
}
