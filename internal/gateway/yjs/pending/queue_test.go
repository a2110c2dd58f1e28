package pending_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/gateway/yjs/pending/pendingtest"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

const documentID = "notes"

var (
	encodeInsertion = yjstest.EncodeInsertion
	storedEdit      = encodeInsertion(1, 0, "old")
	offlineEdit     = encodeInsertion(1, 3, "a")
	// deletion follows offlineEdit in its author's Y.Doc, which its encoding does not show.
	deletion = yjstest.EncodeDeletion(1, 0, 3)
)

// fixture is a queue whose clock advances only in runFor.
type fixture struct {
	t        *testing.T
	now      time.Time
	service  *servicetest.Service
	store    *pendingtest.Store
	loop     *capacitytest.Loop
	queue    *pending.Queue
	releaser *pending.Releaser
	canPark  bool
	// requests has those that the queue has sent. answer returns nil for one that the service must execute.
	requests []*wire.Request
	answer   func(*wire.Request) *wire.Response
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, now: time.UnixMilli(1e12), service: servicetest.New(t), loop: capacitytest.NewLoop(), answer: func(*wire.Request) *wire.Response { return nil }}
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetAppend().GetSubject() != "other" {
			f.requests = append(f.requests, request)
			if response := f.answer(request); response != nil {
				done(response)
				return
			}
		}
		done(execute())
	})
	f.openQueue(pendingtest.NewStore())
	f.appendEdit(storedEdit)
	return f
}

func (f *fixture) openQueue(store *pendingtest.Store) {
	queue, err := pending.Open(f.t.Context(), pending.Config{
		Store: store, Gate: f.loop.Gate, Now: func() time.Time { return f.now }, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f.t, err)
	f.store, f.queue = store, queue
	f.releaser = pending.NewReleaser(queue, pending.Fabric{
		Service: f.service, CanPark: func() bool { return f.canPark }, OnAppend: func(string) {},
		AppendToFull: func(context.Context, *pending.Entry, uint64, []byte) *protocol.Error {
			return protocol.NewError(protocol.CodeDocumentTooLarge, "the document is full")
		},
	})
}

func (f *fixture) appendEdit(data []byte) {
	request := &wire.Append{ClientId: fmt.Sprint(f.service.ReadAll(documentID).GetSeq()), FirstClientSeq: 1, Subject: "other", Edits: [][]byte{data}}
	f.service.Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: request}}, func(*wire.Response) {})
	f.service.Run(func() {})
}

func (f *fixture) addHeld(claimedClock uint64, updates ...[]byte) {
	require.NoError(f.t, f.queue.Import(f.t.Context(), &pending.Entry{
		DocumentID: documentID, Subject: "alice", Backlog: pending.Backlog{Claimed: yjs.StateVector{1: claimedClock}, Held: updates},
	}))
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(time.Second) {
		f.releaser.RunDue(f.t.Context())
	}
}

func (f *fixture) listEdits() (edits [][]byte) {
	for _, edit := range f.service.ReadAll(documentID).Edits {
		edits = append(edits, edit.Data)
	}
	return edits
}

func (f *fixture) countRequests(isCounted func(*wire.Request) bool) (count int) {
	for _, request := range f.requests {
		if isCounted(request) {
			count++
		}
	}
	return count
}

func isContentRead(request *wire.Request) bool {
	return request.GetRead() != nil && request.GetRead().Limit == nil
}

func listEntries(t *testing.T, queue *pending.Queue) (entries []*pending.Entry) {
	require.NoError(t, queue.TakeSnapshot(pending.ScopeAll).VisitEntries(t.Context(), func(entry *pending.Entry) error {
		entries = append(entries, entry)
		return nil
	}))
	return entries
}

func TestUpdateWaitsDaysForItsDependencyAtOneSmallReadAMinute(t *testing.T) {
	const waitMinutes = 3 * 24 * 60
	f := startFixture(t)
	f.addHeld(4, deletion)
	f.runFor(waitMinutes * time.Minute)
	require.Equal(t, [][]byte{storedEdit}, f.listEdits())
	require.Equal(t, 1, f.countRequests(isContentRead))
	require.Less(t, len(f.requests), waitMinutes+100)

	f.appendEdit(offlineEdit)
	f.runFor(time.Minute + time.Second)
	require.Equal(t, [][]byte{storedEdit, offlineEdit, deletion}, f.listEdits())
	require.Equal(t, "alice", f.service.ReadAll(documentID).Edits[2].Subject)
	require.Empty(t, f.store.ReadContent())
}

