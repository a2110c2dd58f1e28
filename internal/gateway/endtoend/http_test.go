package endtoend

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/node/admin"
)

type exchange struct {
	request, body  string
	expectedStatus int
	expectedFields string
}

// runExchanges sends each request to the next node.
func runExchanges(t *testing.T, cluster *launcher.Cluster, exchanges []exchange) {
	t.Helper()
	for index, step := range exchanges {
		requireReply(t, cluster.Nodes()[index%len(cluster.Nodes())], step.request, step.body, step.expectedStatus, step.expectedFields)
	}
}

func TestHTTPContract(t *testing.T) {
	cluster := startCluster(t, 4)
	for name, test := range map[string]func(*testing.T, *launcher.Cluster){
		"life cycle": testLifeCycle, "retries": testRetries, "snapshots": testSnapshots, "document IDs": testDocumentIDs,
		"size limits": testSizeLimits, "racing creators": testRacingCreators, "location and sites": testLocationAndSites,
		"admin parameters": testAdminParameters, "client fences": testClientFences,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster) })
	}
}

func testLifeCycle(t *testing.T, cluster *launcher.Cluster) {
	const notFound, deleted = `{"code": "not_found"}`, `{"code": "deleted"}`
	runExchanges(t, cluster, []exchange{
		{"POST /v1/docs/life/edits?client_id=c&client_seq=2", "x", 409, `{"code": "client_seq_gap", "next_client_seq": 1}`},
		{"POST /v1/docs/life/edits?expected_seq=7", "x", 409, `{"code": "expected_seq_mismatch", "seq": 0}`},
		{"GET /v1/docs/life", "", 404, notFound},
		{"GET /v1/docs/life/location", "", 404, notFound},
		{"PUT /v1/docs/life/snapshot?seq=1", "", 404, notFound},
		{"DELETE /v1/docs/life", "", 404, notFound},
		{"PUT /v1/docs/life", "", 201, `{}`},
		{"PUT /v1/docs/life", "", 200, `{}`},
		{"GET /v1/docs/life", "", 200, `{"seq": 0, "snapshot": null, "edits": [], "more": false}`},
		{"POST /v1/docs/life/edits?client_id=%22&client_seq=1&expected_seq=0", "", 200, `{"seq": 1}`},
		{"POST /v1/docs/life/edits", "same", 200, `{"seq": 2}`},
		{"POST /v1/docs/life/edits", "same", 200, `{"seq": 3}`},
		{"GET /v1/docs/life?limit=1", "", 200, `{"seq": 3, "more": true, "edits": [{"seq": 1, "client_id": "\"", "client_seq": 1, "data": ""}]}`},
		{"GET /v1/docs/life?after=1&limit=2", "", 200, `{"more": false}`},
		{"GET /v1/docs/life?limit=0", "", 200, `{"edits": [], "more": true}`},
		{"GET /v1/docs/life?after=18446744073709551615&limit=18446744073709551615", "", 200, `{"seq": 3, "edits": [], "more": false}`},
		{"DELETE /v1/docs/life", "", 204, `{}`},
		{"GET /v1/docs/life", "", 410, deleted},
		{"PUT /v1/docs/life", "", 410, deleted},
		{"POST /v1/docs/life/edits", "x", 410, deleted},
		{"PUT /v1/docs/life/snapshot?seq=1", "", 410, deleted},
		{"GET /v1/docs/life/location", "", 410, deleted},
		{"DELETE /v1/docs/life", "", 410, deleted},
	})
}

func testRetries(t *testing.T, cluster *launcher.Cluster) {
	const post = "POST /v1/docs/retries/edits?client_id=c&client_seq="
	runExchanges(t, cluster, []exchange{
		{post + "1", "a", 200, `{"seq": 1}`},
		{post + "1&expected_seq=99", "a", 200, `{"seq": 1}`},
		{post + "1", "b", 409, `{"code": "client_seq_reused", "retryable": false}`},
		{post + "3", "b", 409, `{"code": "client_seq_gap", "next_client_seq": 2}`},
		{post + "2&expected_seq=0", "b", 409, `{"code": "expected_seq_mismatch", "seq": 1}`},
		{post + "2&expected_seq=1", "c", 200, `{"seq": 2}`},
	})
	session := openSession(t, newClient(t, cluster.Nodes()[0]), "retries", client.SessionOptions{ClientID: "c", NextClientSeq: 3})
	appendEdits(t, session, make([]string, 255)...)
	runExchanges(t, cluster, []exchange{
		{post + "2", "c", 200, `{"seq": 2}`},
		{post + "1", "a", 409, `{"code": "already_applied"}`},
	})
}

