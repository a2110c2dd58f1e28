package endtoend

import (
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher"
)

// releasedBackup was written by the first release. Never replace it.
const releasedBackup = "testdata/first-release.backup"

func TestBackupOfTheFirstReleaseRestoresWhole(t *testing.T) {
	const tokyo = "/v1/docs/team%2F%E6%9D%B1%E4%BA%AC"
	cluster := startCluster(t, 3)
	require.Contains(t, runCommand(t, cluster, "restore", releasedBackup), "verified 4 documents")
	runExchanges(t, cluster, []exchange{
		{"GET /v1/docs/empty", "", 200, `{"seq": 0}`},
		{"GET /v1/docs/deleted", "", 410, `{}`},
		{"GET " + tokyo, "", 200, `{"edits": [{"seq": 1, "client_id": "a", "client_seq": 1, "data": "b25l"},
			{"seq": 2, "client_id": "b", "client_seq": 1, "data": "dHdv"}, {"seq": 3, "client_id": "a", "client_seq": 2, "data": ""}]}`},
		{"GET /v1/docs/compacted", "", 200, `{"snapshot": {"seq": 2, "data": "YWI="},
			"edits": [{"seq": 3, "client_id": "c", "client_seq": 3, "data": "Yw=="}]}`},
		{"POST /v1/docs/compacted/edits?client_id=c&client_seq=1", "a", 200, `{"seq": 1}`},
		{"POST /v1/docs/compacted/edits?client_id=c&client_seq=2", "other", 409, `{"code": "client_seq_reused"}`},
		{"POST " + tokyo + "/edits?client_id=b&client_seq=2", "", 200, `{"seq": 4}`},
	})
}

func TestAddedPrefixAppliesOnlyToSelectedDocuments(t *testing.T) {
	cluster := startCluster(t, 3)
	for selection, expected := range map[string]string{
		"--json": "select documents with --prefix", "--prefix=": "must not be empty", "--prefix=tea": "holds no document",
	} {
		_, err := cluster.RunCommand(newContext(t), "restore", releasedBackup, "--add-prefix=team/restored/", selection)
		require.ErrorContains(t, err, expected)
	}
	require.Contains(t, runCommand(t, cluster, "restore", releasedBackup, "--add-prefix=team/restored/", "--prefix=team/"), "verified 1 documents")
	require.Contains(t, runCommand(t, cluster, "restore", releasedBackup, "--add-prefix=copy/", "--all"), "verified 4 documents")
	runExchanges(t, cluster, []exchange{
		{"GET /v1/docs/team%2Frestored%2Fteam%2F%E6%9D%B1%E4%BA%AC", "", 200, `{"seq": 3}`},
		{"GET /v1/docs/team%2Frestored%2Fcompacted", "", 404, `{}`},
	})
	require.Contains(t, runCommand(t, cluster, "restore", releasedBackup, "--add-prefix=late-", "--document=deleted"), "verified 1 documents")
	requireReply(t, cluster.Nodes()[0], "POST /v1/docs/late-deleted/edits", "a", 410, `{}`)
}

// requireMetricSums waits until each metric of expected has that sum over nodes.
func requireMetricSums(t *testing.T, nodes []*launcher.Node, expected map[string]int) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		sums := map[string]int{}
		for _, node := range nodes {
			response, err := http.Get(node.AdminURL + "/metrics")
			require.NoError(collect, err)
			text, err := io.ReadAll(response.Body)
			require.NoError(collect, err)
			require.NoError(collect, response.Body.Close())
			for _, match := range regexp.MustCompile(`(?m)^bivane_(\w+) (\d+)$`).FindAllStringSubmatch(string(text), -1) {
				value, _ := strconv.Atoi(match[2])
				sums[match[1]] += value
			}
		}
		require.Subset(collect, sums, expected)
	}, testTimeout, 200*time.Millisecond)
}

// colocateDocuments moves two documents until the same nodes hold both, and returns those nodes and the others.
// Placement follows measured round-trip times, which can change between two creations on a busy host.
func colocateDocuments(t *testing.T, cluster *launcher.Cluster, firstID, secondID string) (holders, others []*launcher.Node) {
	ctx, nodes := newContext(t), cluster.Nodes()
	c := newClient(t, nodes[0])
	for index := 1; ; index++ {
		holders, others = listReplicaNodes(t, cluster, c, firstID)
		if _, secondOthers := listReplicaNodes(t, cluster, c, secondID); slices.Equal(others, secondOthers) {
			return holders, others
		}
		require.NoError(t, ctx.Err())
		site := nodes[index%2].Site
		t.Logf("moving %q and %q to %s, because their replicas differ", firstID, secondID, site)
		for _, id := range []string{firstID, secondID} {
			sendRequest(t, nodes[0], "POST /v1/docs/"+id+"/move?site="+site, "")
		}
	}
}

func TestLostDocumentsAreReportedAndThenRestoredOrDeleted(t *testing.T) {
	cluster, directory := startCluster(t, 6), t.TempDir()
	for _, id := range []string{"restored", "deleted"} {
		requireReply(t, cluster.Nodes()[0], "POST /v1/docs/"+id+"/edits", "a", 200, `{}`)
	}
	runCommand(t, cluster, "backup", filepath.Join(directory, "before"))
	historyID := requireReply(t, cluster.Nodes()[0], "POST /v1/docs/restored/edits", "b", 200, `{"seq": 2}`).fields["history_id"]
	holders, others := colocateDocuments(t, cluster, "restored", "deleted")
	for _, node := range holders {
		require.NoError(t, node.Kill())
	}
	requireMetricSums(t, others, map[string]int{"splits": 2, "unreachable_documents": 2, "lost_documents": 0, "cluster_reporter": 1})
	require.Regexp(t, `document "restored" +unreachable +`+holders[0].Name, runCommand(t, cluster, "status"))

	for _, node := range holders {
		runCommand(t, cluster, "site", "remove", "--lost", "--force", node.Site)
	}
	requireMetricSums(t, others, map[string]int{"lost_documents": 2})
	// Some home shards had a majority on those nodes too.
	findings, err := cluster.RunCommand(newContext(t), "revive", "--accept-data-loss", "--concurrency=1024")
	require.ErrorContains(t, err, " 2 splits or home shards have no quorum", "%s", findings)
	require.Contains(t, requireReply(t, others[1], "GET /v1/docs/restored", "", 503, `{}`).fields["detail"], "the document is lost")
	require.Regexp(t, `"lost_count": *2`, runCommand(t, cluster, "backup", filepath.Join(directory, "after"), "--json"))

	runCommand(t, cluster, "restore", filepath.Join(directory, "before"), "--document=restored")
	// Only an operator's restore replaces a lost document.
	require.Contains(t, requireReply(t, others[1], "PUT /v1/docs/deleted?copy_from=restored", "", 503, `{}`).fields["detail"], "the document is lost")
	ack := requireReply(t, others[1], "POST /v1/docs/restored/edits", "c", 200, `{"seq": 2}`)
	require.NotEqual(t, historyID, ack.fields["history_id"])
	requireReply(t, others[2], "DELETE /v1/docs/deleted", "", 204, `{}`)
	requireMetricSums(t, others, map[string]int{"splits": 1, "unavailable_splits": 0, "lost_documents": 0})
}
