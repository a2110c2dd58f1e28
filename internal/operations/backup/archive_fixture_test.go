package backup

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage/objectstore"
)

// testdata/bucket-06756a73.zip has the file:// archive of a `bivane dev` cluster of release 0.4.0, and states.json with what reads of
// that cluster returned at the time. Edit N is "edit-N", and a snapshot at seq N repeats "snapshot-N;".
//
//   - rewritten and rewritten-large got 12 snapshots, each 11 edits behind the last seq, and 274 uploads. Their logs were uploaded again
//     without the replaced snapshots. Those of rewritten-large are in parts.
//   - copied is a copy of template, which has a snapshot, and filled is the same into an empty document. Both got edits before their first upload.
//   - deleted was deleted before its first upload.
type fixtureState struct {
	TimeMs        int64  `json:"time_ms"`
	Seq           uint64 `json:"seq"`
	SnapshotSeq   uint64 `json:"snapshot_seq"`
	SnapshotBytes int    `json:"snapshot_bytes"`
}

type bucketFixture struct {
	*testing.T
	directory string
	store     host.ObjectStore
	clusterID uint64
	states    map[string][]fixtureState
}

func openBucketFixture(t *testing.T) *bucketFixture {
	t.Parallel()
	file, err := zip.OpenReader("testdata/bucket-06756a73.zip")
	require.NoError(t, err)
	defer file.Close()
	directory := t.TempDir()
	f := &bucketFixture{T: t, directory: directory}
	require.NoError(t, os.CopyFS(directory, file))
	states, err := fs.ReadFile(file, "states.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(states, &f.states))
	f.store, err = objectstore.Open(t.Context(), objectstore.FormatDirectoryURL(directory+"/objects"))
	require.NoError(t, err)
	clusterIDs, err := history.ListClusters(f.store)
	require.NoError(t, err)
	f.clusterID = clusterIDs[0]
	return f
}

func (f *bucketFixture) listDocument(documentID string) *history.Listing {
	listing, err := history.ListDocument(f.store, f.clusterID, documentID)
	require.NoError(f, err)
	return listing
}

func (f *bucketFixture) listKeys(documentID string) (keys []string) {
	require.NoError(f, f.store.ScanKeys(object.FormatDocumentPrefix(f.clusterID, documentID), "", func(key string, _ host.StoredAtFunc) bool {
		keys = append(keys, key)
		return true
	}))
	return keys
}

// checkContent requires bytes that a client has written, and returns the seq that they reach.
func (f *bucketFixture) checkContent(seq uint64, snapshot *wire.Snapshot, edits []*wire.Edit) uint64 {
	if snapshot != nil {
		unit := fmt.Sprintf("snapshot-%d;", snapshot.Seq)
		data := string(snapshot.Data)
		require.True(f, data == unit || data == strings.Repeat(unit, 28000), "the snapshot at seq %d has %d other bytes", snapshot.Seq, len(data))
		seq = snapshot.Seq
	}
	for _, edit := range edits {
		seq++
		require.Equal(f, fmt.Sprint("edit-", seq), string(edit.Data))
	}
	return seq
}

func (f *bucketFixture) restoreState(documentID string, timeMs int64) (actual fixtureState, err error) {
	archived, err := readArchivedDocument(f.Context(), f.listDocument(documentID), timeMs)
	if err != nil {
		return actual, err
	}
	actual.TimeMs = timeMs
	for _, encoded := range archived.Parts {
		part := disk.Decode[wire.DocumentPart](encoded)
		if actual.Seq = f.checkContent(actual.Seq, part.Snapshot, part.Edits); part.Snapshot != nil {
			actual.SnapshotSeq, actual.SnapshotBytes = part.Snapshot.Seq, len(part.Snapshot.Data)
		}
	}
	return actual, nil
}

// readVersion returns the seq of the version's snapshot.
func (f *bucketFixture) readVersion(documentID string, seq uint64) (snapshotSeq uint64, failure *wire.Error) {
	head := &wire.HistoryHead{Seq: seq, AtSeq: &seq, HistoryId: f.listDocument(documentID).GetHistoryID()}
	for read := (&wire.HistoryRead{}); read.After < seq; {
		query := &wire.HistoryQuery{Read: read, Head: head}
		response := history.AnswerQuery(f.store, f.clusterID, documentID, query)
		page := response.Page
		for response.Error == nil && uint64(len(page.Snapshot.GetData())) < response.Fragment.GetTotalBytes() {
			query.Offset = uint64(len(page.Snapshot.Data))
			response = history.AnswerQuery(f.store, f.clusterID, documentID, query)
			page.Snapshot.Data = append(page.Snapshot.Data, response.Page.GetSnapshot().GetData()...)
		}
		if response.Error != nil {
			return 0, response.Error
		}
		snapshotSeq, read.After = max(snapshotSeq, page.Snapshot.GetSeq()), f.checkContent(read.After, page.Snapshot, page.Edits)
	}
	return snapshotSeq, nil
}

func TestBucketOfRelease040GivesEveryState(t *testing.T) {
	f := openBucketFixture(t)
	for documentID, states := range f.states {
		for _, expected := range states {
			actual, err := f.restoreState(documentID, expected.TimeMs)
			require.NoError(t, err, documentID)
			require.Equal(t, expected, actual, documentID)
			snapshotSeq, failure := f.readVersion(documentID, expected.Seq)
			require.Nil(t, failure, documentID)
			if strings.HasPrefix(documentID, "rewritten") {
				require.Equal(t, expected.SnapshotSeq, snapshotSeq, documentID)
			}
		}
	}
	require.True(t, f.listDocument("deleted").IsDeleted(history.Latest))
	_, err := f.restoreState("copied", f.states["template"][0].TimeMs)
	require.ErrorIs(t, err, history.ErrNotCreated)
}

// Release 0.4.0 expired the segments that a later upload of the log overlapped.
func TestBucketOfRelease040WithOnlyTheSecondUploadGivesNoWrongBytes(t *testing.T) {
	f := openBucketFixture(t)
	for _, documentID := range []string{"rewritten", "rewritten-large"} {
		keys := f.listKeys(documentID)
		getName := func(key string) *wire.ObjectName {
			_, name := object.ParseKey(key)
			return name
		}
		wideKeys := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return !strings.HasSuffix(key, ".segment") || getName(key).LastSeq-getName(key).PreviousSeq < 14
		})
		require.NotEmpty(t, wideKeys)
		require.NoError(t, f.store.DeleteObjects(slices.DeleteFunc(keys, func(key string) bool {
			return !strings.HasSuffix(key, ".segment") || slices.Contains(wideKeys, key) || !slices.ContainsFunc(wideKeys, func(wide string) bool {
				return getName(wide).FirstIndex <= getName(key).FirstIndex && getName(key).LastIndex <= getName(wide).LastIndex
			})
		})))
		states := f.states[documentID]
		for index, expected := range states {
			actual, err := f.restoreState(documentID, expected.TimeMs)
			require.True(t, actual == expected || err != nil && index < 11, "%s: expected %v, actual %v, %v", documentID, expected, actual, err)
			_, failure := f.readVersion(documentID, expected.Seq)
			require.True(t, failure == nil || failure.Code == wire.ErrorCode_ERROR_CODE_HISTORY_EXPIRED && index < 11, "%s: %v", documentID, failure)
		}
	}
}

