package cli

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

func TestOnlyABackupOfAnEarlierReleaseLacksClientWindows(t *testing.T) {
	part := disk.Encode(&wire.DocumentPart{Snapshot: &wire.Snapshot{Seq: 1}})
	for clusterID, expectedCount := range map[uint64]uint64{0: 1, 7: 0} {
		var buffer bytes.Buffer
		output := archive.NewWriter(&buffer)
		require.NoError(t, output.WriteDocument(&archive.Document{Id: "copy", Seq: 1, Parts: [][]byte{part}}))
		require.NoError(t, output.Finish(&archive.Summary{DocumentCount: 1, ClusterId: clusterID}))
		file, err := scanBackup(t.Context(), &buffer, "buffer", func(*archive.Document) {})
		require.NoError(t, err)
		require.Equal(t, expectedCount, file.missingWindowsCount)
	}
}
