package document_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestReplacementNeedsItsBaseAndInsertionsDoNot(t *testing.T) {
	for name, flags := range map[string]uint32{"Yjs session": wire.FlagYjs, "plain session": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.flags = flags
			f.requireAppend(codeOK, encodeInsertion(1, 0, "a"))
			f.requireAppend(codeOK, encodeInsertion(1, 2, "c"))
			f.requireAppend(codeOK, yjstest.EncodeDeletion(7, 0, 1))
			f.requireAppend(codeMissingDependency, encodeReplacement(1, 3, "d"))
			require.EqualValues(t, 3, f.Split.Seq())
			f.requireAppend(codeOK, encodeInsertion(1, 1, "b"), encodeReplacement(1, 3, "d"))
		})
	}
}

func TestStateOfAClientMayRepeatPendingElements(t *testing.T) {
	f := newFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, "a"), encodeInsertion(1, 2, "c"))
	f.requireAppend(codeOK, encodeReplacement(1, 2, "c"))
	f.requireAppend(codeMissingDependency, encodeReplacement(1, 2, "cd"))
}

func TestOnlyAnEmptyDocumentTakesAStateWithPendingElements(t *testing.T) {
	const kindString, kindSkip, kindStringAfterOrigin = byte(0x04), byte(0x0A), byte(0x84)
	insertions := yjstest.Encode(1, 3, 1, 0, kindString, 1, "text", "ab", kindSkip, 1, kindStringAfterOrigin, 1, 2, "d", 0)
	state := yjstest.JoinReplacement(insertions, yjstest.EncodeDeletion(1, 0, 1))
	f := newFixture(t)
	f.requireAppend(codeMissingDependency, encodeReplacement(1, 3, "d"))
	f.requireAppend(codeOK, state)
	f = newFixture(t)
	f.requireAppend(codeOK, encodeInsertion(2, 0, "other"))
	f.requireAppend(codeMissingDependency, state)
}

func TestDocumentOfAnotherApplicationIsNotChecked(t *testing.T) {
	f := newFixture(t)
	f.flags = 0
	f.requireAppend(codeOK, encodeInsertion(1, 0, "a"), []byte("no Yjs update"))
	for range 2 {
		f.requireAppend(codeOK, encodeReplacement(1, 5, "f"), encodeReplacement(1, 9, strings.Repeat("j", 100_000)))
		f.ReplaceOwner(0)
	}
	f.requireAppend(codeOK, encodeReplacement(2, 5, "f"))
}

func TestNothingIsCheckedOrStoredBeforeFinalization(t *testing.T) {
	f := newUnfinalizedFixture(t)
	f.requireAppend(codeOK, listKeystrokes(1, 0, 2000)...)
	f.requireAppend(codeOK, encodeReplacement(2, 1, "b"))
	f.requireSnapshot(encodeInsertion(1, 0, strings.Repeat("x", 2000)))
	require.True(t, f.Append(service.NewParkingAppend("ann", encodeInsertion(3, 1, "b"), nil)).Error.IsRetryable())
	for _, command := range f.listCommands() {
		require.Nil(t, command.YjsCheckpoint)
		require.Nil(t, command.ParkingChange)
	}
}

func TestDocumentWithoutACheckpointGetsAnExactIndex(t *testing.T) {
	const snapshotLength, pasteLength, keystrokeCount = 3 << 20, 5 << 20, 5000
	const end = snapshotLength + pasteLength + keystrokeCount
	f := newUnfinalizedFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, "x"))
	f.requireSnapshot(encodeInsertion(1, 0, strings.Repeat("x", snapshotLength)))
	f.requireAppend(codeOK, listKeystrokes(1, snapshotLength+pasteLength, keystrokeCount)...)
	f.requireAppend(codeOK, encodeInsertion(1, snapshotLength, strings.Repeat("y", pasteLength)))
	f.Env.ClusterVersion.Finalize()
	f.requireAppend(codeMissingDependency, encodeReplacement(1, end+1, "z"))
	f.requireAppend(codeOK, encodeReplacement(1, end, "z"))

	f.ReplaceOwner(0)
	f.ScannedBytes = 0
	f.requireAppend(codeMissingDependency, encodeReplacement(1, end+2, "z"))
	f.requireAppend(codeOK, encodeReplacement(1, end+1, "z"))
	require.Less(t, f.ScannedBytes, snapshotLength, "the next owner has not used the checkpoint")
}

