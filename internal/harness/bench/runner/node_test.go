package runner

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

func newTestNode(t *testing.T, binary string) *node {
	cluster, err := launcher.New(launcher.Config{Binary: binary, Directory: t.TempDir(), Map: launchertest.SelectSites(t, 3)})
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return &node{Node: cluster.Nodes()[0]}
}

// A rollback whose every equals its age copies the disk for one round while the previous round replaces it.
func TestDiskCopyDuringARollbackIsComplete(t *testing.T) {
	const fileCount = 50
	n := newTestNode(t, "unused")
	require.NoError(t, n.WipeDisk())
	for index := range fileCount {
		require.NoError(t, os.WriteFile(filepath.Join(n.DataDirectory, strconv.Itoa(index)), nil, 0o600))
	}
	require.NoError(t, n.copyDisk("first"))

	var group errgroup.Group
	startCopy := func() error {
		group.Go(func() error { return n.copyDisk("second") })
		return nil
	}
	require.NoError(t, n.beginOutage(n.WipeDisk, startCopy, func() error { return n.RestoreDisk("first") }))
	require.NoError(t, group.Wait())

	require.NoError(t, n.RestoreDisk("second"))
	entries, err := os.ReadDir(n.DataDirectory)
	require.NoError(t, err)
	require.Len(t, entries, fileCount)
}

func TestOnlyAFullDiskExcusesAFailedStop(t *testing.T) {
	// The first process exits with status 1 at SIGTERM, and the second at once.
	const script = `#!/bin/sh
test -e "$0.started" && exit 1
trap 'exit 1' TERM
touch "$0.started"
while :; do sleep 0.01; done`
	for _, fullDiskCount := range []int32{0, 1} {
		binary := filepath.Join(t.TempDir(), "node")
		require.NoError(t, os.WriteFile(binary, []byte(script), 0o700))
		n := newTestNode(t, binary)
		n.fullDiskCount.Store(fullDiskCount)
		require.NoError(t, n.Start())
		require.EventuallyWithT(t, func(t *assert.CollectT) { assert.FileExists(t, binary+".started") }, time.Minute, time.Millisecond)
		firstPID := n.PID()

		err := n.restartGracefully(t.Context())
		require.Equal(t, fullDiskCount == 0, err != nil, "%v", err)
		require.NotEqual(t, firstPID, n.PID(), "the node starts again in both cases")
	}
}
