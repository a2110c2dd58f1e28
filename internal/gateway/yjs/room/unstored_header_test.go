package room

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
)

func TestSavedRecordKeepsEveryFieldOfItsHeader(t *testing.T) {
	expected := UnstoredUpdates{
		DocumentID: "notes", Subject: "alice", IsBot: true, KeepsDeleted: true, HistoryID: 7, Claimed: yjs.StateVector{1: 2}, IsOrdered: true,
	}
	var file bytes.Buffer
	require.NoError(t, WriteRecords(&file, []Record{new(expected)}))
	records, err := ReadRecords(bytes.NewReader(file.Bytes()), int64(file.Len()))
	require.NoError(t, err)
	actual, err := records[0].readHeader()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
