package endtoend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

const kindString, kindSkip, kindStringAfterOrigin = byte(0x04), byte(0x0A), byte(0x84)

func deleteFirstCharacter(insertion []byte) string {
	return string(yjstest.JoinReplacement(insertion, yjstest.EncodeDeletion(1, 0, 1)))
}

func TestEveryInterfaceRefusesAReplacementWithoutItsBase(t *testing.T) {
	cluster, replacement := startCluster(t, 3), deleteFirstCharacter(yjstest.EncodeInsertion(1, 2, "c"))
	runExchanges(t, cluster, []exchange{
		{"POST /v1/docs/notes/edits", string(yjstest.EncodeInsertion(1, 0, "a")), 200, `{"seq": 1}`},
		{"POST /v1/docs/notes/edits", replacement, 409, `{"code": "missing_yjs_dependency", "retryable": false}`},
		{"PATCH /yjs/notes", replacement, 409, `{"code": "missing_yjs_dependency"}`},
	})
	goClient := newClient(t, cluster.Nodes()[1])
	_, err := openSession(t, goClient, "notes", client.SessionOptions{}).Append(newContext(t), []byte(replacement))
	require.Equal(t, protocol.CodeMissingDependency, client.GetErrorCode(err))
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	appendEdits(t, openSession(t, goClient, "notes", client.SessionOptions{}), string(yjstest.EncodeInsertion(1, 1, "b")), replacement)
}

func TestImportsOfAnotherServersState(t *testing.T) {
	const kindDeleted, kindMapValue = byte(0x01), byte(0x28)
	withPending := deleteFirstCharacter(yjstest.Encode(1, 4, 1, 0, kindDeleted, 1, "text", 1, kindStringAfterOrigin, 1, 0, "b",
		kindSkip, 1, kindStringAfterOrigin, 1, 2, "d", 0))
	withVersions := deleteFirstCharacter(yjstest.Encode(1, 2, 1, 0, kindString, 1, "text", "a", kindStringAfterOrigin, 1, 0, "b", 0))
	encodeMapWrite := func(client int) string {
		return string(yjstest.Encode(1, 1, client, 0, kindMapValue, 1, "map", "key", 1, byte(0x77), "value", 0))
	}
	runExchanges(t, startCluster(t, 3), []exchange{
		{"PATCH /yjs/pending", withPending, 200, `{"seq": 1}`},
		{"PATCH /yjs/pending", withPending, 200, `{"seq": 1}`},
		{"PATCH /yjs/other", string(yjstest.EncodeInsertion(2, 0, "other")), 200, `{"seq": 1}`},
		{"PATCH /yjs/other", withPending, 409, `{"code": "missing_yjs_dependency"}`},

		{"PATCH /yjs/versions", withVersions, 400, `{"code": "invalid_request"}`},
		{"GET /v1/docs/versions", "", 404, `{"code": "not_found"}`},
		{"PATCH /yjs/versions?gc=false", withVersions, 200, `{"seq": 1}`},
		{"PATCH /yjs/discarded?gc=true", withVersions, 200, `{"seq": 1}`},
		// A node's own snapshot of the document "versions" has this form, in which a struct is deleted in part.
		{"PATCH /yjs/merged", deleteFirstCharacter(yjstest.EncodeInsertion(1, 0, "ab")), 400, `{"code": "invalid_request"}`},
		{"PATCH /yjs/merged?gc=true", deleteFirstCharacter(yjstest.EncodeInsertion(1, 0, "ab")), 200, `{"seq": 1}`},
		{"PATCH /yjs/concatenated", string(yjstest.EncodeInsertion(1, 0, "ab")) + string(yjstest.EncodeDeletion(1, 0, 1)), 200, `{"seq": 1}`},

		// The node derives the deletion of the losing value, which must not make an early insertion a replacement.
		{"POST /v1/docs/map/edits", encodeMapWrite(1), 200, `{"seq": 1}`},
		{"POST /v1/docs/map/edits", encodeMapWrite(2), 200, `{"seq": 2}`},
		{"PATCH /yjs/map", string(yjstest.EncodeInsertion(3, 1, "b")), 200, `{"seq": 3}`},
	})
}
