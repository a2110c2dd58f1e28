package runner

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/launcher"
	"github.com/bivane/fabric/internal/launcher/launchertest"
)

// A rollback whose every equals its age copies the disk for one round while the previous round replaces it.
func TestDiskCopyDuringARollbackIsComplete(t *testing.T) {
	const fileCount = 50
	cluster, err := launcher.New(launcher.Config{Directory: t.TempDir(), Map: launchertest.SelectSites(t, 3)})
	require.NoError(t, err)
	defer cluster.Close()
	n := &node{Node: cluster.Nodes()[0]}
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