func testSnapshots(t *testing.T, cluster *launcher.Cluster) {
	const post = "POST /v1/docs/snapshots/edits?client_id=c&client_seq="
	const third = `[{"seq": 3, "client_id": "c", "client_seq": 3, "data": "Yw=="}]`
	runExchanges(t, cluster, []exchange{
		{post + "1", "a", 200, `{}`},
		{post + "2", "b", 200, `{}`},
		{post + "3", "c", 200, `{}`},
		{"PUT /v1/docs/snapshots/snapshot?seq=4", "x", 409, `{"code": "snapshot_beyond_end", "seq": 3}`},
		{"PUT /v1/docs/snapshots/snapshot?seq=2", "ab", 200, `{}`},
		{"PUT /v1/docs/snapshots/snapshot?seq=1", "older", 200, `{}`},
		{"GET /v1/docs/snapshots?after=1", "", 200, `{"snapshot": {"seq": 2, "data": "YWI="}, "more": false, "edits": ` + third + `}`},
		{"GET /v1/docs/snapshots?after=2", "", 200, `{"snapshot": null, "edits": ` + third + `}`},
		{post + "1", "a", 200, `{"seq": 1}`},
		{"PUT /v1/docs/snapshots/snapshot?seq=3", "", 200, `{}`},
		{"GET /v1/docs/snapshots", "", 200, `{"snapshot": {"seq": 3, "data": ""}, "edits": [], "more": false}`},
	})
}

func testClientFences(t *testing.T, cluster *launcher.Cluster) {
	const snapshot, move, fenced = "PUT /v1/docs/fences/snapshot?seq=1", "POST /v1/docs/fences/move?site=", `{"code": "unavailable"}`
	firstSite, secondSite := cluster.Nodes()[0].Site, cluster.Nodes()[1].Site
	runExchanges(t, cluster, []exchange{
		{"POST /v1/docs/fences/edits", "a", 200, `{}`},
		{snapshot + "&is_retry=true", "a", 400, `{"code": "invalid_request"}`},
		{snapshot + "&fence_count=0&is_retry=true", "a", 200, `{}`},
		{snapshot + "&fence_count=0", "late", 503, fenced},
		{move + firstSite + "&fence_count=1&is_retry=true", "", 200, `{"fence_count": 2}`},
		{move + secondSite + "&fence_count=1", "", 503, fenced},
		{"GET /v1/docs/fences", "", 200, `{"snapshot": {"seq": 1, "data": "YQ=="}, "owner": "` + firstSite + `"}`},
	})
}

func testDocumentIDs(t *testing.T, cluster *launcher.Cluster) {
	c := newClient(t, cluster.Nodes()[1])
	for _, id := range []string{"a", "A", "a/b", "a%2Fb", "a/edits", "/", "a/../b", "...", " +?#\x00\n", "\u00e9", "e\u0301", strings.Repeat("x", 256)} {
		requireReply(t, cluster.Nodes()[0], "POST /v1/docs/"+url.PathEscape(id)+"/edits", id, 200, `{"seq": 1}`)
		page, err := c.ReadAll(newContext(t), id, 0)
		require.NoError(t, err)
		require.Equal(t, id, string(page.Edits[0].Data))
	}
}

