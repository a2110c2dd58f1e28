package endtoend

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// secondReleaseBackup was written by the release with disk format 3. Never replace it.
const secondReleaseBackup = "testdata/second-release.backup"

func TestBackupOfTheSecondReleaseRestoresWhole(t *testing.T) {
	cluster := startCluster(t, 3)
	for _, file := range []string{releasedBackup, secondReleaseBackup} {
		output := runCommand(t, cluster, "backup", "--verify", file)
		require.Regexp(t, "Verified .*: 4 documents.*did not record whether it is a whole backup", output)
		require.NotContains(t, output, "Warning")
	}
	require.Contains(t, runCommand(t, cluster, "restore", secondReleaseBackup), "verified 4 documents")
	runExchanges(t, cluster, []exchange{
		{"GET /v1/docs/empty", "", 200, `{"seq": 0}`},
		{"GET /v1/docs/deleted", "", 410, `{}`},
		{"GET /v1/docs/compacted", "", 200, `{"snapshot": {"seq": 2, "data": "YWI="}, "edits": [
			{"seq": 3, "client_id": "c", "client_seq": 3, "data": "Yw=="}, {"seq": 4, "client_id": "expirable", "client_seq": 1, "data": "ZA=="}]}`},
		{"POST /v1/docs/compacted/edits?client_id=c&client_seq=1", "a", 200, `{"seq": 1}`},
		{"POST /v1/docs/compacted/edits?client_id=c&client_seq=2", "other", 409, `{"code": "client_seq_reused"}`},
		{"POST /v1/docs/compacted/edits?client_id=expirable&client_seq=1&known_seq=3", "d", 200, `{"seq": 4}`},
		{"POST /v1/docs/notes/edits", "text", 400, `{"code": "invalid_yjs_update"}`},
		{"POST /yjs/notes", "", 200, `{"seq": 2, "compacted": true}`},
	})
	require.Contains(t, string(readContent(t, newClient(t, cluster.Nodes()[0]), "notes")), "old version")
}

func TestRepeatedRestoreNamesEachDocumentThatHasChanged(t *testing.T) {
	cluster := startCluster(t, 3)
	for index, change := range []struct{ documentID, request string }{
		{"compacted", "PUT /v1/docs/%scompacted/snapshot?seq=4"},
		{"compacted", "PUT /v1/docs/%scompacted/snapshot?seq=2"},
		{"compacted", "POST /v1/docs/%scompacted/edits"},
		{"empty", "POST /v1/docs/%sempty/edits"},
	} {
		prefix := fmt.Sprint(index, "-")
		arguments := []string{"restore", secondReleaseBackup, "--add-prefix", prefix, "--document", change.documentID}
		for range 2 {
			require.Contains(t, runCommand(t, cluster, arguments...), "verified 1 documents")
		}
		requireReply(t, cluster.Nodes()[0], fmt.Sprintf(change.request, prefix), "other", 200, `{}`)
		_, err := cluster.RunCommand(newContext(t), arguments...)
		require.ErrorContains(t, err, fmt.Sprintf("%q: it was restored earlier", prefix+change.documentID), change.request)
	}
}

func TestVerifyAndRestoreNameThePartOfABackup(t *testing.T) {
	cluster, directory := startCluster(t, 3), t.TempDir()
	partFile, wholeFile := filepath.Join(directory, "a"), filepath.Join(directory, "b")
	for _, arguments := range [][]string{{"backup", partFile, "--part=2/3"}, {"backup", partFile, "--verify"}, {"restore", partFile}} {
		require.Contains(t, runCommand(t, cluster, arguments...), "only part 2/3")
	}
	require.Regexp(t, `"part": ?"2/3"`, runCommand(t, cluster, "restore", partFile, "--json"))
	_, err := cluster.RunCommand(newContext(t), "backup", partFile, "--verify", "--part=1/1")
	require.ErrorContains(t, err, `records the part "2/3"`)
	require.NotContains(t, runCommand(t, cluster, "backup", wholeFile), "The file is")
}
