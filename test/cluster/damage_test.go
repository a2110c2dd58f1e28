package cluster_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

// appendBlock appends an incompressible edit that fills a block of a table.
func (d *document) appendBlock(t *testing.T, clientURL string) {
	var text strings.Builder
	for text.Len() < 20_000 {
		text.WriteString(rand.Text())
	}
	d.edits = append(d.edits, text.String())
	url := fmt.Sprintf("%s/v1/docs/%s/edits?client_id=writer&client_seq=%d", clientURL, d.id, len(d.edits))
	retryRequest(t, http.MethodPost, url, text.String(), nil)
}

func listDataFiles(t *testing.T, node *launcher.Node, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
	require.NoError(t, err)
	return paths
}

// flipBit damages the file at path at the offset that findOffset returns, and reports whether there is one.
func flipBit(t *testing.T, path string, findOffset func(data []byte) int) bool {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	offset := findOffset(data)
	if offset < 0 {
		return false
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{data[offset] ^ 2}, int64(offset))
	require.NoError(t, err)
	return true
}

// damageStoredText tries several parts of text, because the compression may have replaced any one.
func damageStoredText(t *testing.T, node *launcher.Node, text string) {
	const partLength = 8
	for _, path := range listDataFiles(t, node, "*.sst") {
		for rest := []byte(text); len(rest) >= partLength; rest = rest[partLength:] {
			if flipBit(t, path, func(data []byte) int { return bytes.Index(data, rest[:partLength]) }) {
				return
			}
		}
	}
	require.FailNow(t, "no table holds the text", "node %s", node.Name)
}

// waitUntilStored waits until each node has text in a file, so that it is in a table after the next start.
func waitUntilStored(t *testing.T, nodes []*launcher.Node, text string) {
	for _, node := range nodes {
		waitUntil(t, func(c *assert.CollectT) {
			var stored []byte
			for _, path := range listDataFiles(t, node, "*") {
				data, _ := os.ReadFile(path)
				stored = append(stored, data...)
			}
			assert.True(c, bytes.Contains(stored, []byte(text)))
		})
	}
}

func restartNodes(t *testing.T, nodes []*launcher.Node, whileStopped func()) {
	for _, node := range nodes {
		require.NoError(t, node.Kill())
	}
	whileStopped()
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	for _, node := range nodes {
		retryRequest(t, http.MethodGet, node.AdminURL+"/readyz", "", nil)
	}
}

func countLogLines(t require.TestingT, node *launcher.Node, text string) int {
	log, err := os.ReadFile(node.LogFile)
	require.NoError(t, err)
	return bytes.Count(log, []byte(text))
}

// With three sites, each replacement has to be on the damaged node itself.
func TestFlippedBitOnEveryNodeStopsNoNodeAndIsRepaired(t *testing.T) {
	t.Parallel()
	nodes := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 3)}).Nodes()
	var documents []*document
	for index := range 2 * len(nodes) {
		stored := &document{id: fmt.Sprint("document-", index)}
		for range 5 {
			stored.appendBlock(t, nodes[index%len(nodes)].ClientURL)
		}
		waitUntilStored(t, nodes, stored.edits[4][:20])
		documents = append(documents, stored)
	}
	restartNodes(t, nodes, func() {})
	restartNodes(t, nodes, func() {
		for index, node := range nodes {
			damageStoredText(t, node, documents[index].edits[2][10_000:][:80])
		}
	})

	for _, stored := range documents {
		stored.checkEdits(t, nodes[0].ClientURL)
	}
	for _, node := range nodes {
		waitUntil(t, func(c *assert.CollectT) {
			assert.Equal(c, 1, countLogLines(c, node, "quarantined a damaged replica"))
			assert.Empty(c, listDataFiles(t, node, "*.quarantined"))
		})
		require.Equal(t, 3, countLogLines(t, node, `msg="node started"`))
		require.Contains(t, requireSuccess(t, "", "status", "--admin-url", node.AdminURL), "Node "+node.Name+" has found damage")
	}
	require.NoError(t, nodes[0].Kill())
	for _, stored := range documents {
		stored.appendEdit(t, nodes[1].ClientURL)
		stored.checkEdits(t, nodes[2].ClientURL)
	}
}

func TestFlippedBitInTheCatalogIsRepairedAfterANewBoot(t *testing.T) {
	t.Parallel()
	nodes := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 3)}).Nodes()
	// These fill several blocks, so the last ones are not in the block of the node's own metadata.
	var documents []*document
	for index := range 80 {
		documents = append(documents, &document{id: fmt.Sprintf("%03d-%s", index, rand.Text())})
		documents[index].appendEdit(t, nodes[0].ClientURL)
	}
	restartNodes(t, nodes[:1], func() {})
	restartNodes(t, nodes[:1], func() { damageStoredText(t, nodes[0], documents[75].id[6:]) })
	require.Positive(t, countLogLines(t, nodes[0], "the process starts again without their replicas"))
	for _, stored := range documents {
		stored.checkEdits(t, nodes[0].ClientURL)
	}
	waitUntil(t, func(c *assert.CollectT) { assert.Empty(c, listDataFiles(t, nodes[0], "*.quarantined")) })
}

func TestStartWithADamagedManifestIsRefusedAndDeletesNothing(t *testing.T) {
	t.Parallel()
	nodes, notes := launchertest.Start(t, launcher.Config{}).Nodes(), &document{id: "notes"}
	notes.appendEdit(t, nodes[0].ClientURL)
	restartNodes(t, nodes[:1], func() {})
	require.NoError(t, nodes[0].Kill())
	manifests, files := listDataFiles(t, nodes[0], "MANIFEST-*"), listDataFiles(t, nodes[0], "*")
	flipBit(t, manifests[len(manifests)-1], func(data []byte) int { return len(data) - 5 })

	requireRefusal(t, "do not delete or empty the directory", "", nodes[0].Argv()[1:]...)
	require.Equal(t, files, listDataFiles(t, nodes[0], "*"))
	notes.checkEdits(t, nodes[1].ClientURL)
}