func TestIndexFollowsASnapshotThatReplacesWhatItIsReading(t *testing.T) {
	const length = 3 << 20
	f := newUnfinalizedFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, strings.Repeat("x", length)))
	f.Env.ClusterVersion.Finalize()
	var first *wire.Response
	request := f.newAppend(encodeReplacement(1, length, "z"))
	f.Split.Append(request, func(response *wire.Response) { first = response })
	f.requireSnapshot(yjstest.Encode(1, 1, 1, 0, byte(0x01), 1, "text", length, 0))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_REDIRECT, first.Error.GetCode())
	require.Nil(t, f.Append(request).Error)
}

func TestIndexReservesTheLargeContentThatItCopies(t *testing.T) {
	const length = 3 << 20
	f := newUnfinalizedFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, strings.Repeat("x", length)))
	f.Env.ClusterVersion.Finalize()
	allocate, allocationCount := f.Env.Allocate, 0
	f.Env.Allocate = func(capacityBytes int, done func([]byte)) {
		allocationCount++
		require.Equal(t, capacityBytes, f.Env.Admission.GetReservedBytes(admission.Edit))
		allocate(capacityBytes, done)
	}
	f.requireAppend(codeOK, encodeReplacement(1, length, "z"))
	require.Equal(t, 1, allocationCount)
	require.Zero(t, f.Env.Admission.GetReservedBytes(admission.Edit))
}

func TestIndexDoesNotWaitForTheMemoryOfTheEditsThatWaitForIt(t *testing.T) {
	const length, capacityBytes = 3 << 20, 2 << 20
	f := newUnfinalizedFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, strings.Repeat("x", length)))
	f.Env.ClusterVersion.Finalize()
	f.Env.Admission.SetMemory(capacityBytes, 0)
	const waitingBytes = capacityBytes / 4
	f.Env.Admission.Reserve(admission.Edit, waitingBytes)
	f.Env.Clock.AfterFunc(time.Second, func() { f.Env.Admission.Release(admission.Edit, waitingBytes) })
	allocate, allocatedAt := f.Env.Allocate, time.Hour
	f.Env.Allocate = func(capacityBytes int, done func([]byte)) {
		allocatedAt = f.Env.Clock.Now()
		allocate(capacityBytes, done)
	}
	startedAt := f.Env.Clock.Now()
	f.requireAppend(codeOK, encodeReplacement(1, length, "z"))
	require.Less(t, allocatedAt-startedAt, time.Second, "the index has waited for the release of the edits' memory")
}

func TestElementsThatOnlyASnapshotHasAreABase(t *testing.T) {
	f := newFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, "a"), encodeReplacement(1, 1, "b"))
	f.requireSnapshot(encodeInsertion(1, 0, "abc"))
	f.requireAppend(codeOK, encodeReplacement(1, 3, "d"))
}

func TestEditsThatAFailoverLosesAreNoBase(t *testing.T) {
	f := newFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, "a"), encodeReplacement(1, 1, "b"))
	f.Split.Append(f.newAppend(listKeystrokes(1, 2, 2000)...), func(*wire.Response) {})
	f.ReplaceOwner(0)
	f.requireAppend(codeMissingDependency, encodeReplacement(1, 2002, "z"))
}

func TestRefusedLargeReplacementWritesNoParts(t *testing.T) {
	paste := strings.Repeat("x", service.MaxEditBytes+1)
	f := newFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, "a"))
	f.requireAppend(codeMissingDependency, encodeReplacement(1, 2, paste))
	require.Len(t, f.ListEntries(), 1)
	f.requireAppend(codeOK, encodeReplacement(1, 1, paste))
	f.requireAppend(codeOK, encodeReplacement(1, 1+len(paste), "z"))
}

