package backup

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

var firstShard = Partition{Count: location.ShardCount}

// newFakeCluster has the document "notes", whose requests go to serveDocument.
func newFakeCluster(wireVersion uint32, serveDocument func(*wire.Request) *wire.Response) *Cluster {
	return &Cluster{Concurrency: 1, Call: func(_ context.Context, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
		switch {
		case call.GetListSites():
			return &wire.MaintenanceResult{Sites: []string{"paris"}, WireVersion: wireVersion}, nil
		case call.GetRequest().GetShardList() != nil:
			listed := &wire.KeyedRecord{Key: location.DocumentKey("notes"), Record: &wire.Record{Configuration: &wire.Configuration{}}}
			return &wire.MaintenanceResult{Response: &wire.Response{Listing: &wire.ShardListing{Records: []*wire.KeyedRecord{listed}}}}, nil
		default:
			return &wire.MaintenanceResult{Response: serveDocument(call.GetRequest())}, nil
		}
	}}
}

// servePages answers each read with one edit of a document that has two.
func servePages(getHistoryID func() uint64) func(*wire.Request) *wire.Response {
	return func(request *wire.Request) *wire.Response {
		historyID := getHistoryID()
		edit := &wire.Edit{Seq: request.GetRead().GetAfter() + 1, Data: []byte{byte(historyID)}}
		return &wire.Response{Page: &wire.Page{HistoryId: historyID, Seq: 2, Edits: []*wire.Edit{edit}}}
	}
}

func writeFile(t *testing.T, cluster *Cluster) *bytes.Buffer {
	t.Helper()
	file := &bytes.Buffer{}
	require.NoError(t, cluster.WriteBackup(t.Context(), archive.NewWriter(file), firstShard))
	return file
}

func TestBackupRefusesANodeWhoseAnswersItWouldCopyInPart(t *testing.T) {
	for name, cluster := range map[string]*Cluster{
		"of an earlier release": newFakeCluster(0, servePages(func() uint64 { return 1 })),
		"of a later release":    newFakeCluster(link.WireVersion+1, servePages(func() uint64 { return 1 })),
	} {
		require.ErrorIs(t, cluster.WriteBackup(t.Context(), archive.NewWriter(&bytes.Buffer{}), firstShard), errOtherRelease, name)
	}
}

func TestRestoreWritesNothingToANodeOfAnotherRelease(t *testing.T) {
	file := writeFile(t, newFakeCluster(link.WireVersion, servePages(func() uint64 { return 1 })))
	target := newFakeCluster(0, func(request *wire.Request) *wire.Response {
		t.Errorf("the node received %v", request)
		return wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "unexpected")
	})
	require.ErrorIs(t, target.RestoreBackup(t.Context(), file, RestoreOptions{}), errOtherRelease)
}

func TestBackupNeverJoinsPagesOfTwoHistories(t *testing.T) {
	var readCount uint64
	file := writeFile(t, newFakeCluster(link.WireVersion, servePages(func() uint64 {
		readCount++
		return min(readCount, 2)
	})))
	var content []byte
	_, err := archive.Scan(file, func(document *archive.Document) error {
		for _, part := range document.Parts {
			content = append(content, disk.Decode[wire.DocumentPart](part).Edits[0].Data...)
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []byte{2, 2}, content)
}

func TestBackupNamesADocumentThatStaysOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requestCount := 0
		cluster := newFakeCluster(link.WireVersion, func(*wire.Request) *wire.Response {
			if requestCount++; requestCount > 3600 {
				return wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the command has retried for an hour")
			}
			return &wire.Response{Error: &wire.Error{Code: wire.ErrorCode_ERROR_CODE_OVERLOADED, Message: "no capacity", RetryAfterMs: 1000}}
		})
		writeFile(t, cluster)
		require.Len(t, cluster.ListFailures(), 1)
		require.Regexp(t, `"notes".*no capacity`, cluster.ListFailures()[0])
	})
}

