package cluster_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/test/release"
)

// rollout is an operator who follows docs/operations/upgrade.md.
type rollout struct {
	*launcher.Cluster
	t                    *testing.T
	oldBinary, newBinary string
	directory            string
}

func startRollout(t *testing.T, oldCommit string, siteCount int) *rollout {
	r := &rollout{t: t, oldBinary: release.BuildPrevious(t, oldCommit), newBinary: launchertest.GetBinary(t), directory: t.TempDir()}
	r.Cluster = launchertest.Start(t, launcher.Config{
		Binary: r.oldBinary, Map: launchertest.SelectSites(t, siteCount), NodeCounts: slices.Repeat([]int{2}, siteCount),
		RequiresTokens: true, HasClientTLS: true,
	})
	return r
}

// runCommand runs the new binary's command against the first node.
func (r *rollout) runCommand(arguments ...string) (string, error) {
	return runBivane(r.t, r.directory, append(arguments, "--admin-url", r.Nodes()[0].AdminURL, "--token", r.Token())...)
}

func (r *rollout) waitForCommand(arguments ...string) {
	r.t.Helper()
	waitUntil(r.t, func(t *assert.CollectT) {
		output, err := r.runCommand(arguments...)
		assert.NoError(t, err, output)
	})
}

func (r *rollout) getStatus() (status *wire.ClusterStatus) {
	output, err := r.runCommand("status", "--json")
	require.NoError(r.t, err, output)
	require.NoError(r.t, json.Unmarshal([]byte(output), &status))
	return status
}

// installBinary restarts nodes together, and waits until they are ready.
func (r *rollout) installBinary(binary string, nodes ...*launcher.Node) {
	var restarts errgroup.Group
	for _, node := range nodes {
		restarts.Go(func() error {
			node.InstallBinary(binary)
			if err := node.Terminate(r.t.Context()); err != nil {
				return err
			}
			return node.Start()
		})
	}
	require.NoError(r.t, restarts.Wait())
	for _, node := range nodes {
		waitUntil(r.t, func(t *assert.CollectT) {
			assert.NoError(t, sendRequest(r.t.Context(), http.MethodGet, node.AdminURL+"/readyz", "", nil))
		})
	}
}

func (r *rollout) rollSite(siteIndex int, binary string) {
	nodes := r.SiteNodes(siteIndex)
	r.waitForCommand("safe-to-stop", "--site", nodes[0].Site)
	r.installBinary(binary, nodes...)
}

func (r *rollout) requireDiskFormat(expected string, nodes ...*launcher.Node) {
	for _, node := range nodes {
		format, err := os.ReadFile(filepath.Join(node.DataDirectory, "BIVANE_FORMAT"))
		require.NoError(r.t, err)
		require.Equal(r.t, expected, strings.TrimSpace(string(format)), node.Name)
	}
}

func (r *rollout) runOldBackup(name string) (status int, output string) {
	backup := startProcess(r.t, r.directory, r.oldBinary, "backup", name, "--admin-url", r.Nodes()[0].AdminURL, "--token", r.Token())
	return backup.stop(syscall.Signal(0)), backup.readOutput()
}

// requireOldBackupRefused is for a finalized cluster, whose documents may have fields that the old binary would drop.
func (r *rollout) requireOldBackupRefused() {
	status, output := r.runOldBackup("after.backup")
	require.NotZero(r.t, status, output)
	require.Contains(r.t, output, "another wire format")
}

// sendUpdate connects as a y-websocket client that has vector, sends update and leaves.
func (r *rollout) sendUpdate(node *launcher.Node, vector yjs.StateVector, update []byte) {
	options := &websocket.DialOptions{HTTPClient: node.Admin().HTTP}
	socket, _, err := websocket.Dial(r.t.Context(), node.ClientURL+"/yjs/notes?token="+r.Token(), options)
	require.NoError(r.t, err)
	sendMessage := func(messageType yjs.MessageType, payload []byte) {
		message := append(yjs.EncodeMessageHeader(messageType, len(payload)), payload...)
		require.NoError(r.t, socket.Write(r.t.Context(), websocket.MessageBinary, message))
	}
	sendMessage(yjs.MessageSyncStep1, vector.Encode())
	sendMessage(yjs.MessageUpdate, update)
	require.NoError(r.t, socket.Close(websocket.StatusNormalClosure, ""))
}

func (r *rollout) waitForText(reader *client.Client, text string) {
	r.t.Helper()
	waitUntil(r.t, func(t *assert.CollectT) {
		page, err := reader.ReadAll(r.t.Context(), "notes", 0)
		require.NoError(t, err)
		content := bytes.Clone(page.GetSnapshot().GetData())
		for _, edit := range page.Edits {
			content = append(content, edit.Data...)
		}
		assert.Contains(t, string(content), text)
	})
}