func TestLargeReplacementIsRedirectedIfItsOwnerStopsDuringTheCheck(t *testing.T) {
	f := newFixture(t)
	var response *wire.Response
	f.Split.Append(f.newAppend(encodeReplacement(1, 0, strings.Repeat("x", 4*service.MaxEditBytes))), func(answer *wire.Response) { response = answer })
	f.ReplaceOwner(0)
	f.RunUntilIdle()
	require.Equal(t, wire.ErrorCode_ERROR_CODE_REDIRECT, response.Error.GetCode())
	require.Empty(t, f.ListEntries())
}

func TestPendingInsertionsAreBounded(t *testing.T) {
	const maxRunCount = 1 << 16
	var updates [][]byte
	for index := range maxRunCount {
		updates = append(updates, encodeInsertion(1, 2+2*index, "x"))
	}
	f := newFixture(t)
	for batch := range slices.Chunk(updates, 4096) {
		f.requireAppend(codeOK, batch...)
	}
	f.requireAppend(codeMissingDependency, encodeInsertion(2, 1, "b"))
	f.requireAppend(codeOK, encodeInsertion(1, 0, "xx"), encodeInsertion(2, 1, "b"))
}

func TestOneEditCannotExceedTheLimitOfPendingInsertions(t *testing.T) {
	const maxRunCount = 1 << 16
	f := newFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, "a"))
	f.requireAppend(codeMissingDependency, yjstest.EncodeClients(100, maxRunCount+1, 1, 5))
	f.requireAppend(codeOK, yjstest.EncodeClients(100, maxRunCount/2, 1, 5))
	f.requireAppend(codeMissingDependency, yjstest.EncodeClients(100_000, maxRunCount/2+1, 1, 5))
	f.requireAppend(codeOK, yjstest.EncodeClients(100_000, maxRunCount+1, 1, 0))
}

// encodeChain returns insertions by the chainLength clients after firstClient, each of which follows that of the client before it.
func encodeChain(firstClient, chainLength int) []byte {
	chain := yjstest.Encode(chainLength)
	for client := firstClient; client < firstClient+chainLength; client++ {
		chain = append(chain, yjstest.Encode(1, client+1, 0, byte(0x84), client, 0, "x")...)
	}
	return append(chain, 0)
}

func TestAppendSearchesPendingInsertionsOnceInATurn(t *testing.T) {
	const firstClient, editCount = 100, 4
	const chainLength = 1<<16 - editCount
	f := newFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, "a"), encodeChain(firstClient, chainLength))
	var edits [][]byte
	for index := range editCount {
		// With the applicable insertions, only a search shows that the edit stays within the limit of pending runs.
		pending := encodeInsertionAfter(10+index, 0, "y", firstClient+chainLength, 0)
		edits = append(edits, yjs.MergeValidUpdates([][]byte{pending, yjstest.EncodeClients(20, editCount, 1, 0)}))
	}
	request := f.newAppend(edits...)
	f.Split.Append(request, func(*wire.Response) {})
	f.RunUntilIdle()
	require.Equal(t, edits[:1], f.listData(2))
	require.Nil(t, f.Append(request).Error)
	require.Equal(t, edits, f.listData(2))
}

func TestRefusedEditCostsItsSearchOfPendingInsertions(t *testing.T) {
	const firstClient, chainLength = 100, 10_000
	f := newFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, "a"), encodeChain(firstClient, chainLength))
	f.Split.TakeSearchCost()
	f.requireAppend(codeMissingDependency, encodeReplacement(firstClient+chainLength, 1, "y"))
	require.Greater(t, f.Split.TakeSearchCost(), time.Millisecond)
	f.requireAppend(codeOK, encodeInsertion(1, 1, "b"))
	require.Zero(t, f.Split.TakeSearchCost())
}

