package cluster_test

import (
	"crypto/rand"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

// faultInjector starts a fault at target and returns the function that ends it.
type faultInjector func(t *testing.T, cluster *launcher.Cluster, target *launcher.Node) (heal func() error)

func restartAfter(steps ...func(*launcher.Node) error) faultInjector {
	return func(t *testing.T, _ *launcher.Cluster, target *launcher.Node) func() error {
		for _, step := range steps {
			require.NoError(t, step(target))
		}
		return target.Start
	}
}

func emulateFault(fault emulation.Fault) faultInjector {
	return func(t *testing.T, cluster *launcher.Cluster, target *launcher.Node) func() error {
		fault.Nodes = []string{target.Name}
		require.NoError(t, cluster.AddFault(t.Context(), "fault", fault))
		return func() error { return cluster.RemoveFault(t.Context(), "fault") }
	}
}

func TestEditsSurviveEachFaultOfTheOwner(t *testing.T) {
	for name, inject := range map[string]faultInjector{
		"crash":      restartAfter((*launcher.Node).Kill),
		"power-loss": restartAfter((*launcher.Node).CutPower),
		"wipe":       restartAfter((*launcher.Node).Kill, (*launcher.Node).WipeDisk),
		"rollback":   restartAfter((*launcher.Node).Kill, func(node *launcher.Node) error { return node.RestoreDisk("old") }),
		"isolate":    emulateFault(emulation.Fault{Isolate: true}),
		"one-way":    emulateFault(emulation.Fault{Isolate: true, OneWay: true}),
		"hung-disk":  emulateFault(emulation.Fault{SyncDelay: time.Hour}),
		"disk-full":  emulateFault(emulation.Fault{DiskFull: true}),
		"pause": func(t *testing.T, _ *launcher.Cluster, target *launcher.Node) func() error {
			require.NoError(t, target.Pause())
			return target.Resume
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, notes := launchertest.Start(t, launcher.Config{}), &document{id: "notes"}
			owner, other := cluster.Nodes()[0], cluster.Nodes()[1]
			notes.appendEdit(t, owner.ClientURL)
			require.NoError(t, owner.CopyDisk("old"))
			notes.appendEdit(t, owner.ClientURL)

			heal := inject(t, cluster, owner)
			require.NotEqual(t, owner.Site, notes.appendEdit(t, other.ClientURL).StoredAt[0])
			require.NotContains(t, notes.appendEdit(t, other.ClientURL).StoredAt, owner.Site)
			require.NoError(t, heal())
			notes.appendEdit(t, owner.ClientURL)
			for _, node := range cluster.Nodes() {
				notes.checkEdits(t, node.ClientURL)
			}
		})
	}
}

func TestReloadSignalDoesNotEndANodeThatWaitsForDiskSpace(t *testing.T) {
	t.Parallel()
	cluster, notes := launchertest.Start(t, launcher.Config{}), &document{id: "notes"}
	full := cluster.Nodes()[0]
	notes.appendEdit(t, full.ClientURL)
	heal := emulateFault(emulation.Fault{DiskFull: true})(t, cluster, full)
	notes.appendEdit(t, cluster.Nodes()[1].ClientURL)
	waitUntil(t, func(c *assert.CollectT) {
		assert.ErrorContains(c, sendRequest(t.Context(), http.MethodGet, full.AdminURL+"/readyz", "", nil), "is full")
	})

	require.NoError(t, syscall.Kill(full.PID(), syscall.SIGHUP))
	require.NoError(t, heal())
	notes.appendEdit(t, full.ClientURL)
}

func TestEditsSurvivePowerLossOfEveryNode(t *testing.T) {
	t.Parallel()
	cluster, notes := launchertest.Start(t, launcher.Config{}), &document{id: "notes"}
	for _, entry := range cluster.Nodes()[:3] {
		notes.appendEdit(t, entry.ClientURL)
		for _, step := range []func(*launcher.Node) error{(*launcher.Node).Pause, (*launcher.Node).CutPower, (*launcher.Node).Start} {
			for _, node := range cluster.Nodes() {
				require.NoError(t, step(node))
			}
		}
		notes.checkEdits(t, entry.ClientURL)
	}
}

func TestDeletionErasesContentFromEveryDisk(t *testing.T) {
	t.Parallel()
	cluster, secret := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 3)}), rand.Text()
	countCopies := func() (count int) {
		for _, node := range cluster.Nodes() {
			paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "*"))
			for _, path := range paths {
				if data, _ := os.ReadFile(path); strings.Contains(string(data), secret) {
					count++
					break
				}
			}
		}
		return count
	}
	url, offline := cluster.Nodes()[0].ClientURL+"/v1/docs/secret", cluster.Nodes()[2]
	retryRequest(t, http.MethodPost, url+"/edits", secret, nil)
	waitUntil(t, func(t *assert.CollectT) { assert.Equal(t, 3, countCopies()) })

	require.NoError(t, offline.Kill())
	retryRequest(t, http.MethodDelete, url, "", nil)
	require.NoError(t, offline.Start())
	waitUntil(t, func(t *assert.CollectT) { assert.Zero(t, countCopies()) })
}

// Otherwise an isolation that begins during a join never ends.
func TestNodeWithoutClusterStateReloadsItsFaults(t *testing.T) {
	t.Parallel()
	cluster := launchertest.Start(t, launcher.Config{})
	target := cluster.Nodes()[1]
	// The cluster state arrives one round trip after the cluster ID.
	require.NoError(t, cluster.AddFault(t.Context(), "delay", emulation.Fault{Nodes: []string{target.Name}, LinkDelay: 500 * time.Millisecond}))
	require.NoError(t, errors.Join(target.Kill(), target.WipeDisk(), target.Start()))
	require.Eventually(t, func() bool {
		_, err := target.GetStatistics(t.Context())
		return err != nil && strings.Contains(err.Error(), "has not joined")
	}, time.Minute, 5*time.Millisecond)
	require.NoError(t, cluster.AddFault(t.Context(), "isolation", emulation.Fault{Nodes: []string{target.Name}, Isolate: true}))
	require.NoError(t, errors.Join(cluster.RemoveFault(t.Context(), "isolation"), cluster.RemoveFault(t.Context(), "delay")))
	require.NoError(t, target.WaitReady(t.Context()))
}