func TestRollingUpgradeFromThePreviousRelease(t *testing.T) {
	const siteCount = 8
	r := startRollout(t, release.Commit030, siteCount)
	load, reader := startTypists(t, r.Cluster, 3), dialCluster(t, r.Cluster, r.Nodes()[0])

	// A node of the previous release cannot check a set of nodes, so the first node is checked alone.
	waitUntil(t, func(t *assert.CollectT) { assert.True(t, r.findNode(r.Nodes()[0].Name).SafeToStop) })
	r.installBinary(r.newBinary, r.Nodes()[0])
	for siteIndex := range siteCount / 2 {
		r.rollSite(siteIndex, r.newBinary)
	}
	output, err := r.runCommand("upgrade", "finalize")
	require.Error(t, err)
	require.Contains(t, output, "8 nodes do not support cluster version 6")
	load.logLongestAck("roll")

	// Each update lacks its dependency, so it is unstored when its node changes the release.
	r.sendUpdate(r.SiteNodes(1)[0], yjs.StateVector{1: 5}, yjstest.EncodeInsertion(1, 5, "left at the new release"))
	r.rollSite(1, r.oldBinary)
	r.requireDiskFormat("4", r.Nodes()...)
	r.sendUpdate(r.Nodes()[0], yjs.StateVector{}, yjstest.EncodeInsertion(1, 0, "first"))
	r.waitForText(reader, "left at the new release")
	r.sendUpdate(r.SiteNodes(1)[0], yjs.StateVector{2: 6}, yjstest.EncodeInsertion(2, 6, "left at the old release"))
	load.logLongestAck("roll back")

	r.rollSite(1, r.newBinary)
	for siteIndex := siteCount / 2; siteIndex < siteCount-1; siteIndex++ {
		r.rollSite(siteIndex, r.newBinary)
	}
	absent, last := r.SiteNodes(siteCount - 1)[0], r.SiteNodes(siteCount - 1)[1]
	r.waitForCommand("safe-to-stop", "--node", absent.Name+","+last.Name)
	require.NoError(t, absent.Terminate(t.Context()))
	r.installBinary(r.newBinary, last)
	r.sendUpdate(r.Nodes()[0], yjs.StateVector{}, yjstest.EncodeInsertion(2, 0, "second"))
	r.waitForText(reader, "left at the old release")
	load.logLongestAck("roll on")

	backup := filepath.Join(r.directory, "before.backup")
	r.waitForCommand("backup", backup)
	verification := startProcess(t, r.directory, r.oldBinary, "backup", backup, "--verify")
	require.Zero(t, verification.stop(syscall.Signal(0)), verification.readOutput())

	require.EqualValues(t, 4, r.getStatus().ClusterVersion)
	r.waitForCommand("upgrade", "finalize")
	require.EqualValues(t, 6, r.getStatus().ClusterVersion)
	r.requireDiskFormat("6", slices.DeleteFunc(slices.Clone(r.Nodes()), func(node *launcher.Node) bool { return node == absent })...)

	require.NoError(t, absent.Start())
	waitUntil(t, func(t *assert.CollectT) {
		err := sendRequest(r.t.Context(), http.MethodGet, absent.AdminURL+"/readyz", "", nil)
		assert.ErrorContains(t, err, "supports at most 4: upgrade that node")
	})
	r.installBinary(r.newBinary, absent)
	r.requireDiskFormat("6", absent)
	require.EqualValues(t, 6, r.findNode(absent.Name).MaxClusterVersion)
	r.requireOldBackupRefused()
	load.logLongestAck("finalize")
	load.stopAndVerify()

	require.NoError(t, last.Terminate(t.Context()))
	last.InstallBinary(r.oldBinary)
	startProcess(t, r.directory, last.Argv()...).waitForOutput(t, "disk format 6 is newer")
}

func TestRollingUpgradeFromClusterVersion5(t *testing.T) {
	const siteCount = 6
	r := startRollout(t, release.Commit040, siteCount)
	load := startTypists(t, r.Cluster, 3)
	for siteIndex := range siteCount / 2 {
		r.rollSite(siteIndex, r.newBinary)
	}
	output, err := r.runCommand("upgrade", "finalize")
	require.Error(t, err)
	require.Contains(t, output, "6 nodes do not support cluster version 6")
	r.requireDiskFormat("5", r.Nodes()...)
	r.rollSite(1, r.oldBinary)
	for siteIndex := 1; siteIndex < siteCount; siteIndex++ {
		r.rollSite(siteIndex, r.newBinary)
	}
	require.EqualValues(t, 5, r.getStatus().ClusterVersion)
	status, output := r.runOldBackup("during.backup")
	require.Zero(t, status, output)
	r.waitForCommand("upgrade", "finalize")
	require.EqualValues(t, 6, r.getStatus().ClusterVersion)
	r.requireDiskFormat("6", r.Nodes()...)
	r.requireOldBackupRefused()
	load.stopAndVerify()

	last := r.Nodes()[len(r.Nodes())-1]
	require.NoError(t, last.Terminate(t.Context()))
	last.InstallBinary(r.oldBinary)
	startProcess(t, r.directory, last.Argv()...).waitForOutput(t, "disk format 6 is newer")
}

func (r *rollout) findNode(name string) *wire.NodeStatus {
	nodes := r.getStatus().Nodes
	return nodes[slices.IndexFunc(nodes, func(node *wire.NodeStatus) bool { return node.Name == name })]
}

func TestLogLevelChangesWithoutARestartAndStatusShowsTheDifference(t *testing.T) {
	t.Parallel()
	cluster := launchertest.Start(t, launcher.Config{})
	node := cluster.Nodes()[1]
	path := node.Argv()[3]
	settings, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte("log_level = 'error'\n"), settings...), 0o600))
	require.NoError(t, syscall.Kill(node.PID(), syscall.SIGHUP))
	waitUntil(t, func(collect *assert.CollectT) {
		output, err := cluster.RunCommand(t.Context(), "status")
		require.NoError(collect, err)
		assert.Regexp(collect, `Setting log_level: +"info" on 3 nodes\n +"error" on 1, such as `+node.Name, string(output))
	})
	require.NoError(t, node.Terminate(t.Context()))
	require.Equal(t, 1, countLogLines(t, node, "node started"))
	require.Zero(t, countLogLines(t, node, "node stopped"), "the message has the level info")
}
