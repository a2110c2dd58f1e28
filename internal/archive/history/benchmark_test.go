package history_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/seaweedfs"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage/objectstore"
)

// The document is edited once a second for 8 hours on each of 250 days, and compacted every 2,100 edits. Nothing has expired.
const (
	segmentCount, editsPerSegment, segmentsPerSnapshot = 250 * 8 * 12, 300, 7
	snapshotBytes                                      = 100 << 10
	clusterID, historyID, documentID                   = 1, 1, "notes"
)

func writeSegment(store host.ObjectStore, number uint64) error {
	name := &wire.ObjectName{HistoryId: historyID, FirstIndex: object.FirstLogIndex + number*editsPerSegment}
	name.LastIndex = name.FirstIndex + editsPerSegment - 1
	content := &wire.ArchiveObject{}
	for offset := range uint64(editsPerSegment) {
		seq := number*editsPerSegment + offset + 1
		edit := &wire.Edit{Seq: seq, ClientId: "client", ClientSeq: seq, Subject: "user", Data: fmt.Appendf(nil, "%30d", seq), TimeMs: int64(seq) * time.Second.Milliseconds()}
		command := &wire.DocumentCommand{PreviousSeq: seq - 1, Edits: []*wire.Edit{edit}}
		if offset == 1 && number%segmentsPerSnapshot == 0 {
			command.Snapshot = &wire.Snapshot{Seq: seq - 1, Data: make([]byte, snapshotBytes)}
		}
		content.Entries = append(content.Entries, &wire.Entry{Index: name.FirstIndex + offset, Data: disk.Encode(command)})
	}
	name, err := object.DescribeSegment(name, content.Entries)
	if err != nil {
		return err
	}
	key := object.FormatDocumentPrefix(clusterID, documentID) + object.FormatName(name)
	return store.PutObject(key, object.Encode(key, content))
}

func BenchmarkYearOfEdits(b *testing.B) {
	for storeName, url := range map[string]string{"directory": objectstore.FormatDirectoryURL(b.TempDir()), "bucket": seaweedfs.Start(b)} {
		store, err := objectstore.Open(b.Context(), url)
		require.NoError(b, err)
		var writers errgroup.Group
		writers.SetLimit(32)
		for number := range uint64(segmentCount) {
			writers.Go(func() error { return writeSegment(store, number) })
		}
		require.NoError(b, writers.Wait())
		const lastSeq = segmentCount * editsPerSegment
		for readName, read := range map[string]*wire.HistoryRead{
			"at_seq": {AtSeq: new(uint64(lastSeq / 2))}, "at_time": {AtTimeMs: lastSeq / 3 * 1000}, "versions": {ListsVersions: true},
		} {
			b.Run(storeName+"/"+readName, func(b *testing.B) {
				query := &wire.HistoryQuery{Read: read, Head: &wire.HistoryHead{Seq: lastSeq, HistoryId: historyID, AtSeq: read.AtSeq}}
				for b.Loop() {
					require.Nil(b, history.AnswerQuery(store, clusterID, documentID, query).Error)
				}
			})
		}
	}
}
