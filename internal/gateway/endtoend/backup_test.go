package endtoend

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/launcher"
)

func runCommand(t *testing.T, cluster *launcher.Cluster, arguments ...string) string {
	t.Helper()
	output, err := cluster.RunCommand(newContext(t), arguments...)
	require.NoError(t, err, "%s", output)
	return string(output)
}

func readContent(t *testing.T, c *client.Client, documentID string) []byte {
	page, err := c.ReadAll(newContext(t), documentID, 0)
	require.NoError(t, err)
	encoded, err := (&client.Page{Seq: page.Seq, Snapshot: page.Snapshot, Edits: page.Edits}).MarshalVT()
	require.NoError(t, err)
	return encoded
}

// startCounter keeps appending its own seq to the document "live", and compacting it, until stop.
func startCounter(t *testing.T, c *client.Client) (acknowledgedSeq *atomic.Uint64, stop func()) {
	session := openSession(t, c, "live", client.SessionOptions{ClientID: "counter"})
	appendEdits(t, session, "1")
	acknowledgedSeq = new(atomic.Uint64)
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for seq := uint64(2); !isStopped.Load() && !t.Failed(); seq++ {
			_, err := session.Append(newContext(t), strconv.AppendUint(nil, seq, 10))
			assert.NoError(t, err)
			acknowledgedSeq.Store(seq)
			if seq%10 == 0 {
				assert.NoError(t, c.WriteSnapshot(newContext(t), "live", seq-3, []byte("compacted")))
			}
		}
	})
	return acknowledgedSeq, func() {
		isStopped.Store(true)
		writer.Wait()
	}
}

