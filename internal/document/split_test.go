package document_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

func newPlainAppend(clientID string, clientSeq uint64, data []byte) *wire.Append {
	return &wire.Append{ClientId: clientID, FirstClientSeq: clientSeq, Edits: [][]byte{data}}
}

func (f *fixture) readSnapshot() (data []byte) {
	for {
		page, fragment := f.Split.Content().ReadSnapshot(f.Split.SnapshotIndex(), len(data))
		if data = append(data, page.Snapshot.Data...); uint64(len(data)) >= fragment.GetTotalBytes() {
			return data
		}
	}
}

func TestEveryEditIsAppliedOnceThroughFailoversAndSnapshots(t *testing.T) {
	for seed := range uint64(30) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		createData := func(label string) []byte {
			return append([]byte(label), make([]byte, []int{0, 0, 0, 70_000, 300_000}[random.IntN(5)])...)
		}
		var (
			requests    []*wire.Append
			edits       [][]byte
			snapshot    []byte
			snapshotSeq uint64
		)
		lastClientSeqs := map[string]uint64{}
		for step := range 40 {
			clientID := fmt.Sprint("client", random.IntN(6))
			lastClientSeqs[clientID]++
			request := newPlainAppend(clientID, lastClientSeqs[clientID], createData(fmt.Sprint("edit", step)))
			requests, edits = append(requests, request), append(edits, request.Edits[0])
			switch random.IntN(6) {
			case 0, 1:
				f.Split.Append(request, func(*wire.Response) {})
				f.ReplaceOwner(random.IntN(4))
			case 2:
				f.Checkpoint()
			case 3:
				if seq := f.Split.Seq(); seq > snapshotSeq {
					snapshot, snapshotSeq = createData(fmt.Sprint("snapshot", step)), snapshotSeq+1+random.Uint64N(seq-snapshotSeq)
					require.Nil(t, f.WriteSnapshot(&wire.Snapshot{Seq: snapshotSeq, Data: snapshot}).Error)
				}
			}
			for _, index := range []int{step, random.IntN(step + 1)} {
				require.EqualValues(t, index+1, f.Append(requests[index]).Acks[0].FirstSeq, "seed %d", seed)
			}
		}
		require.Equal(t, edits[snapshotSeq:], f.listData(snapshotSeq), "seed %d", seed)
		require.Equal(t, snapshot, f.readSnapshot(), "seed %d", seed)
		require.EqualValues(t, len(snapshot)+len(bytes.Join(edits[snapshotSeq:], nil)), f.Split.ContentBytes(), "seed %d", seed)
	}
}

func TestRefusedAppendsChangeNothing(t *testing.T) {
	f := newFixture(t)
	first := &wire.Append{ClientId: "writer", FirstClientSeq: 1, Subject: "ann", Edits: make([][]byte, service.ClientWindowSize+1)}
	require.Nil(t, f.Append(first).Error)
	const nextClientSeq = service.ClientWindowSize + 2
	for expected, change := range map[wire.ErrorCode]func(*wire.Append){
		wire.ErrorCode_ERROR_CODE_INVALID_REQUEST:       func(request *wire.Append) { request.FirstClientSeq = 0 },
		wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED:       func(request *wire.Append) { request.FirstClientSeq = 1 },
		wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED:     func(request *wire.Append) { request.FirstClientSeq-- },
		wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP:        func(request *wire.Append) { request.FirstClientSeq++ },
		wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN:       func(request *wire.Append) { request.Subject = "bob" },
		wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH: func(request *wire.Append) { request.ExpectedSeq = new(uint64(1)) },
		wire.ErrorCode_ERROR_CODE_EDIT_TOO_LARGE:        func(request *wire.Append) { request.Edits[0] = make([]byte, service.MaxEditBytes+1) },
	} {
		request := newPlainAppend("writer", nextClientSeq, []byte("data"))
		request.Subject = "ann"
		change(request)
		require.Equal(t, expected, f.Append(request).Error.GetCode())
		require.Len(t, f.ListEntries(), 1)
	}
}

