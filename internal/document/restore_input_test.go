package document_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/serving/service"
)

var restoredClientIDs = []string{"ann", "ben", "", service.MakeRequestClientID(strings.Repeat("A", 26))}

func drawNumber(random *rand.Rand) uint64 {
	return []uint64{0, 0, 1, 1, 2, 3, 5, 1 << 16, math.MaxUint64 - 1, math.MaxUint64}[random.IntN(10)]
}

// drawParts returns parts whose seqs are consecutive, and whose other numbers are arbitrary.
func drawParts(random *rand.Rand) (parts []*wire.DocumentPart) {
	drawClientID := func() string { return restoredClientIDs[random.IntN(len(restoredClientIDs))] }
	first := &wire.DocumentPart{}
	if random.IntN(2) == 0 {
		first.ExpiredSeq, first.ExpiredRequestSeq = drawNumber(random), drawNumber(random)*uint64(random.IntN(2))
	}
	for range random.IntN(3) {
		history := &wire.ClientHistory{ClientId: drawClientID(), LastClientSeq: drawNumber(random), IsExpirable: random.IntN(2) == 0}
		for range random.IntN(3) {
			history.Seqs, history.Hashes = append(history.Seqs, drawNumber(random)), append(history.Hashes, 1)
		}
		first.Clients = append(first.Clients, history)
	}
	if random.IntN(3) == 0 {
		first.Snapshot = &wire.Snapshot{Seq: drawNumber(random), Data: []byte("snapshot")}
	}
	parts, seq := []*wire.DocumentPart{first}, first.Snapshot.GetSeq()
	for range random.IntN(6) {
		if seq++; random.IntN(3) == 0 {
			parts = append(parts, &wire.DocumentPart{ExpiredSeq: drawNumber(random) * uint64(random.IntN(2))})
		}
		last := parts[len(parts)-1]
		last.Edits = append(last.Edits, &wire.Edit{Seq: seq, ClientId: drawClientID(), ClientSeq: drawNumber(random), Data: []byte("edit")})
	}
	return parts
}

func TestNoRestoreCallMakesAReplicaPanic(t *testing.T) {
	acceptedCount := 0
	for seed := range uint64(3000) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t)
		f.flags = 0
		parts := drawParts(random)
		require.NotPanics(t, func() {
			if f.restoreParts(parts...) != nil {
				return
			}
			acceptedCount++
			for range 4 {
				request := f.newAppend([]byte("first"), []byte("second"))
				request.ClientId, request.FirstClientSeq = restoredClientIDs[random.IntN(len(restoredClientIDs))], max(1, drawNumber(random))
				f.Append(request)
			}
			f.ReplaceOwner(0)
			f.Append(f.newAppend([]byte("edit")))
			f.WriteSnapshot(&wire.Snapshot{Seq: f.Split.Seq(), Data: []byte("snapshot")})
		}, "seed %d: %v", seed, parts)
	}
	require.Greater(t, acceptedCount, 500)
}

func TestRestoreWithAWatermarkBeyondItsLastSeqIsRefused(t *testing.T) {
	edits := []*wire.Edit{{Seq: 1, ClientId: "ann", ClientSeq: 1}}
	for _, parts := range [][]*wire.DocumentPart{{{ExpiredSeq: 2, Edits: edits}}, {{ExpiredRequestSeq: 2}, {Edits: edits}}} {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, newFixture(t).restoreParts(parts...).GetCode())
	}
	require.Nil(t, newFixture(t).restoreParts(&wire.DocumentPart{ExpiredSeq: 1}, &wire.DocumentPart{Edits: edits}))
}

func TestDocumentThatWasStoredWithAWatermarkBeyondItsLastSeqIsWritable(t *testing.T) {
	for _, edits := range [][]*wire.Edit{{{Seq: 1, ClientId: "ann", ClientSeq: 1}}, nil} {
		f := newFixture(t)
		require.Nil(t, f.restoreParts(&wire.DocumentPart{Edits: edits}))
		// Release 0.4.0 has accepted any watermark.
		entry := f.ListEntries()[0]
		command := disk.Decode[wire.DocumentCommand](entry.Data)
		command.ClientRetention = &wire.ClientRetention{Expired: &wire.Watermark{Seq: 1 << 16}}
		entry.Data = disk.Encode(command)
		f.ReplaceOwner(0)
		f.requireAppend(codeOK, encodeInsertion(1, 0, "a"))
	}
}

func TestCommittedEntryThatSkipsASeqDoesNotStopItsNode(t *testing.T) {
	var symptom error
	func() {
		defer func() {
			if cause := recover(); cause != nil {
				symptom = fmt.Errorf("the replica panics: %v", cause)
			}
		}()
		newFixture(t).Split.Apply(&wire.Entry{Index: 1, Data: disk.Encode(&wire.DocumentCommand{PreviousSeq: 7})})
	}()
	knownbug.ExpectFailure(t, symptom)
}
