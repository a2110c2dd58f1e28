package archive_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/operations/backup/archive"
)

func scanIDs(content []byte) (ids []string, err error) {
	_, err = archive.Scan(bytes.NewReader(content), func(document *archive.Document) error {
		ids = append(ids, document.Id)
		return nil
	})
	return ids, err
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	var file bytes.Buffer
	writer := archive.NewWriter(&file)
	require.NoError(t, writer.WriteDocument(&archive.Document{Id: "a", Seq: 1, Parts: [][]byte{[]byte("content")}}))
	require.NoError(t, writer.WriteDocument(&archive.Document{Id: "b", Deleted: true}))
	require.NoError(t, writer.Finish(&archive.Summary{DocumentCount: 2}))
	ids, err := scanIDs(file.Bytes())
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, ids)

	for offset := range file.Len() {
		_, err := scanIDs(file.Bytes()[:offset])
		require.Error(t, err, "truncated at offset %d", offset)
		for bit := range 8 {
			corrupt := bytes.Clone(file.Bytes())
			corrupt[offset] ^= 1 << bit
			_, err := scanIDs(corrupt)
			require.Error(t, err, "bit %d at offset %d", bit, offset)
		}
	}
	_, err = scanIDs(bytes.Repeat(file.Bytes(), 2))
	require.ErrorContains(t, err, "after its summary")
	_, err = scanIDs([]byte("bivane backup 2\n"))
	require.ErrorContains(t, err, `format "2"`)
}
