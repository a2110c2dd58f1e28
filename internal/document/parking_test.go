package document_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestParkedUpdateBecomesOneEditOfItsAuthor(t *testing.T) {
	f := newFixture(t)
	update := encodeReplacement(1, 1, "b")
	f.requireParked("ann", update)
	f.requireParked("ann", update)
	require.Zero(t, f.Split.Seq())
	require.Len(t, f.ListParked(), 1)

	supply := f.newAppend(encodeInsertion(1, 0, "a"), encodeReplacement(1, 2, "c"))
	supply.Subject, supply.Flags = "bob", 0
	require.Nil(t, f.Append(supply).Error)
	edits := f.ListEdits(0)
	require.Equal(t, [][]byte{supply.Edits[0], update, supply.Edits[1]}, f.listData(0))
	require.Equal(t, []string{"bob", "ann", "bob"}, []string{edits[0].Subject, edits[1].Subject, edits[2].Subject})
	require.Empty(t, f.ListParked())

	f.ReplaceOwner(0)
	repeated := f.Append(service.NewParkingAppend("ann", update, nil))
	require.EqualValues(t, 2, repeated.Acks[0].FirstSeq)
	require.EqualValues(t, 3, f.Split.Seq())
}

func TestUpdateWithItsDependenciesIsAppendedInsteadOfParked(t *testing.T) {
	f := newFixture(t)
	response := f.Append(service.NewParkingAppend("ann", encodeInsertion(1, 0, "a"), yjs.StateVector{1: 1}.Encode()))
	require.False(t, response.IsParked)
	require.EqualValues(t, 1, response.Acks[0].FirstSeq)
}

func TestParkedUpdateWaitsForWhatItDeletesAndForItsStateVector(t *testing.T) {
	f := newFixture(t)
	deletion := yjstest.EncodeDeletion(1, 0, 1)
	require.True(t, f.Append(service.NewParkingAppend("ann", deletion, yjs.StateVector{2: 2}.Encode())).IsParked)
	f.requireAppend(codeOK, encodeInsertion(2, 0, "a"), encodeInsertion(1, 0, "b"))
	require.Len(t, f.ListParked(), 1)
	f.requireAppend(codeOK, encodeInsertion(2, 1, "c"))
	require.Equal(t, [][]byte{deletion}, f.listData(3))
}

func TestParkedUpdatesThatCompleteEachOtherAreReleased(t *testing.T) {
	const kindString, kindStringAfterOrigin = byte(0x04), byte(0x84)
	f := newFixture(t)
	f.requireParked("ann", yjstest.Encode(1, 2, 1, 0, kindString, 1, "text", "a", kindStringAfterOrigin, 2, 0, "c", 0))
	f.requireParked("bob", encodeInsertionAfter(2, 0, "b", 1, 0))
	require.EqualValues(t, 2, f.Split.Seq())
	require.Empty(t, f.ListParked())
}

func TestNextOwnerMakesUpForALostRelease(t *testing.T) {
	f := newFixture(t)
	update := encodeInsertion(1, 1, strings.Repeat("b", 300_000))
	f.requireParked("ann", update)
	f.ReplaceOwner(0) // This owner's proposals are not paced.
	f.Split.Append(f.newAppend(encodeInsertion(1, 0, "a")), func(*wire.Response) {})
	f.ReplaceOwner(1)
	require.EqualValues(t, 1, f.Split.Seq())
	f.Read(&wire.Read{})
	require.Equal(t, [][]byte{update}, f.listData(1))
	require.Empty(t, f.ListParked())
}

func TestParkedUpdateOutlastsSnapshotsAndRestores(t *testing.T) {
	f := newFixture(t)
	first, update := encodeInsertion(1, 0, "a"), encodeInsertion(1, 2, "c")
	f.requireAppend(codeOK, first)
	f.requireParked("ann", update)
	f.requireSnapshot(first)
	f.ReplaceOwner(0)
	parts := []*wire.DocumentPart{{Snapshot: &wire.Snapshot{Seq: 1, Data: first}, Flags: wire.FlagYjs}, {ParkedUpdates: f.ListParked()}}

	require.Contains(t, newUnfinalizedFixture(t).restoreParts(parts...).GetMessage(), "bivane upgrade finalize")
	restored := newFixture(t)
	require.Nil(t, restored.restoreParts(parts...))
	for _, target := range []*fixture{f, restored} {
		target.requireAppend(codeOK, encodeInsertion(1, 1, "b"))
		require.Equal(t, [][]byte{update}, target.listData(2))
		require.Equal(t, "ann", target.ListEdits(2)[0].Subject)
	}

	// The update was released while a backup was reading the edits.
	late := newFixture(t)
	require.Nil(t, late.restoreParts(parts[0], &wire.DocumentPart{Edits: f.ListEdits(1)}, parts[1]))
	require.Empty(t, late.ListParked())
	require.EqualValues(t, 3, late.Split.Seq())
}

