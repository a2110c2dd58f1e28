package room_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
)

func TestSavedPasteIsStoredWithItsUndoFromALaterBatch(t *testing.T) {
	const pasteCount = 6
	var updates [][]byte
	for index := range pasteCount {
		updates = append(updates, encodeInsertion(2+index, 0, strings.Repeat("x", savedUpdateBytes)))
	}
	for index := range pasteCount {
		updates = append(updates, encodeDeletion(2+index, 0, savedUpdateBytes))
	}
	updates = append(updates, offlineEdit)
	for name, acceptedCount := range map[string]int{"accepted undo": len(updates), "held undo": 1} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
				if request.GetAppend().SizeVT() >= savedUpdateBytes || request.GetAppend().GetFirstClientSeq() > 1 {
					done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the document is full"))
				} else {
					done(execute())
				}
			})
			saved := &room.UnstoredUpdates{DocumentID: documentID, IsOrdered: true, Accepted: updates[:acceptedCount], Held: updates[acceptedCount:]}
			restarted, done := f.startSmallGateway(room.Limits{RefusalDelay: 10 * time.Second}), make(chan struct{})
			restarted.GetYjsHandler().ResumeUpdates(f.saveRecords([]room.Record{saved}), func() {}, func() { close(done) })
			<-done
			f.requireStored(append([][]byte{storedEdit}, updates...)...)
		})
	}
}

func TestSavedUpdateOfADeletedDocumentLeavesTheFileWhileOthersAreRetried(t *testing.T) {
	f := startFixture(t, gateway.Config{YjsLimits: room.Limits{RetryTimeout: time.Hour}})
	f.postEdits(storedEdit)
	f.sendRequest(http.MethodDelete, "/v1/docs/notes", nil, http.StatusNoContent)
	var hasProgressed atomic.Bool
	f.GetYjsHandler().ResumeUpdates(f.saveRecords([]room.Record{
		&room.UnstoredUpdates{DocumentID: documentID, Held: [][]byte{offlineEdit}},
		&room.UnstoredUpdates{DocumentID: "other", Held: [][]byte{offlineEdit}},
	}), func() { hasProgressed.Store(true) }, func() {})
	f.waitUntil("the progress is reported", hasProgressed.Load)
	require.Len(t, f.GetYjsHandler().ListUnstoredUpdates(t.Context()), 1)
}

type failingFile struct {
	io.ReaderAt
	isFailing atomic.Bool
}

func (f *failingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isFailing.Load() {
		return 0, syscall.EIO
	}
	return f.ReaderAt.ReadAt(buffer, offset)
}

func TestUnreadableSavedUpdateIsKeptUntilItsDocumentIsDeleted(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	var encoded bytes.Buffer
	require.NoError(t, room.WriteRecords(&encoded, []room.Record{&room.UnstoredUpdates{DocumentID: documentID, Held: [][]byte{offlineEdit}}}))
	file := &failingFile{ReaderAt: bytes.NewReader(encoded.Bytes())}
	records, err := room.ReadRecords(file, int64(encoded.Len()))
	require.NoError(t, err)
	file.isFailing.Store(true)
	var hasProgressed atomic.Bool
	done := make(chan struct{})
	f.GetYjsHandler().ResumeUpdates(records, func() { hasProgressed.Store(true) }, func() { close(done) })
	<-done
	require.Len(t, f.GetYjsHandler().ListUnstoredUpdates(t.Context()), 1)
	file.isFailing.Store(false)
	f.sendRequest(http.MethodDelete, "/v1/docs/notes", nil, http.StatusNoContent)
	f.waitUntil("the progress is reported", hasProgressed.Load)
	require.Empty(t, f.GetYjsHandler().ListUnstoredUpdates(t.Context()))
}