func TestLargeChangingDocumentIsRarelyRead(t *testing.T) {
	f := startFixture(t)
	f.appendEdit(encodeInsertion(2, 0, strings.Repeat("x", 3<<20)))
	f.addHeld(4, deletion)
	for clock := range 120 {
		f.appendEdit(encodeInsertion(3, clock, "y"))
		f.runFor(time.Second)
	}
	require.Less(t, f.countRequests(func(request *wire.Request) bool { return request.GetLocate() != nil }), 12)
}

func TestUpdateIsStoredSoonAfterALongOutage(t *testing.T) {
	f := startFixture(t)
	f.answer = func(*wire.Request) *wire.Response {
		return wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected")
	}
	f.addHeld(3, offlineEdit)
	f.runFor(2 * time.Hour)
	require.False(t, f.queue.IsBlocked())
	f.answer = func(*wire.Request) *wire.Response { return nil }
	f.runFor(6 * time.Second)
	require.Equal(t, [][]byte{storedEdit, offlineEdit}, f.listEdits())
}

func TestEntriesThatDependOnLaterOnesAreStoredInOneAttemptAndNotParked(t *testing.T) {
	f := startFixture(t)
	f.canPark = true
	for clock := 7; clock >= 3; clock-- {
		f.addHeld(uint64(clock), encodeInsertion(1, clock, "x"))
	}
	f.runFor(time.Second)
	require.Len(t, f.listEdits(), 6)
	require.Zero(t, f.queue.CountEntries())
	require.Zero(t, f.countRequests(func(request *wire.Request) bool { return request.GetAppend().GetParking() != nil }))
}

func TestHeldUpdateIsParkedAfterFinalizationUnlessTheDocumentIsFull(t *testing.T) {
	f := startFixture(t)
	var parked []*wire.Append
	var parkedHistoryID uint64
	response := wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the document is full")
	f.answer = func(request *wire.Request) *wire.Response {
		if request.GetAppend().GetParking() == nil {
			return nil
		}
		parked, parkedHistoryID = append(parked, request.GetAppend()), request.HistoryId
		return response
	}
	f.addHeld(4, deletion)
	f.runFor(time.Hour)
	require.Empty(t, parked)

	f.canPark = true
	f.runFor(time.Hour)
	require.Len(t, parked, 1)
	require.Equal(t, 1, f.queue.CountEntries())

	response = &wire.Response{IsParked: true}
	f.appendEdit(encodeInsertion(2, 0, "independent"))
	f.runFor(time.Hour)
	require.Zero(t, f.queue.CountEntries())
	require.Len(t, parked, 2)
	require.Equal(t, f.service.ReadAll(documentID).HistoryId, parkedHistoryID)
	require.Equal(t, "alice", parked[1].Subject)
	require.Equal(t, [][]byte{deletion}, parked[1].Edits)
	require.Equal(t, yjs.StateVector{1: 4}.Encode(), parked[1].Parking.RequiredStateVector)
}

func TestUpdatesOfTwoTabsThatDependOnEachOtherAreNotParkedAsOne(t *testing.T) {
	f := startFixture(t)
	f.canPark = true
	encodeAfter := func(client, other int) []byte { return yjstest.Encode(1, 1, client, 1, byte(0x84), other, 0, "y", 0) }
	f.addHeld(4, encodeInsertion(2, 0, "x"), encodeAfter(2, 3))
	f.addHeld(4, encodeInsertion(3, 0, "x"), encodeAfter(3, 2))
	f.runFor(time.Second)
	require.Zero(t, f.countRequests(func(request *wire.Request) bool { return request.GetAppend() != nil }))
	f.appendEdit(offlineEdit)
	f.runFor(time.Second)
	require.Zero(t, f.queue.CountEntries())
	require.Zero(t, f.countRequests(func(request *wire.Request) bool { return request.GetAppend().GetParking() != nil }))
}

