package endtoend

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestYjsRequests(t *testing.T) {
	cluster := startCluster(t, 3)
	for name, test := range map[string]func(*testing.T, *launcher.Cluster){
		"late snapshots": testLateYjsSnapshots, "first edit by HTTP": testYjsFlagAfterPlainEdits,
		"full document": testFullYjsDocument, "client records": testPatchClientID,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster) })
	}
}

func encodeInsertion(yjsClient int, text string) string {
	return string(yjstest.EncodeInsertion(yjsClient, 0, text))
}

func mergeUpdates(updates ...string) string {
	var encoded [][]byte
	for _, update := range updates {
		encoded = append(encoded, []byte(update))
	}
	return string(yjs.MergeValidUpdates(encoded))
}

func testLateYjsSnapshots(t *testing.T, cluster *launcher.Cluster) {
	const snapshot = "PUT /v1/docs/late/snapshot?"
	agreed := mergeUpdates(encodeInsertion(1, "agreed"), encodeInsertion(2, "text"))
	changed := mergeUpdates(agreed, encodeInsertion(3, "stale"), string(yjstest.EncodeDeletion(1, 0, 6)))
	runExchanges(t, cluster, []exchange{
		{"PATCH /yjs/late", encodeInsertion(1, "agreed"), 200, `{"seq": 1}`},
		{"PATCH /yjs/late", encodeInsertion(2, "text"), 200, `{"seq": 2}`},
		{snapshot + "seq=2&fence_count=0&is_retry=true", agreed, 200, `{}`},
		{snapshot + "seq=2&fence_count=0", changed, 503, `{"code": "unavailable"}`},
		{snapshot + "seq=1", changed, 200, `{}`},
		{"GET /v1/docs/late", "", 200, `{"seq": 2}`},
		{snapshot + "seq=2&fence_count=1", changed, 200, `{}`},
		{"GET /v1/docs/late", "", 200, `{"seq": 3}`},
		{snapshot + "seq=4&fence_count=1&is_retry=true", changed, 409, `{"code": "snapshot_beyond_end", "seq": 3}`},
		{"GET /v1/docs/late/location", "", 200, `{"fence_count": 2}`},
		// The second of these is superseded, and must not succeed without its added content.
		{snapshot + "seq=3&snapshot_index=0", changed, 200, `{"seq": 3}`},
		{snapshot + "seq=3&snapshot_index=0", mergeUpdates(changed, encodeInsertion(4, "added")), 200, `{}`},
		{"GET /v1/docs/late", "", 200, `{"seq": 4}`},
	})
}

func testYjsFlagAfterPlainEdits(t *testing.T, cluster *launcher.Cluster) {
	const v2Update = "\x00\x00\x01\x09\x00\x00\x01\x04\x09\x06textv2\x04\x02\x01\x01\x00\x00\x01\x01\x00\x00"
	for documentID, patched := range map[string]string{"repeated": encodeInsertion(1, "a"), "extended": encodeInsertion(2, "b")} {
		runExchanges(t, cluster, []exchange{
			{"POST /v1/docs/" + documentID + "/edits", encodeInsertion(1, "a"), 200, `{}`},
			{"PATCH /yjs/" + documentID, patched, 200, `{}`},
			{"POST /v1/docs/" + documentID + "/edits", v2Update, 400, `{"code": "invalid_yjs_update"}`},
		})
	}
}

func testFullYjsDocument(t *testing.T, cluster *launcher.Cluster) {
	const rangeCount = 100
	text, deletion := encodeInsertion(1, strings.Repeat("ab", rangeCount)), yjstest.Encode(0, 1, 1, rangeCount)
	for index := range rangeCount {
		deletion = append(deletion, yjstest.Encode(2*index, 1)...)
	}
	full := mergeUpdates(text, encodeInsertion(2, strings.Repeat("x", protocol.MaxDocumentBytes-300)))
	requirePatch := func(update string, expectedStatus int, field string, expected any) {
		t.Helper()
		for attemptCount := 1; ; attemptCount++ {
			// A loaded machine needs more than one deadline for 128 MiB.
			actual := sendRequest(t, cluster.Nodes()[0], "PATCH /yjs/full", update)
			if actual.fields["code"] != "in_progress" || attemptCount == 20 {
				require.Equal(t, expectedStatus, actual.StatusCode, "%v", actual.fields)
				require.EqualValues(t, expected, actual.fields[field])
				return
			}
		}
	}
	requirePatch(full, 200, "seq", 1)
	requirePatch(encodeInsertion(3, strings.Repeat("y", 1000)), 413, "code", "document_too_large")
	requirePatch(string(deletion), 200, "seq", 2)
}

func testPatchClientID(t *testing.T, cluster *launcher.Cluster) {
	requireReply(t, cluster.Nodes()[0], "PATCH /yjs/records", encodeInsertion(1, "a"), 200, `{}`)
	page, err := newClient(t, cluster.Nodes()[0]).Read(newContext(t), "records", client.ReadOptions{})
	require.NoError(t, err)
	require.True(t, service.IsRequestClientID(page.Edits[0].ClientId), "a document forgets only such a client")
}