func TestDocumentThatWasStoredBeyondTheLimitOfPendingInsertionsIsServed(t *testing.T) {
	const clientCount, keystrokeCount = 100_000, 2000
	f := newUnfinalizedFixture(t)
	stored := append([][]byte{yjstest.EncodeClients(100, clientCount, 1, keystrokeCount)}, listKeystrokes(1, 0, keystrokeCount)...)
	f.requireAppend(codeOK, stored...)
	f.Env.ClusterVersion.Finalize()
	f.requireAppend(codeMissingDependency, encodeReplacement(100, 1, "y"))
	f.ReplaceOwner(0)
	f.requireAppend(codeOK, encodeReplacement(1, keystrokeCount, "y"), encodeReplacement(100, 1, "y"))
	require.Equal(t, stored, f.listData(0)[:len(stored)])
}

func TestEditWithManyYjsClientsIsIndexedInSeveralTurns(t *testing.T) {
	const clientCount = 100_000
	f := newFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, "a"), encodeReplacement(1, 1, "b"))
	f.requireAppend(codeOK, yjstest.EncodeClients(100, clientCount, 1, 0))
	commands := f.listCommands()
	var symptom error
	if checkpoint := commands[len(commands)-1].YjsCheckpoint; len(checkpoint.GetFrontier()) > clientCount {
		symptom = errors.New("the turn that accepted the edit has added all its clients to the index, and encoded them")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestReplacementThatAnEarlierReleaseStoredWithoutItsBaseIsNotServedInPart(t *testing.T) {
	f := newUnfinalizedFixture(t)
	f.requireAppend(codeOK, encodeInsertion(1, 0, "a"), encodeReplacement(1, 2, "c"))
	f.Env.ClusterVersion.Finalize()
	var (
		reader  yjs.Document
		symptom error
	)
	for _, data := range f.listData(0) {
		update := yjs.ParseValidUpdate(data)
		if !reader.HasDependencies(update) {
			symptom = errors.New("a reader applies the deletion, and keeps the insertion pending")
		}
		reader.Apply(update)
	}
	knownbug.ExpectFailure(t, symptom)
}

// BenchmarkAppend measures an owner's work for one edit, from the request to its application. Before finalization that
// has no check of the base.
func BenchmarkAppend(b *testing.B) {
	workloads := []struct {
		name   string
		flags  uint32
		encode func(clock int) []byte
	}{
		{"opaque", 0, func(int) []byte { return []byte("an edit of another application") }},
		{"keystroke", wire.FlagYjs, func(clock int) []byte { return encodeInsertion(1, clock, "x") }},
		{"replacement", wire.FlagYjs, func(clock int) []byte { return encodeReplacement(1, clock, "x") }},
	}
	for _, workload := range workloads {
		for index, create := range []func(testing.TB) *fixture{newUnfinalizedFixture, newFixture} {
			b.Run(workload.name+[]string{"/unchecked", "/checked"}[index], func(b *testing.B) {
				f, edits := create(b), make([][]byte, b.N)
				for clock := range edits {
					edits[clock] = workload.encode(clock)
				}
				b.ReportAllocs()
				b.ResetTimer()
				for clock := range edits {
					request := &wire.Append{ClientId: "writer", FirstClientSeq: uint64(clock + 1), Edits: edits[clock:][:1], Flags: workload.flags}
					if failure := f.Append(request).Error; failure != nil {
						b.Fatal(failure)
					}
				}
			})
		}
	}
}

// BenchmarkIndexWithoutCheckpoint measures the first replacement in a document whose snapshot has a million structs.
func BenchmarkIndexWithoutCheckpoint(b *testing.B) {
	const structCount, textBytes = 1 << 20, 20
	snapshot := yjstest.Encode(1, structCount, 1, 0)
	for range structCount {
		snapshot = append(snapshot, yjstest.Encode(byte(0x04), 1, "text", strings.Repeat("x", textBytes))...)
	}
	snapshot = append(snapshot, 0)
	b.SetBytes(int64(len(snapshot)))
	for b.Loop() {
		b.StopTimer()
		f := newFixture(b)
		f.requireAppend(codeOK, encodeInsertion(1, 0, "x"))
		f.requireSnapshot(snapshot)
		startedAt := f.Env.Clock.Now()
		b.StartTimer()
		f.requireAppend(codeOK, encodeReplacement(1, structCount*textBytes, "y"))
		b.ReportMetric(float64((f.Env.Clock.Now() - startedAt).Milliseconds()), "turns")
	}
}