func TestBackupWhileServingRestoresIntoNewCluster(t *testing.T) {
	const authorCount = 3000 // Their windows take more than one page.
	getAuthorID := func(index int) string { return fmt.Sprintf("%0250d", index) }
	source, file := startCluster(t, 4), filepath.Join(t.TempDir(), "backup")
	c := newClient(t, source.Nodes()[3])
	runExchanges(t, source, []exchange{
		{"PUT /v1/docs/empty", "", 201, `{}`},
		{"POST /v1/docs/compacted/edits?client_id=c&client_seq=1", "a", 200, `{}`},
		{"PUT /v1/docs/compacted/snapshot?seq=1", "snapshot", 200, `{}`},
		{"POST /v1/docs/deleted/edits", "x", 200, `{}`},
		{"DELETE /v1/docs/deleted", "", 204, `{}`},
	})
	var authors errgroup.Group
	authors.SetLimit(100)
	for index := range authorCount {
		authors.Go(func() error {
			ack := sendRequest(t, source.Nodes()[3],
				"POST /v1/docs/large/edits?client_seq=1&client_id="+getAuthorID(index), strings.Repeat("x", 1000))
			assert.Equal(t, 200, ack.StatusCode)
			return nil
		})
	}
	require.NoError(t, authors.Wait())
	require.NoError(t, c.WriteSnapshot(newContext(t), "large", 500, []byte("start")))

	acknowledgedSeq, stopCounter := startCounter(t, c)
	defer stopCounter()
	minimumSeq := acknowledgedSeq.Load()
	require.Contains(t, runCommand(t, source, "backup", file), "5 documents")
	stopCounter()
	_, err := source.RunCommand(newContext(t), "backup", file)
	require.ErrorContains(t, err, "already exists")
	expectedContent := readContent(t, c, "large")
	source.Close()

	target := startCluster(t, 3)
	for range 2 {
		require.Contains(t, runCommand(t, target, "restore", file), "verified 5 documents")
	}
	for _, node := range target.Nodes() {
		require.NoError(t, node.CutPower())
		require.NoError(t, node.Start())
	}
	for _, node := range target.Nodes() {
		require.NoError(t, node.WaitReady(newContext(t)))
	}
	c = newClient(t, target.Nodes()[0])
	require.True(t, string(expectedContent) == string(readContent(t, c, "large")))
	live, err := c.ReadAll(newContext(t), "live", 0)
	require.NoError(t, err)
	require.GreaterOrEqual(t, live.Seq, minimumSeq)
	const counterPost = "POST /v1/docs/live/edits?client_id=counter&client_seq="
	runExchanges(t, target, []exchange{
		{"GET /v1/docs/empty", "", 200, `{"seq": 0}`},
		{"POST /v1/docs/empty/edits", "", 200, `{"seq": 1}`},
		{"PUT /v1/docs/deleted", "", 410, `{}`},
		{"POST /v1/docs/compacted/edits?client_id=c&client_seq=1", "a", 200, fmt.Sprintf(`{"seq": 1, "owner": %q}`,
			target.Nodes()[1].Site)},
		{"POST /v1/docs/compacted/edits?client_id=c&client_seq=2", "b", 200, `{"seq": 2}`},
		{"PUT /v1/docs/compacted/snapshot?seq=2", "", 200, `{}`},
		{"POST /v1/docs/large/edits?client_seq=1&client_id=" + getAuthorID(0), "other", 409, `{"code": "client_seq_reused"}`},
		{"POST /v1/docs/large/edits?client_seq=2&client_id=" + getAuthorID(authorCount-1), "", 200, `{"seq": 3001}`},
		{"PUT /v1/docs/large/snapshot?seq=2000", "", 200, `{}`},
		{fmt.Sprint(counterPost, live.Seq), fmt.Sprint(live.Seq), 200, fmt.Sprintf(`{"seq": %d}`, live.Seq)},
		{fmt.Sprint(counterPost, live.Seq+1), "", 200, fmt.Sprintf(`{"seq": %d}`, live.Seq+1)},
		{"POST /v1/docs/copy-deleted/edits", "keep", 200, `{}`},
	})

	_, err = target.RunCommand(newContext(t), "restore", file, "--add-prefix=copy-", "--document=deleted", "--document=compacted")
	require.ErrorContains(t, err, "already has other content")
	runExchanges(t, target, []exchange{
		{"GET /v1/docs/copy-deleted", "", 200, `{"seq": 1}`},
		{"GET /v1/docs/copy-compacted", "", 200, `{"seq": 1}`},
	})
	require.NoError(t, os.Truncate(file, 1<<20))
	_, err = target.RunCommand(newContext(t), "restore", file, "--add-prefix=copy-")
	require.ErrorContains(t, err, "truncated")
	requireReply(t, target.Nodes()[0], "GET /v1/docs/copy-empty", "", 404, `{}`)
}

func TestReviveAfterTwoDisksAreLost(t *testing.T) {
	cluster := startCluster(t, 5)
	c := newClient(t, cluster.Nodes()[0])
	session := openSession(t, c, "notes", client.SessionOptions{})
	appendEdits(t, session, "a", "b")
	require.Contains(t, runCommand(t, cluster, "revive"), "Examined 1 documents, and revived 0")

	holders, _ := listReplicaNodes(t, cluster, c, "notes")
	for _, node := range holders[:2] {
		require.NoError(t, node.Kill())
	}
	_, err := cluster.RunCommand(newContext(t), "revive", "notes", "--accept-data-loss")
	require.ErrorContains(t, err, "1 splits or home shards have no quorum", "the sites may still return")
	for _, node := range holders[:2] {
		require.NoError(t, errors.Join(node.WipeDisk(), node.Start(), node.WaitReady(newContext(t))))
	}
	require.Contains(t, runCommand(t, cluster, "revive", "--accept-data-loss"), "edits after seq 2 may be missing")
	_, err = session.Append(newContext(t), []byte("c"))
	require.ErrorIs(t, err, client.ErrHistoryLost, "the session may have seen edits that the survivor lacks")
	ack, err := openSession(t, c, "notes", client.SessionOptions{}).Append(newContext(t), []byte("c"))
	require.NoError(t, err)
	require.EqualValues(t, 3, ack.Seq)
	require.GreaterOrEqual(t, len(ack.StoredAt), 2)
}
