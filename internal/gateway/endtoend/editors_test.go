package endtoend

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/launcher"
)

// openViewer returns the data of the edits that a viewer at node receives.
func openViewer(t *testing.T, node *launcher.Node, documentID string) <-chan string {
	delivered := make(chan string, 1<<16)
	openSession(t, newClient(t, node), documentID, client.SessionOptions{ReadOnly: true, OnPage: func(page *client.Page) {
		for _, edit := range page.Edits {
			delivered <- string(edit.Data)
		}
	}})
	return delivered
}

func requireDelivery(t *testing.T, delivered <-chan string, expected string) {
	t.Helper()
	select {
	case actual := <-delivered:
		require.Equal(t, expected, actual)
	case <-time.After(testTimeout):
		t.Fatalf("the edit %q was not delivered", expected)
	}
}

func TestEditThroughTwoSitesDuringMovesIsAppliedOnce(t *testing.T) {
	cluster := startCluster(t, 6)
	nodes, c := cluster.Nodes(), newClient(t, cluster.Nodes()[0])
	requireReply(t, nodes[0], "PUT /v1/docs/notes", "", 201, `{}`)
	delivered := openViewer(t, nodes[2], "notes")
	moved := make(chan error, 2)
	go func() {
		for _, target := range []*launcher.Node{nodes[5], nodes[1]} {
			_, err := c.Move(newContext(t), "notes", target.Site)
			moved <- err
		}
	}()
	for seq := 1; len(moved) < cap(moved); seq++ {
		var requests sync.WaitGroup
		for _, node := range []*launcher.Node{nodes[0], nodes[4]} {
			requests.Go(func() {
				ack := sendRequest(t, node, fmt.Sprint("POST /v1/docs/notes/edits?client_id=c&client_seq=", seq), fmt.Sprint(seq))
				assert.EqualValues(t, seq, ack.fields["seq"], ack.fields)
			})
		}
		requests.Wait()
		requireDelivery(t, delivered, fmt.Sprint(seq))
	}
	require.NoError(t, <-moved)
	require.NoError(t, <-moved)
}

func TestReopenOnSlowDisksReadsEveryAcknowledgedEdit(t *testing.T) {
	cluster := startCluster(t, 4)
	fault := emulation.Fault{SyncDelay: 100 * time.Millisecond}
	for _, node := range cluster.Nodes() {
		fault.Nodes = append(fault.Nodes, node.Name)
	}
	require.NoError(t, cluster.AddFault(t.Context(), "slow", fault))
	for index := range 8 {
		c, opens := newClient(t, cluster.Nodes()[index%2]), make(chan uint64, 10)
		session := openSession(t, c, "notes", client.SessionOptions{OnOpen: func(opened client.Opened) { opens <- opened.Seq }})
		require.EqualValues(t, index, <-opens)
		appendEdits(t, session, "x")
		c.Close()
	}
}

// siteFaults makes a node fail for the clients that use it.
var siteFaults = map[string]func(testing.TB, *launcher.Cluster, *launcher.Node) error{
	"crash": func(_ testing.TB, _ *launcher.Cluster, node *launcher.Node) error { return node.Kill() },
	"pause": func(_ testing.TB, _ *launcher.Cluster, node *launcher.Node) error { return node.Pause() },
	"isolation": func(t testing.TB, cluster *launcher.Cluster, node *launcher.Node) error {
		return cluster.AddFault(t.Context(), "isolation", emulation.Fault{Nodes: []string{node.Name}, Isolate: true})
	},
}

func TestEditorAndViewerContinueWhenTheirOwnerSiteFails(t *testing.T) {
	for name, injectFault := range siteFaults {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 4)
			owner := cluster.Nodes()[0]
			session := openSession(t, newClient(t, owner), "notes", client.SessionOptions{})
			appendEdits(t, session, "before")
			delivered := openViewer(t, cluster.Nodes()[3], "notes")
			requireDelivery(t, delivered, "before")

			require.NoError(t, injectFault(t, cluster, owner))
			ack, err := session.Append(newContext(t), []byte("after"))
			require.NoError(t, err)
			require.EqualValues(t, 2, ack.Seq)
			requireDelivery(t, delivered, "after")
			// A signal takes effect asynchronously, so the old owner may still have ordered that edit.
			ack, err = session.Append(newContext(t), []byte("later"))
			require.NoError(t, err)
			require.NotContains(t, []string{ack.EntrySite, ack.Owner}, owner.Site)
			requireDelivery(t, delivered, "later")
		})
	}
}

func listFilesWith(directory string, content []byte) (paths []string) {
	// Files appear and vanish while the store compacts, so errors are expected.
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if stored, _ := os.ReadFile(path); bytes.Contains(stored, content) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestDeletionErasesBytesOnCurrentFormerAndOfflineReplicas(t *testing.T) {
	// With five sites a move to America replaces one follower, and with seven every replica.
	for _, siteCount := range []int{5, 7} {
		t.Run(fmt.Sprint("sites=", siteCount), func(t *testing.T) { testErasure(t, startCluster(t, siteCount)) })
	}
}

func testErasure(t *testing.T, cluster *launcher.Cluster) {
	secret := make([]byte, 4096) // Random bytes are stored uncompressed.
	_, _ = rand.Read(secret)
	marker := secret[2000:2016]
	c := newClient(t, cluster.Nodes()[0])
	session := openSession(t, c, "notes", client.SessionOptions{})
	appendEdits(t, session, string(secret), string(secret))
	_, err := c.Move(newContext(t), "notes", cluster.Nodes()[4].Site)
	require.NoError(t, err)
	holders, _ := listReplicaNodes(t, cluster, c, "notes")
	offline := holders[len(holders)-1]
	require.NoError(t, offline.Kill())
	require.NotEmpty(t, listFilesWith(offline.DataDirectory, marker))

	require.NoError(t, c.Delete(newContext(t), "notes"))
	<-session.Done()
	require.Equal(t, protocol.CodeDeleted, client.GetErrorCode(session.Err()))
	require.NoError(t, offline.Start())
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, node := range cluster.Nodes() {
			assert.Empty(t, listFilesWith(node.DataDirectory, marker))
		}
	}, testTimeout, 250*time.Millisecond)
}
