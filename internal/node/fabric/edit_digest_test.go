package fabric_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func createLargeEditAndDigest() (large, digest string) {
	large = strings.Repeat("x", 200_000)
	return large, string(binary.BigEndian.AppendUint64(nil, xxhash.Sum64String(large)))
}

func (c *cluster) compactEdits(t *testing.T, seq uint64) {
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: seq}}}).Error)
}

func TestLargeEditAndItsDigestAreNotRetriesOfEachOther(t *testing.T) {
	large, digest := createLargeEditAndDigest()
	c := newCluster(t)
	c.appendEdits(0, 1, large)
	c.appendEdits(0, 2, digest)
	checkRetries := func() {
		for index, edits := range []struct{ stored, other string }{{large, digest}, {digest, large}} {
			clientSeq := uint64(index + 1)
			require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, c.submitAppend(0, newAppend(clientSeq, edits.other)).Error.GetCode())
			require.Equal(t, clientSeq, c.appendEdits(0, clientSeq, edits.stored)[0].FirstSeq)
		}
	}
	checkRetries()
	c.compactEdits(t, 2)
	checkRetries()
	c.moveDocument(1)
	checkRetries()
}

func TestRetryMatchesALargeEditWithAReceiptOfDiskFormat3(t *testing.T) {
	large, digest := createLargeEditAndDigest()
	c := restoreEditWithReceipt(t, large, xxhash.Sum64String(digest))
	require.EqualValues(t, 1, c.appendEdits(0, 1, large)[0].FirstSeq)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, c.submitAppend(0, newAppend(1, digest)).Error.GetCode())
}

func TestLargeEditIsNotARetryOfADigestWithAReceiptOfDiskFormat3(t *testing.T) {
	large, digest := createLargeEditAndDigest()
	c := restoreEditWithReceipt(t, digest, xxhash.Sum64String(digest))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, c.submitAppend(0, newAppend(1, large)).Error.GetCode())
	require.EqualValues(t, 1, c.appendEdits(0, 1, digest)[0].FirstSeq)
	c.compactEdits(t, 1)
	for _, data := range []string{large, digest} {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, c.submitAppend(0, newAppend(1, data)).Error.GetCode())
	}
}