func TestParkingIsBounded(t *testing.T) {
	f := newFixture(t)
	parkUpdate := func(update []byte) wire.ErrorCode {
		return f.Append(service.NewParkingAppend("ann", update, nil)).Error.GetCode()
	}
	require.Equal(t, codeTooLarge, parkUpdate(encodeInsertion(1, 1, strings.Repeat("x", service.MaxParkedBytes))))
	require.Empty(t, f.ListEntries())
	half := strings.Repeat("x", service.MaxParkedBytes/2)
	f.requireParked("ann", encodeInsertion(1, 1, half))
	require.Equal(t, codeTooLarge, parkUpdate(encodeInsertion(2, 1, half)))
	for clock := 1; clock < service.MaxParkedCount; clock++ {
		f.requireParked("ann", encodeInsertion(3, clock, "x"))
	}
	require.Equal(t, codeTooLarge, parkUpdate(encodeInsertion(4, 1, "x")))

	f.requireAppend(codeOK, encodeInsertion(3, 0, "x"))
	require.Equal(t, listKeystrokes(3, 0, service.MaxParkedCount), f.listData(0))
	f.requireParked("ann", encodeInsertion(4, 1, "x"))
}

func TestFullDocumentRefusesParkingAndReleasesAfterASnapshot(t *testing.T) {
	f := newFixture(t)
	first, update := encodeInsertion(1, 0, "a"), encodeInsertion(1, 2, strings.Repeat("c", 1000))
	f.requireAppend(codeOK, first)
	f.requireParked("ann", update)
	f.requireSnapshot(encodeInsertion(2, 0, strings.Repeat("x", service.MaxDocumentBytes-500)))
	require.Equal(t, codeTooLarge, f.Append(service.NewParkingAppend("ann", encodeInsertion(3, 1, "b"), nil)).Error.GetCode())
	f.requireAppend(codeOK, encodeInsertion(1, 1, "b"))
	require.EqualValues(t, 2, f.Split.Seq())
	f.requireSnapshot(encodeInsertion(1, 0, "ab"))
	require.Equal(t, [][]byte{update}, f.listData(2))
}

func TestMalformedParkingIsRefused(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_YJS_UPDATE, f.Append(service.NewParkingAppend("ann", []byte("text"), nil)).Error.GetCode())
	request := service.NewParkingAppend("ann", encodeInsertion(1, 1, "b"), []byte{9})
	require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, f.Append(request).Error.GetCode())
	request.Parking.RequiredStateVector, request.FirstClientSeq = nil, 2
	require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, f.Append(request).Error.GetCode())
	require.Empty(t, f.ListEntries())
}

func TestCostlyCheckOfParkedUpdatesTakesSeveralTurns(t *testing.T) {
	const parkedCount, chainEnd = 20, 10_000
	f := newFixture(t)
	var chain [][]byte
	for client := 100; client < chainEnd; client++ {
		chain = append(chain, encodeInsertionAfter(client, 0, "x", client+1, 0))
	}
	f.requireAppend(codeOK, encodeInsertion(1, 0, "a"), yjs.MergeValidUpdates(append(chain, encodeInsertionAfter(chainEnd, 0, "x", 1, 2))))
	for index := range parkedCount {
		f.requireParked(fmt.Sprint("user", index), encodeInsertionAfter(2+index, 0, "y", 100, 0))
	}
	// Each parked update waits for the whole chain, and that for the third character of client 1.
	f.Split.Append(f.newAppend(encodeInsertion(1, 1, "b")), func(*wire.Response) {})
	f.Split.ReleaseParked()
	startedAt := f.Env.Clock.Now()
	f.RunUntilIdle()
	require.GreaterOrEqual(t, f.Env.Clock.Now()-startedAt, 100*time.Millisecond, "the check has not paused")
	require.Len(t, f.ListParked(), parkedCount)

	// The dependency arrives during a check, which has passed the first updates.
	f.Split.Append(service.NewParkingAppend("late", encodeInsertionAfter(61, 0, "y", 100, 0), nil), func(*wire.Response) {})
	f.Split.Append(f.newAppend(encodeInsertion(1, 2, "c")), func(*wire.Response) {})
	f.RunUntilIdle()
	require.Empty(t, f.ListParked())
}