func TestExpiryOfABucketOfRelease040KeepsEveryLaterState(t *testing.T) {
	f := openBucketFixture(t)
	const documentID = "rewritten-large"
	states := f.states[documentID]
	for _, key := range f.listKeys(documentID) {
		require.NoError(t, os.Chtimes(filepath.Join(f.directory, "objects", key), time.Time{}, time.Unix(1, 0)))
	}
	for first, cutoff := range states {
		listing := f.listDocument(documentID)
		expired, err := listing.ListExpired(cutoff.TimeMs)
		require.NoError(t, err)
		require.NoError(t, listing.DeleteObjects(expired))
		for _, expected := range states[first:min(first+2, len(states))] {
			actual, err := f.restoreState(documentID, expected.TimeMs)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
	_, err := f.restoreState(documentID, states[0].TimeMs)
	require.ErrorIs(t, err, history.ErrTooEarly)
}

// A forged object has a valid checksum and key, and a name that matches its content, so only its fields are wrong.
func TestForgedObjectsEndNoReadAndNoRestoreWithAPanic(t *testing.T) {
	f, random := openBucketFixture(t), rand.New(rand.NewPCG(1, 0))
	drawNumber := func() uint64 { return []uint64{0, 1, 2, 3, 5, 8, 1 << 17, 1 << 40, 1<<64 - 1}[random.IntN(9)] }
	drawList := func() []uint64 { return []uint64{drawNumber(), drawNumber()}[:random.IntN(3)] }
	keys := f.listKeys("filled")
	for range 1500 {
		key := keys[random.IntN(len(keys))]
		stored, err := f.store.GetObjects([]string{key})
		require.NoError(t, err)
		content, err := object.Decode(key, stored[0])
		require.NoError(t, err)
		_, name := object.ParseKey(key)
		for _, entry := range content.Entries {
			command := disk.Decode[wire.DocumentCommand](entry.Data)
			switch random.IntN(12) {
			case 0:
				command.PartIndexes, command.PartBytes = drawList(), drawNumber()
			case 1:
				command.LargeEdit = &wire.LargeEdit{Seq: command.PreviousSeq + 1, PartIndexes: drawList(), SizeBytes: drawNumber()}
			case 2:
				command.Snapshot = &wire.Snapshot{Seq: drawNumber()}
			case 3:
				command.Edits, command.PreviousSeq = command.Edits[:random.IntN(len(command.Edits)+1)], min(command.PreviousSeq, drawNumber())
			case 4:
				entry.Index = drawNumber()
			}
			entry.Data = disk.Encode(command)
		}
		name, err = object.DescribeSegment(name, content.Entries)
		require.NoError(t, err)
		if fields := []*uint64{&name.FirstIndex, &name.LastIndex, &name.PreviousSeq, &name.LastSeq, &name.SnapshotSeq}; random.IntN(3) == 0 {
			*fields[random.IntN(len(fields))] = drawNumber()
		}
		forgedKey := object.FormatDocumentPrefix(f.clusterID, "filled") + object.FormatName(name)
		store := replacedStore{f.store, key, forgedKey, object.Encode(forgedKey, content)}

		listing, err := history.ListDocument(store, f.clusterID, "filled")
		require.NoError(t, err)
		_, _ = listing.ListExpired(history.Latest)
		for _, state := range append(f.states["filled"], fixtureState{TimeMs: -1}, fixtureState{TimeMs: history.Latest}) {
			_, _ = readArchivedDocument(t.Context(), listing, state.TimeMs)
			for _, read := range []*wire.HistoryRead{{AtSeq: &state.Seq}, {AtSeq: &state.Seq, After: 3}, {AtTimeMs: state.TimeMs}, {ListsVersions: true}} {
				head := &wire.HistoryHead{Seq: 5, AtSeq: read.AtSeq, HistoryId: listing.GetHistoryID()}
				require.NotNil(t, history.AnswerQuery(store, f.clusterID, "filled", &wire.HistoryQuery{Read: read, Head: head}))
			}
		}
	}
}

// replacedStore shows data at newKey in place of the object at oldKey.
type replacedStore struct {
	host.ObjectStore
	oldKey, newKey string
	data           []byte
}

func (s replacedStore) ScanKeys(prefix, afterKey string, visit func(string, host.StoredAtFunc) bool) error {
	return s.ObjectStore.ScanKeys(prefix, afterKey, func(key string, getStoredAt host.StoredAtFunc) bool {
		return visit(strings.Replace(key, s.oldKey, s.newKey, 1), getStoredAt)
	})
}

func (s replacedStore) GetObjects(keys []string) (objects [][]byte, err error) {
	for _, key := range keys {
		stored := [][]byte{s.data}
		if key != s.newKey {
			if stored, err = s.ObjectStore.GetObjects([]string{key}); err != nil {
				return nil, err
			}
		}
		objects = append(objects, stored[0])
	}
	return objects, nil
}