func TestAckNamesTheEpochThatOrderedTheEdit(t *testing.T) {
	f := newFixture(t)
	request := newPlainAppend("writer", 1, []byte("a"))
	firstEpoch := f.Append(request).Acks[0].Epoch
	f.ReplaceOwner(0)
	request.Edits = append(request.Edits, []byte("b"))
	acks := f.Append(request).Acks
	require.Equal(t, []uint64{firstEpoch, firstEpoch + 1}, []uint64{acks[0].Epoch, acks[1].Epoch})
}

func TestOnlyASnapshotOfWhatWasReadReplacesEdits(t *testing.T) {
	f := newFixture(t)
	f.flags = 0
	f.requireAppend(codeOK, []byte("a"), []byte("b"), []byte("c"))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_SNAPSHOT_BEYOND_END, f.WriteSnapshot(&wire.Snapshot{Seq: 4}).Error.GetCode())
	require.Nil(t, f.WriteSnapshot(&wire.Snapshot{Seq: 2, Data: []byte("ab")}).Error)
	require.Nil(t, f.WriteSnapshot(&wire.Snapshot{Seq: 1, Data: []byte("older")}).Error)
	outdated := &wire.Snapshot{Seq: 3, Data: []byte("outdated"), Source: &wire.CompactionSource{}}
	require.Equal(t, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, f.WriteSnapshot(outdated).Error.GetCode())
	require.Equal(t, "ab", string(f.readSnapshot()))
	require.Equal(t, [][]byte{[]byte("c")}, f.listData(2))
}

func TestRestoredDocumentServesAfterItsLastPartAndKnowsItsClients(t *testing.T) {
	source := newFixture(t)
	request := newPlainAppend("writer", 1, []byte("a"))
	source.Append(request)
	source.requireSnapshot([]byte("snapshot"))
	source.Append(newPlainAppend("writer", 2, []byte("b")))
	parts := []*wire.DocumentPart{
		{Clients: source.Read(&wire.Read{Backup: &wire.Backup{}}).Clients},
		{Snapshot: &wire.Snapshot{Seq: 1, Data: source.readSnapshot()}, Edits: source.ListEdits(1)},
	}
	f := newFixture(t)
	require.Nil(t, f.Submit(func(split *document.Split, reply func(*wire.Response)) {
		split.Restore(&wire.Restore{RestoreId: 1, PartCount: 2, Part: parts[0]}, reply)
	}).Error)
	require.True(t, f.Read(&wire.Read{}).Error.IsRetryable())
	require.True(t, f.Append(request).Error.IsRetryable())
	require.Nil(t, f.restoreParts(parts...))
	require.EqualValues(t, 1, f.Append(request).Acks[0].FirstSeq)
	require.EqualValues(t, 3, f.Append(newPlainAppend("writer", 3, nil)).Acks[0].FirstSeq)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, source.restoreParts(parts...).GetCode())
}

func TestOmittedContentIsRestoredFromTheCache(t *testing.T) {
	f := newFixture(t)
	f.flags = 0
	f.requireAppend(codeOK, []byte("small"), bytes.Repeat([]byte("large"), 100_000))
	omitContent, chunk := f.Split.Content().NewContentOmitter(0), &wire.Chunk{Relay: &wire.Relay{LastOmittedSeq: 2}}
	for _, entry := range f.ListEntries() {
		chunk.Pairs = append(chunk.Pairs, &wire.KeyValue{Value: disk.Encode(entry)})
		omitContent(chunk.Pairs[len(chunk.Pairs)-1])
	}
	require.Less(t, chunk.SizeVT(), 1000)
	restorer := document.ContentRestorer{LoadPage: func(_, _, seq, _ uint64, done func(*wire.Page, *wire.Error)) {
		done(&wire.Page{Edits: f.ListEdits(seq)}, nil)
	}}
	var restored *wire.Chunk
	restorer.RestoreChunk(chunk, func(result *wire.Chunk, err error) {
		require.NoError(t, err)
		restored = result
	})
	for index, entry := range f.ListEntries() {
		require.Equal(t, disk.Encode(entry), restored.Pairs[index].Value)
	}
}