func testSizeLimits(t *testing.T, cluster *launcher.Cluster) {
	node, edit := cluster.Nodes()[0], strings.Repeat("x", protocol.MaxEditBytes)
	requireReply(t, node, "POST /v1/docs/large/edits", edit+"x", 413, `{"code": "edit_too_large"}`)
	requireReply(t, node, "GET /v1/docs/large", "", 404, `{}`)
	session := openSession(t, newClient(t, node), "large", client.SessionOptions{})
	for range protocol.MaxDocumentBytes / protocol.MaxEditBytes {
		appendEdits(t, session, edit)
	}
	requireReply(t, node, "POST /v1/docs/large/edits", "x", 413, `{"code": "document_too_large"}`)
	requireReply(t, node, "PUT /v1/docs/large/snapshot?seq=32", edit+edit, 200, `{}`)
	requireReply(t, node, "POST /v1/docs/large/edits", edit, 200, `{"seq": 33}`)
}

func testRacingCreators(t *testing.T, cluster *launcher.Cluster) {
	for index := range 10 {
		statuses := make([]int, len(cluster.Nodes()))
		var requests sync.WaitGroup
		for nodeIndex, node := range cluster.Nodes() {
			requests.Go(func() {
				statuses[nodeIndex] = sendRequest(t, node, fmt.Sprint("PUT /v1/docs/race", index), "").StatusCode
			})
		}
		requests.Wait()
		slices.Sort(statuses)
		require.Equal(t, []int{200, 200, 200, 201}, statuses)
	}
}

func testLocationAndSites(t *testing.T, cluster *launcher.Cluster) {
	first, second := cluster.Nodes()[0], cluster.Nodes()[1]
	ack := requireReply(t, first, "POST /v1/docs/located/edits", "", 200, fmt.Sprintf(`{"owner": %q, "hops": 0}`, first.Site))
	require.GreaterOrEqual(t, len(ack.fields["stored_at"].([]any)), 2)
	location := requireReply(t, second, "GET /v1/docs/located/location", "", 200,
		fmt.Sprintf(`{"owner": %[1]q, "epoch": %[3]v, "path": [%[2]q, %[1]q]}`, first.Site, second.Site, ack.fields["epoch"]))
	require.Len(t, location.fields["replicas"], 3)
	require.Subset(t, location.fields["replicas"].([]any)[0], map[string]any{
		"site": first.Site, "node": first.Name, "failure_domain": first.FailureDomain,
	})
	requireReply(t, first, "POST /v1/docs/located/move?site="+second.Site, "", 200, fmt.Sprintf(`{"owner": %q}`, second.Site))
	requireReply(t, first, "POST /v1/docs/located/move?site=unknown", "", 409, `{"code": "move_refused"}`)

	sites := requireReply(t, second, "GET /v1/sites", "", 200, `{}`).fields["sites"].([]any)
	require.Len(t, sites, len(cluster.Nodes()))
	require.Subset(t, sites[0], map[string]any{"name": second.Site, "urls": []any{second.ClientURL}})
}

func testAdminParameters(t *testing.T, cluster *launcher.Cluster) {
	node := cluster.Nodes()[0]
	err := node.Admin().Call(t.Context(), http.MethodPost, admin.PathDrain+"?dry_run=true", admin.Target{Node: node.Name}, nil)
	var refusal *admin.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, http.StatusBadRequest, refusal.Status)
}

func TestRequestWithoutQuorumGetsRetryableError(t *testing.T) {
	cluster := startCluster(t, 5)
	owner := cluster.Nodes()[0]
	const post = "POST /v1/docs/notes/edits?client_id=c&client_seq="
	requireReply(t, owner, post+"1", "a", 200, `{}`)
	c := newClient(t, owner)
	holders, _ := listReplicaNodes(t, cluster, c, "notes")
	for _, node := range holders[1:] {
		require.NoError(t, node.Pause())
	}
	refusal := requireReply(t, owner, post+"2", "b", http.StatusServiceUnavailable, `{"retryable": true}`)
	require.Equal(t, "application/problem+json", refusal.Header.Get("Content-Type"))
	require.NotEmpty(t, refusal.Header.Get("Retry-After"))
	require.Positive(t, refusal.fields["retry_after_ms"])

	for _, node := range holders[1:] {
		require.NoError(t, node.Resume())
	}
	ack, err := openSession(t, c, "notes", client.SessionOptions{ClientID: "c", NextClientSeq: 2}).Append(newContext(t), []byte("b"))
	require.NoError(t, err)
	require.EqualValues(t, 2, ack.Seq)
}