func TestSyncStep2WithPendingStructsIsAppendedAndNotParked(t *testing.T) {
	f := startFixture(t)
	f.canPark = true
	foreign := encodeInsertion(2, 5, "after a gap")
	require.NoError(t, f.queue.Import(t.Context(), &pending.Entry{
		DocumentID: documentID, Accepted: [][]byte{yjs.MergeValidUpdates([][]byte{foreign, deletion})}, Backlog: pending.Backlog{IsOrdered: true},
	}))
	f.runFor(time.Second)
	require.Equal(t, [][]byte{storedEdit, foreign, deletion}, f.listEdits())
	require.Zero(t, f.countRequests(func(request *wire.Request) bool { return request.GetAppend().GetParking() != nil }))
}

func TestUpdatesBeforeOneThatNeverFitsAreStored(t *testing.T) {
	f := startFixture(t)
	f.answer = func(request *wire.Request) *wire.Response {
		if request.GetAppend().SizeVT() > 1000 {
			return wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the document is full")
		}
		return nil
	}
	require.NoError(t, f.queue.Import(t.Context(), &pending.Entry{
		DocumentID: documentID, Accepted: [][]byte{offlineEdit, encodeInsertion(1, 4, strings.Repeat("x", 1000)), deletion},
	}))
	f.runFor(time.Hour)
	require.Equal(t, [][]byte{storedEdit, offlineEdit}, f.listEdits())
	require.Equal(t, 1, f.queue.CountEntries())
}

func makeFullEntry(pasteBytes int) *pending.Entry {
	return &pending.Entry{
		DocumentID: documentID, Subject: "alice", IsBot: true, KeepsDeleted: true, HistoryID: 7, ClosedAt: time.UnixMilli(1e12),
		Accepted: [][]byte{offlineEdit, encodeInsertion(1, 4, strings.Repeat("x", pasteBytes))},
		Backlog:  pending.Backlog{Claimed: yjs.StateVector{1: 2}, IsOrdered: true, Held: [][]byte{deletion, storedEdit}},
	}
}

func TestCrashAtAnyWriteLeavesAnEntryWholeOrAbsent(t *testing.T) {
	f, entry := startFixture(t), makeFullEntry(5<<19)
	for operationCount, isWritten := 0, false; !isWritten; operationCount++ {
		for _, unsyncedCount := range []int{0, 1, math.MaxInt} {
			f.openQueue(pendingtest.NewStore())
			f.store.FailAfter(operationCount)
			isWritten = f.queue.Import(t.Context(), entry) == nil
			f.openQueue(f.store.Crash(unsyncedCount))
			if isWritten || f.queue.CountEntries() > 0 {
				require.Equal(t, []*pending.Entry{entry}, listEntries(t, f.queue))
			} else {
				require.Empty(t, f.store.ReadContent())
			}
		}
	}
}

func TestEntryThatHasLostAValueIsErased(t *testing.T) {
	f := startFixture(t)
	f.addHeld(3, offlineEdit)
	start, end := disk.TablePendingUpdates.Bounds()
	header, _, err := f.store.GetFirst(t.Context(), start, end)
	require.NoError(t, err)
	require.NoError(t, f.store.EraseRange(t.Context(), append(header, 0), end))
	f.runFor(time.Second)
	require.Empty(t, f.store.ReadContent())
	require.Equal(t, [][]byte{storedEdit}, f.listEdits())
}

func TestEntryWithoutDiskSpaceIsWrittenOnceThereIsSome(t *testing.T) {
	f := startFixture(t)
	f.store.SetSpace(0)
	require.NotNil(t, f.queue.AdmitWriter())
	require.Error(t, f.queue.Import(t.Context(), &pending.Entry{DocumentID: documentID, Backlog: pending.Backlog{Held: [][]byte{encodeInsertion(1, 4, "x")}}}))
	f.runFor(time.Hour)
	require.Empty(t, f.store.ReadContent())
	f.store.SetSpace(math.MaxInt)
	require.Nil(t, f.queue.AdmitWriter())
	f.runFor(time.Minute + time.Second)
	f.openQueue(f.store.Crash(0))
	require.Equal(t, 1, f.queue.CountEntries())
}

