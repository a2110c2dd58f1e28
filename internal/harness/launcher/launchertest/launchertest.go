// Package launchertest starts clusters of real processes for tests.
package launchertest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/launcher"
)

const (
	defaultSiteCount = 4
	maxLogBytes      = 4 << 10
)

var buildBinary func() (string, error)

// Main runs a package's tests, which share one build of the bivane command. Call it from TestMain.
func Main(m *testing.M) {
	directory, err := os.MkdirTemp("", "bivane-test-")
	if err != nil {
		panic(fmt.Sprintf("create the directory of the bivane command: %v", err))
	}
	defer os.RemoveAll(directory)
	buildBinary = sync.OnceValues(func() (string, error) { return launcher.BuildBinary(context.Background(), directory) })
	m.Run()
}

// GetBinary returns the path of the bivane command.
func GetBinary(t testing.TB) string {
	t.Helper()
	require.NotNil(t, buildBinary, "TestMain must call launchertest.Main")
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// SelectSites returns the first count sites of `bivane dev`: four each in Europe, North America and Asia.
func SelectSites(t testing.TB, count int) *geography.Map {
	t.Helper()
	world, err := geography.LoadBuiltIn().SelectDevelopmentSites(count)
	require.NoError(t, err)
	return world
}

// Start returns a writable cluster that ends with the test, which fails if a node exits by itself.
// It sets config's Directory and OnExit. Binary defaults to this build, and Map to four European sites.
func Start(t testing.TB, config launcher.Config) *launcher.Cluster {
	t.Helper()
	config.Binary, config.Directory = cmp.Or(config.Binary, GetBinary(t)), t.TempDir()
	config.OnExit = func(node *launcher.Node, cause error) { t.Errorf("node %s exited: %v", node.Name, cause) }
	if config.Map == nil {
		config.Map = SelectSites(t, defaultSiteCount)
	}
	cluster, err := launcher.New(config)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Close()
		for _, node := range cluster.Nodes() {
			if log, err := os.ReadFile(node.LogFile); err == nil && t.Failed() {
				t.Logf("log of %s:\n%s", node.Name, log[max(0, len(log)-maxLogBytes):])
			}
		}
	})
	require.NoError(t, cluster.Start(t.Context()))
	return cluster
}