func TestRestoreDoesNotCountADocumentThatItCouldNotReadBack(t *testing.T) {
	file := writeFile(t, newFakeCluster(link.WireVersion, servePages(func() uint64 { return 1 })))
	target := newFakeCluster(link.WireVersion, func(*wire.Request) *wire.Response {
		return &wire.Response{Page: &wire.Page{HistoryId: 1, Seq: 2, Snapshot: &wire.Snapshot{Seq: 2}}}
	})
	require.NoError(t, target.RestoreBackup(t.Context(), file, RestoreOptions{}))
	require.Zero(t, target.Progress.DocumentCount.Load())
	require.Contains(t, target.ListFailures()[0], "before that could be verified")
}

func TestDocumentWithASnapshotAndNoWindowIsRecognized(t *testing.T) {
	snapshot := &wire.Snapshot{Seq: 1}
	for part, expected := range map[*wire.DocumentPart]bool{
		{Snapshot: snapshot}: true,
		{Snapshot: snapshot, Clients: []*wire.ClientHistory{{ClientId: "a"}}}: false,
		{Snapshot: snapshot, ExpiredSeq: 1}:                                   false,
		{}:                                                                    false,
	} {
		require.Equal(t, expected, LacksClientWindows(&archive.Document{Parts: [][]byte{disk.Encode(part)}}), "%v", part)
	}
}

func TestBackupIsIncompleteWhileTheHomeShardsMayLackDocuments(t *testing.T) {
	cluster := newFakeCluster(link.WireVersion, servePages(func() uint64 { return 1 }))
	callNode := cluster.Call
	cluster.Call = func(ctx context.Context, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
		result, err := callNode(ctx, call)
		result.ListingGap = "a node is down"
		return result, err
	}
	summary, err := archive.Scan(writeFile(t, cluster), func(*archive.Document) error { return nil })
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.DocumentCount)
	require.Equal(t, []string{"documents may be missing, because a node is down"}, summary.Failures)
}

// journal/bugs/restore-verifies-other-content.md
func TestFirstRestoreAcceptsEditsAfterItsOwnRetriedPart(t *testing.T) {
	servePage := servePages(func() uint64 { return 1 })
	file, attemptCount := writeFile(t, newFakeCluster(link.WireVersion, servePage)), 0
	var storedRunID uint64
	target := newFakeCluster(link.WireVersion, func(request *wire.Request) *wire.Response {
		response := servePage(request)
		response.Page.Seq++
		if part := request.GetRestore(); part != nil && part.PartIndex == part.PartCount-1 {
			if attemptCount++; attemptCount == 1 {
				storedRunID = part.RunId
				return wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the reply was lost")
			}
			// TestPartIsRepeatedOnlyForAnotherRun checks that a real owner answers like this.
			response.IsPartRepeated = part.RunId == 0 || part.RunId != storedRunID
		}
		return response
	})
	require.NoError(t, target.RestoreBackup(t.Context(), file, RestoreOptions{}))
	require.Empty(t, target.ListFailures())

	require.NoError(t, target.RestoreBackup(t.Context(), writeFile(t, newFakeCluster(link.WireVersion, servePage)), RestoreOptions{}))
	require.Len(t, target.ListFailures(), 1)
	require.Contains(t, target.ListFailures()[0], "restored earlier")
}

// journal/bugs/backup-retries-overload-for-ever.md
func TestBackupHasADocumentThatWasOverloadedForMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overloadEndsAt, servePage := time.Now().Add(6*time.Minute), servePages(func() uint64 { return 1 })
		cluster := newFakeCluster(link.WireVersion, func(request *wire.Request) *wire.Response {
			if time.Now().After(overloadEndsAt) {
				return servePage(request)
			}
			return &wire.Response{Error: &wire.Error{Code: wire.ErrorCode_ERROR_CODE_OVERLOADED, Message: "no capacity", RetryAfterMs: 1000}}
		})
		writeFile(t, cluster)
		var symptom error
		if failures := cluster.ListFailures(); len(failures) > 0 {
			require.Contains(t, failures[0], "no capacity")
			symptom = errors.New(failures[0])
		}
		knownbug.ExpectFailure(t, symptom)
	})
}
