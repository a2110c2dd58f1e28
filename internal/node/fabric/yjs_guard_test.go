package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestEditOfASnapshotIsRefusedWithThatSnapshot(t *testing.T) {
	const mismatch, tooLarge = wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b", "c")
	require.Zero(t, c.submitSnapshot(&wire.Snapshot{Seq: 2, Data: []byte("ab")}))
	submitGuarded := func(guard *wire.SnapshotGuard) wire.ErrorCode {
		request := newYjsAppend("snapshot", "added")
		request.SnapshotGuard = guard
		return c.submitAppend(0, request).Error.GetCode()
	}
	require.Equal(t, mismatch, submitGuarded(&wire.SnapshotGuard{Seq: 1}))
	require.Equal(t, mismatch, submitGuarded(&wire.SnapshotGuard{Seq: 3, FenceCount: new(uint64(1))}))
	require.Equal(t, tooLarge, submitGuarded(&wire.SnapshotGuard{Seq: 3, SizeBytes: service.MaxDocumentBytes}))
	require.Equal(t, tooLarge, submitGuarded(&wire.SnapshotGuard{Seq: 2, SizeBytes: service.MaxDocumentBytes - 1, ReplacesNextEdit: true}))
	require.Equal(t, []string{"ab", "c"}, c.readEdits(3, 0))
	require.Zero(t, submitGuarded(&wire.SnapshotGuard{Seq: 3, FenceCount: new(uint64(0)), SizeBytes: service.MaxDocumentBytes, ReplacesNextEdit: true}))
}

func TestOpenOfAnotherHistoryDoesNotKeepDeletedContent(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	options := service.OpenOptions{DocumentID: documentID, ClientID: "returning", Editor: true, KeepsDeleted: true}
	options.HistoryID = c.submitRead(3, 0).Page.HistoryId + 1
	node, listener := c.getSiteNodes(2)[0], &refusalListener{}
	node.Do(func() { getFabric(node).Service().Open(options, listener) })
	require.True(t, c.RunUntil(time.Minute, func() bool { return listener.failure != nil }))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, listener.failure.Code)
	require.Zero(t, c.submitRead(3, 0).Page.Flags)
}

// refusalListener expects no other event than an error.
type refusalListener struct {
	service.Listener
	failure *wire.Error
}

func (l *refusalListener) HandleError(failure *wire.Error) { l.failure = failure }
func (l *refusalListener) HandlePresence([]*wire.Presence) {}
