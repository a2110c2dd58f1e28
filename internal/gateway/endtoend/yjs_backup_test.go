package endtoend

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

func TestBackupKeepsALargeYjsEditAndTheDocumentsFlags(t *testing.T) {
	source, file := startCluster(t, 3), filepath.Join(t.TempDir(), "backup")
	large := strings.Repeat("0123456", 1<<20)
	runExchanges(t, source, []exchange{
		{"PATCH /yjs/notes?gc=false", string(yjstest.EncodeInsertion(1, 0, "old version")), 200, `{"seq": 1}`},
		{"PATCH /yjs/notes", string(yjstest.EncodeInsertion(2, 0, large)), 200, `{"seq": 2}`},
		{"PATCH /yjs/notes", string(yjstest.EncodeDeletion(1, 0, 11)), 200, `{"seq": 3}`},
	})
	runCommand(t, source, "backup", file)
	source.Close()

	target := startCluster(t, 3)
	runCommand(t, target, "restore", file)
	runExchanges(t, target, []exchange{
		{"POST /v1/docs/notes/edits", "text", 400, `{"code": "invalid_yjs_update"}`},
		{"POST /yjs/notes", "", 200, `{"seq": 3, "compacted": true}`},
	})
	content := string(readContent(t, newClient(t, target.Nodes()[0]), "notes"))
	require.True(t, strings.Contains(content, "old version"))
	require.True(t, strings.Contains(content, large))
}
