package yjs_test

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
)

func TestRetriedLargeImportIsStoredOnce(t *testing.T) {
	f, imported := startFixture(t, gateway.Config{}), encodeInsertion(1, 0, strings.Repeat("x", 5<<20))
	f.postEdits(emptyUpdate)
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetSnapshot() == nil {
			done(execute())
		} else {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected"))
		}
	})
	const path = "/v1/docs/notes/snapshot?seq=1"
	f.sendRequest(http.MethodPut, path, imported, http.StatusServiceUnavailable)
	f.service.SetInterceptor(nil)
	// A snapshot that lacks part of the edit at seq 2 must not replace it.
	require.JSONEq(t, `{"seq":1}`, f.sendRequest(http.MethodPut, path, encodeInsertion(1, 0, "x"), http.StatusOK))
	require.JSONEq(t, `{"seq":2}`, f.sendRequest(http.MethodPut, path, imported, http.StatusOK))
	require.Equal(t, len(imported), len(f.readStoredText()))
}

func TestSnapshotThatFitsDoesNotReplaceAnotherWritersEdit(t *testing.T) {
	for name, fence := range map[string]string{"first attempt": "", "retry": "&fence_count=0&is_retry=true"} {
		t.Run(name, func(t *testing.T) {
			f, edit := startFixture(t, gateway.Config{}), encodeInsertion(1, 0, strings.Repeat("x", 1<<20))
			f.postEdits(emptyUpdate, edit)
			const path = "/v1/docs/notes/snapshot?seq=1"
			require.JSONEq(t, `{"seq":1}`, f.sendRequest(http.MethodPut, path+fence, edit, http.StatusOK))
			f.sendRequest(http.MethodPut, path, mergeUpdates(edit, encodeInsertion(2, 0, "added")), http.StatusOK)
			require.Positive(t, strings.Count(f.readStoredText(), "added"))
		})
	}
}

func startFixtureWithConcurrentSnapshots(t *testing.T, snapshotSeq uint64) *fixture {
	f := startFixture(t, gateway.Config{})
	f.postEdits(secretEdits...)
	f.service.AddFlags(documentID, wire.FlagYjs)
	client := 10
	// Each compaction loses to another snapshot, and a new deletion makes the next one necessary.
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetSnapshot().GetSource() == nil {
			done(execute())
			return
		}
		client++
		edit := mergeUpdates(encodeInsertion(client, 0, "ab"), encodeDeletion(client, 0, 1))
		change := &wire.Append{ClientId: "job", FirstClientSeq: uint64(client - 10), Edits: [][]byte{edit}}
		snapshot := &wire.Snapshot{Seq: snapshotSeq, Data: compactUpdates(secretEdits[:snapshotSeq])}
		go f.service.Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: change}}, func(*wire.Response) {
			go f.service.Submit(documentID, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}, func(*wire.Response) {
				done(execute())
			})
		})
	})
	return f
}

func TestCompactionSucceedsBesideConcurrentSnapshots(t *testing.T) {
	f := startFixtureWithConcurrentSnapshots(t, 2)
	handler := compaction.New(compaction.Config{Service: f.service, Gate: capacitytest.NewLoop().Gate, Registerer: prometheus.NewRegistry()})
	result, failure := handler.CompactDocument(t.Context(), httpapi.Target{DocumentID: documentID})
	require.Nil(t, failure)
	require.Equal(t, httpapi.Compaction{Seq: 2, SnapshotBytes: len(compactUpdates(secretEdits)), Compacted: true}, result)
	require.NotContains(t, f.readStoredText(), "secret")
}

func TestCompactionFailsIfNoConcurrentSnapshotCoversItsEdits(t *testing.T) {
	startFixtureWithConcurrentSnapshots(t, 1).sendRequest(http.MethodPost, "/yjs/notes", nil, http.StatusServiceUnavailable)
}

func TestReadGetsNoDeletedTextBesideConcurrentSnapshots(t *testing.T) {
	for _, snapshotSeq := range []uint64{1, 2} {
		t.Run(strconv.FormatUint(snapshotSeq, 10), func(t *testing.T) {
			f := startFixtureWithConcurrentSnapshots(t, snapshotSeq)
			require.NotContains(t, f.readServedText(), "secret")
			if snapshotSeq == 1 { // No concurrent snapshot erases the text, so the node must try again.
				f.waitUntil("the erasure has lost to a snapshot", func() bool { return f.service.ReadAll(documentID).Snapshot != nil })
				f.service.SetInterceptor(nil)
			}
			f.waitUntil("the text is erased", func() bool { return !strings.Contains(f.readStoredText(), "secret") })
		})
	}
}

func TestRetriedImportIsNotRefusedForTheLateAppendOfAnEarlierAttempt(t *testing.T) {
	f, imported := startFixture(t, gateway.Config{}), encodeInsertion(1, 0, strings.Repeat("x", 5<<20))
	f.postEdits(emptyUpdate)
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		response := execute() // An executed append represents the equal one of the earlier attempt.
		if request.GetAppend() != nil {
			response = wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "injected")
		}
		done(response)
	})
	const path = "/v1/docs/notes/snapshot?seq=1&is_retry=true&fence_count=0"
	require.JSONEq(t, `{"seq":2}`, f.sendRequest(http.MethodPut, path, imported, http.StatusOK))
}