func TestStoreErrorAtAnyStepOfAnAttemptLosesNoEntry(t *testing.T) {
	f := startFixture(t)
	f.addHeld(3, offlineEdit)
	for operationCount := 0; f.queue.CountEntries() > 0; operationCount++ {
		f.store.FailAfter(operationCount)
		f.runFor(time.Minute)
	}
	require.Equal(t, [][]byte{storedEdit, offlineEdit}, f.listEdits())
	require.Empty(t, f.store.ReadContent())
}

func TestEntriesAndDocumentsBeyondTheBudgetAreReadOneAtATime(t *testing.T) {
	const documentCount, textBytes = 16, 256 << 10
	f, text := startFixture(t), strings.Repeat("x", textBytes)
	f.loop.SetMemory(4*textBytes, 0)
	f.openQueue(f.store)
	addEntries := func(client int) {
		for index := range documentCount {
			require.NoError(t, f.queue.Import(t.Context(), &pending.Entry{DocumentID: fmt.Sprint(index), Accepted: [][]byte{encodeInsertion(client, 0, text)}}))
		}
	}
	addEntries(1)
	f.runFor(time.Second)
	addEntries(2)
	f.openQueue(f.store.Crash(0))
	require.Zero(t, f.loop.GetReservedBytes(admission.Read), "a start reads no updates")

	var peakBytes int
	f.answer = func(*wire.Request) *wire.Response {
		time.Sleep(time.Millisecond) // The other attempts get time to start their reads.
		peakBytes = max(peakBytes, f.loop.GetReservedBytes(admission.Background))
		return nil
	}
	f.runFor(time.Second)
	require.Zero(t, f.queue.CountEntries(), "one round of attempts stores every entry")
	require.Greater(t, peakBytes, textBytes)
	require.Less(t, peakBytes, 3*textBytes, "one entry and one document")
}

func readFile(data []byte) (entries []*pending.Entry, err error) {
	err = pending.ReadFile(bytes.NewReader(data), int64(len(data)), func(entry *pending.Entry) { entries = append(entries, entry) })
	return entries, err
}

func TestFileYieldsItsEntriesUnchangedOrNone(t *testing.T) {
	f, expected := startFixture(t), []*pending.Entry{makeFullEntry(1), makeFullEntry(2)}
	for _, entry := range expected {
		require.NoError(t, f.queue.Import(t.Context(), entry))
	}
	var file bytes.Buffer
	require.NoError(t, f.queue.TakeSnapshot(pending.ScopeAll).WriteFile(t.Context(), &file))
	entries, err := readFile(file.Bytes())
	require.NoError(t, err)
	require.Equal(t, expected, entries)
	for index := range file.Len() {
		variants := [][]byte{file.Bytes()[:index]}
		for bit := range 8 {
			damaged := bytes.Clone(file.Bytes())
			damaged[index] ^= 1 << bit
			variants = append(variants, damaged)
		}
		for _, data := range variants {
			entries, err = readFile(data)
			require.Empty(t, entries)
			if len(data) != 4 { // Four zeros are a file without entries.
				require.ErrorIs(t, err, pending.ErrDamagedFile)
			}
		}
	}
}

// In each of two documents, client 1 has inserted "new" after storedEdit and has then deleted that.
func TestFileOfRelease030IsStored(t *testing.T) {
	f := startFixture(t)
	data, err := os.ReadFile("testdata/YJS_UPDATES-0.3.0")
	require.NoError(t, err)
	entries, err := readFile(data)
	require.NoError(t, err)
	require.Len(t, entries, 2)
	accepted, held, updates := entries[0], entries[1], [][]byte{encodeInsertion(1, 3, "new"), deletion}
	require.NotZero(t, accepted.HistoryID)
	require.Equal(t, &pending.Entry{
		DocumentID: "accepted", HistoryID: accepted.HistoryID, ClosedAt: accepted.ClosedAt, Accepted: updates, Backlog: pending.Backlog{IsOrdered: true},
	}, accepted)
	require.Equal(t, &pending.Entry{
		DocumentID: "held", ClosedAt: held.ClosedAt, Backlog: pending.Backlog{Claimed: yjs.StateVector{1: 3}, Held: updates},
	}, held)
	held.DocumentID = documentID
	require.NoError(t, f.queue.Import(t.Context(), held))
	f.runFor(time.Second)
	require.Equal(t, [][]byte{storedEdit, yjs.MergeValidUpdates(updates)}, f.listEdits())
}
