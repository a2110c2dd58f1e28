package replication

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const testChunkBytes = 300

func (f fixture) commitCommand(command []byte) {
	index := f.Propose(command)
	f.syncDisk()
	f.receiveAcknowledgement(2, index)
}

func (f fixture) readPairs(id storageID) map[string]string {
	pairs := map[string]string{}
	start, end := id.getBounds()
	f.engine.env.Disk.Scan(start, end, func(key, value []byte) bool {
		pairs[string(key[storagePrefixLength:])] = string(value)
		return true
	})
	return pairs
}

func (f fixture) changeStateRandomly(random *rand.Rand) {
	data, name := bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(2*testChunkBytes)), fmt.Sprint(random.IntN(12))
	switch choice := random.IntN(20); {
	case choice < 5:
		f.commitCommand(data)
	case choice < 10:
		f.Values().Set(name, data)
	case choice < 12:
		f.Values().Delete(name)
	case choice == 13 && len(f.exports) == 0:
		for range 1 + random.IntN(6) {
			f.commitCommand(nil)
		}
	case choice < 13:
		f.TruncateLog(random.Uint64N(f.log.Applied().Index + 1))
	}
}

func TestImportEqualsTheStateAtTheLastChunk(t *testing.T) {
	for seed := range uint64(300) {
		f, random := newOwnerFixture(t), rand.New(rand.NewPCG(seed, 0))
		for range 60 {
			f.changeStateRandomly(random)
		}
		target, export := f.engine.NewImport(f.key), f.NewExport(3)
		for number := uint32(0); ; number++ {
			if random.IntN(30) == 0 {
				export.Close()
				export, number = f.NewExport(3), 0
			}
			chunk, _ := export.ReadChunk(testChunkBytes)
			chunk.Number = number
			require.NoError(t, target.WriteChunk(chunk), "seed %d", seed)
			if chunk.Header != nil {
				break
			}
			require.Less(t, chunk.SizeVT(), testChunkBytes+64)
			export.SkipEntries(target.GetLastIndex())
			f.changeStateRandomly(random)
		}
		require.Equal(t, f.readPairs(f.getLogStore().id), f.readPairs(target.id), "seed %d", seed)
	}
}

func TestImportKeepsOnlyEntriesThatTheNextSenderHas(t *testing.T) {
	for name, prepare := range map[string]func(first fixture){
		"the first had applied more":   func(first fixture) { first.commitCommand([]byte("same")); first.commitCommand([]byte("more")) },
		"the first had truncated more": func(first fixture) { first.TruncateLog(first.log.Applied().Index) },
		"another history":              func(first fixture) { first.commitCommand([]byte("lost")); first.historyID++ },
	} {
		t.Run(name, func(t *testing.T) {
			first, second := newOwnerFixture(t), newOwnerFixture(t)
			prepare(first)
			second.commitCommand([]byte("same"))
			target := second.engine.NewImport(second.key)
			interrupted, _ := first.NewExport(3).ReadChunk(1 << 20)
			complete, _ := second.NewExport(3).ReadChunk(1 << 20)
			interrupted.Header = nil
			require.NoError(t, target.WriteChunk(interrupted))
			require.NoError(t, target.WriteChunk(complete))
			require.Equal(t, second.readPairs(second.getLogStore().id), second.readPairs(target.id))
		})
	}
}

func TestEntriesAfterTheHeaderStayUntilTheExportCloses(t *testing.T) {
	f := newOwnerFixture(t)
	export := f.NewExport(3)
	chunk, _ := export.ReadChunk(1 << 20)
	header := chunk.Header
	f.commitCommand([]byte("snapshot"))
	f.TruncateLog(f.log.Applied().Index)
	require.Equal(t, header.AppliedIndex, f.log.Truncated().Index)
	export.Close()
	require.Equal(t, f.log.Applied(), f.log.Truncated())
}

func TestCopyOfAnotherHistoryDeletesNoCommand(t *testing.T) {
	source, destination := newOwnerFixture(t), newFixture(t)
	source.commitCommand([]byte("edit"))
	target := destination.engine.NewImport(destination.key)
	target.hasPairs, target.historyID, target.controlIndexes = true, source.historyID+1, []uint64{source.log.Applied().Index}
	for range 2 * moveControlCount {
		source.commitCommand(nil)
	}
	chunk, _ := source.NewExport(destination.ID()).ReadChunk(1 << 20)
	chunk.Header.SenderId = 2
	require.NoError(t, target.WriteChunk(chunk))
	require.NoError(t, target.Install(destination.endpoints.findByID(2).peer, chunk.Header))
	require.Equal(t, source.readPairs(source.getLogStore().id), destination.readPairs(target.id))
}

func TestRestartedImportRefusesAChunkThatFollowsSkippedEntries(t *testing.T) {
	f := newOwnerFixture(t)
	for range 3 {
		f.commitCommand(make([]byte, 2*testChunkBytes))
	}
	skippedIndex := f.log.Applied().Index
	for range 2 * moveControlCount {
		f.commitCommand(nil)
	}
	export, restarted := f.NewExport(3), f.engine.NewImport(f.key)
	first, _ := export.ReadChunk(testChunkBytes)
	export.SkipEntries(skippedIndex)
	last, _ := export.ReadChunk(1 << 20)
	last.Number = 1
	require.NoError(t, restarted.WriteChunk(first))
	require.Error(t, restarted.WriteChunk(last))
}
