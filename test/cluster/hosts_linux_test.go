package cluster_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

func TestHostsThatShareOnlyASecretFormOneCluster(t *testing.T) {
	t.Parallel()
	hosts, nodeHosts := []string{"127.0.0.1", "127.0.0.2"}, [][]int{{0}, {1}, {0}, {1}}
	ports, err := launcher.ReservePorts(1 + len(nodeHosts)*launcher.PortsPerNode)
	require.NoError(t, err)
	defer ports.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()

	var clusters []*launcher.Cluster
	var starts errgroup.Group
	for hostIndex := range hosts {
		cluster, err := launcher.New(launcher.Config{
			Binary: launchertest.GetBinary(t), Directory: t.TempDir(), Map: launchertest.SelectSites(t, len(nodeHosts)), EmulateDisk: true,
			BasePort: ports.First + 1, Hosts: hosts, HostIndex: hostIndex, NodeHosts: nodeHosts, Secret: "shared",
		})
		require.NoError(t, err)
		defer cluster.Close()
		clusters = append(clusters, cluster)
		starts.Go(func() error {
			if _, err := launcher.MeasureHostRTT(ctx, hosts, hostIndex, ports.First); err != nil {
				return err
			}
			return cluster.Start(ctx)
		})
	}
	require.NoError(t, starts.Wait())

	_, err = clusters[0].RunCommand(ctx, "doc", "append", "notes", "hello")
	require.NoError(t, err)
	output, err := clusters[1].RunCommand(ctx, "doc", "read", "notes")
	require.NoError(t, err)
	require.Contains(t, string(output), "hello")

	first := clusters[0].Nodes()[0]
	require.False(t, clusters[1].Nodes()[0].IsRunning())
	require.ErrorContains(t, sendRequest(ctx, http.MethodGet, first.ClientURL+"/v1/docs/notes", "", nil), "HTTP 401")
	statistics, err := first.GetStatistics(ctx)
	require.NoError(t, err)
	require.GreaterOrEqual(t, statistics.SyncMicroseconds[0].Value, int64(500))
	require.Positive(t, first.GetUsage().RSSBytes)
}
