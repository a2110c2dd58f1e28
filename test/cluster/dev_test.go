package cluster_test

import (
	"encoding/json"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/dev"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/web/demo"
)

func readManifest(t *testing.T, directory string) (manifest dev.Manifest) {
	data, err := os.ReadFile(filepath.Join(directory, "world", "cluster.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &manifest))
	return manifest
}

func listDemoSites(t *testing.T, directory string) (names []string) {
	var sites []demo.Site
	retryRequest(t, http.MethodGet, readManifest(t, directory).DemoURL+"sites.json", "", &sites)
	for _, site := range sites {
		names = append(names, site.Name)
	}
	return names
}

// startDev returns the process and the node of each site.
func startDev(t *testing.T, directory string, arguments ...string) (*process, map[string]dev.ManifestNode) {
	p := startProcess(t, directory, append([]string{launchertest.GetBinary(t), "dev", "--dir=world", "--base-port=0"}, arguments...)...)
	p.waitForOutput(t, "The cluster is ready")
	nodes := map[string]dev.ManifestNode{}
	for _, node := range readManifest(t, directory).Nodes {
		nodes[node.Site] = node
	}
	return p, nodes
}

func TestDocumentFollowsItsWriterAndSurvivesItsOwner(t *testing.T) {
	directory, notes := t.TempDir(), &document{id: "notes"}
	world, nodes := startDev(t, directory)
	require.Len(t, nodes, 12)
	require.Equal(t, "paris", notes.appendEdit(t, nodes["paris"].ClientURL).Owner)
	for _, node := range nodes {
		notes.checkEdits(t, node.ClientURL)
	}

	tokyo := nodes["tokyo"]
	for startedAt := time.Now(); notes.appendEdit(t, tokyo.ClientURL).Owner != "tokyo"; {
		require.Less(t, time.Since(startedAt), waitTimeout, "the document did not follow its writer")
	}
	require.NoError(t, syscall.Kill(tokyo.PID, syscall.SIGKILL))
	world.waitForOutput(t, "Node tokyo-1 ended")
	notes.checkEdits(t, nodes["boston"].ClientURL)
	require.NotEqual(t, "tokyo", notes.appendEdit(t, nodes["osaka"].ClientURL).Owner)

	require.NoError(t, os.RemoveAll(tokyo.DataDirectory))
	restarted := startProcess(t, "/", tokyo.Argv...)
	notes.checkEdits(t, tokyo.ClientURL)

	requireRefusal(t, "in use by another cluster", directory, "dev", "--dir=world", "--base-port=0")
	require.Zero(t, world.stop(os.Interrupt))
	<-restarted.exited
	for _, node := range nodes {
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH)
	}

	requireRefusal(t, "holds a cluster with 12 sites", directory, "dev", "--dir=world", "--base-port=0", "--sites=4")
	_, nodes = startDev(t, directory)
	notes.checkEdits(t, nodes["london"].ClientURL)
	notes.appendEdit(t, nodes["london"].ClientURL)
}

func TestDevRestartsWithoutARemovedSite(t *testing.T) {
	directory, notes := t.TempDir(), &document{id: "notes"}
	world, nodes := startDev(t, directory, "--sites=4")
	notes.appendEdit(t, nodes["london"].ClientURL)
	require.NoError(t, syscall.Kill(nodes["paris"].PID, syscall.SIGKILL))
	requireSuccess(t, "", "site", "remove", "--lost", "--force", "paris", "--admin-url", nodes["london"].AdminURL)
	waitUntil(t, func(c *assert.CollectT) { assert.NotContains(c, listDemoSites(t, directory), "paris") })
	require.Zero(t, world.stop(os.Interrupt))

	_, nodes = startDev(t, directory)
	require.Len(t, nodes, 3)
	require.NotContains(t, nodes, "paris")
	require.ElementsMatch(t, slices.Collect(maps.Keys(nodes)), listDemoSites(t, directory))
	notes.appendEdit(t, nodes["london"].ClientURL)
	notes.checkEdits(t, nodes["amsterdam"].ClientURL)
}

func TestDevRefusesBadInput(t *testing.T) {
	ports, err := launcher.ReservePorts(3*launcher.PortsPerNode + 1)
	require.NoError(t, err)
	defer ports.Close()
	occupied, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(ports.First+2))
	require.NoError(t, err)
	defer occupied.Close()

	for expected, arguments := range map[string][]string{
		"too few failure domains":      {"--sites=2"},
		"--nodes-per-site: expected 1": {"--nodes-per-site=0"},
		"missing.csv":                  {"--sites-file=missing.csv"},
		"base port 65530":              {"--base-port=65530"},
		"address already in use":       {"--sites=3", "--base-port=" + strconv.Itoa(ports.First)},
	} {
		requireRefusal(t, expected, t.TempDir(), slices.Concat([]string{"dev", "--base-port=0"}, arguments)...)
	}
}

func TestDevKeepsItsTokenKey(t *testing.T) {
	directory := t.TempDir()
	world, nodes := startDev(t, directory, "--sites=3", "--tokens")
	token := strings.TrimSpace(requireSuccess(t, directory, "token", "--key=world/token.key", "--document=notes", "--permissions=write"))
	requireRefusal(t, "token_missing", directory, "doc", "append", "notes", "refused", "--url", nodes["paris"].ClientURL)
	requireSuccess(t, directory, "doc", "append", "notes", "stored", "--url", nodes["paris"].ClientURL, "--token", token)
	world.stop(os.Interrupt)

	world, nodes = startDev(t, directory, "--tokens")
	require.Contains(t, requireSuccess(t, directory, "doc", "read", "notes", "--url", nodes["london"].ClientURL, "--token", token), "stored")
	world.stop(os.Interrupt)

	_, nodes = startDev(t, directory)
	require.Contains(t, requireSuccess(t, directory, "doc", "read", "notes", "--url", nodes["london"].ClientURL), "stored")
}

func TestDevDoesNotIgnoreSettingsSilently(t *testing.T) {
	runDev := func(variable string) string {
		p := startProcess(t, t.TempDir(), "env", variable, launchertest.GetBinary(t), "dev", "--base-port=0", "--sites=2")
		<-p.exited
		return p.readOutput()
	}
	require.Contains(t, runDev("BIVANE_TOKEN_KEY_FILES=token.pub"), "pass --tokens")
	require.Contains(t, runDev("BIVANE_REPLICAS=5"), "Ignoring BIVANE_REPLICAS")
}
