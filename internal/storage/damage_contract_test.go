package storage_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage/memory"
)

const (
	keyCount, keysPerReplica = 240, 12
	valueBytes               = 900
)

func makeReplicaKey(index int) []byte {
	return fmt.Appendf(nil, "%c%08dl%03d", disk.TableReplicaData, index/keysPerReplica, index%keysPerReplica)
}

// history writes several generations of the same keys, and remembers the newest value of each.
type history struct {
	store    crashableStore
	random   *rand.Rand
	expected contents
}

// writeHistory leaves each generation in its own table.
func writeHistory(store crashableStore, seed uint64) *history {
	h := &history{store, rand.New(rand.NewPCG(seed, 0)), contents{}}
	for range 3 {
		h.writeGeneration()
		h.store = h.store.cutPower()
	}
	return h
}

func (h *history) makeValue(length int) []byte {
	value := make([]byte, length)
	for index := range value {
		value[index] = byte(h.random.Uint32())
	}
	return value
}

func (h *history) writeGeneration() {
	// This value fills the first block, so that no replica shares a block with the node's metadata.
	h.store.Set(disk.TableReplicaState.Key("filler"), h.makeValue(9000))
	firstIndex := h.random.IntN(keyCount)
	h.store.DeleteRange(makeReplicaKey(firstIndex), makeReplicaKey(firstIndex+keysPerReplica))
	for index := range keyCount {
		switch key, draw := makeReplicaKey(index), h.random.IntN(8); {
		case firstIndex <= index && index < firstIndex+keysPerReplica:
			delete(h.expected, string(key))
		case draw == 0:
			h.store.Delete(key)
			delete(h.expected, string(key))
		case draw < 6:
			h.expected[string(key)] = string(h.makeValue(valueBytes))
			h.store.Set(key, []byte(h.expected[string(key)]))
		}
	}
	h.store.commitAndSync()
}

// chooseKey returns a random key that has a value.
func (h *history) chooseKey() []byte {
	for {
		if key := makeReplicaKey(h.random.IntN(keyCount)); h.expected[string(key)] != "" {
			return key
		}
	}
}

func (h *history) damageKey(t *testing.T, key []byte) {
	switch store := h.store.(type) {
	case *memoryStore:
		store.InjectDamage(disk.KeyRange{Start: key, End: slices.Concat(key[:len(key)-3], []byte{0xff})})
	case *pebbleStore:
		path, offset := findInTables(t, store.fs, h.expected[string(key)])
		flipBit(t, store.fs, path, offset+h.random.IntN(valueBytes/4))
		store.ReleaseCache()
	}
}

// checkReads requires each read to return the newest values, or to fail in a listed range.
func (h *history) checkReads(t *testing.T) (failedKeys [][]byte) {
	tryRead := func(bounds disk.KeyRange, read func()) bool {
		hasFailed := host.CatchDamage(read) != nil
		require.Equal(t, slices.ContainsFunc(h.store.ListDamage(), bounds.Overlaps), hasFailed, "read of %s", bounds)
		return !hasFailed
	}
	for _, index := range h.random.Perm(keyCount) {
		key, endIndex := makeReplicaKey(index), index+1+h.random.IntN(keysPerReplica)
		if !tryRead(disk.NewPointRange(key), func() {
			value, _ := h.store.Get(key)
			require.Equal(t, h.expected[string(key)], string(value), "key %s", key)
		}) {
			failedKeys = append(failedKeys, key)
		}
		tryRead(disk.KeyRange{Start: key, End: makeReplicaKey(endIndex)}, func() {
			var expected, visited []byte
			for ; index < endIndex; index++ {
				expected = append(expected, h.expected[string(makeReplicaKey(index))]...)
			}
			h.store.Scan(key, makeReplicaKey(endIndex), func(_, value []byte) bool {
				visited = append(visited, value...)
				return true
			})
			require.True(t, bytes.Equal(expected, visited), "scan from %s", key)
		})
	}
	return failedKeys
}

// acknowledgeDamage requires every key that could not be read to be absent or to have its newest value.
func (h *history) acknowledgeDamage(t *testing.T) (failedKeys [][]byte) {
	h.checkReads(t)
	failedKeys = h.checkReads(t)
	h.store.AcknowledgeDamage(len(h.store.ListDamage()))
	h.store.commitAndSync()
	for _, key := range failedKeys {
		if _, found := h.store.Get(key); !found {
			delete(h.expected, string(key))
		}
	}
	require.Empty(t, h.checkReads(t))
	return failedKeys
}

func listFiles(t *testing.T, fs vfs.FS, suffix string) (paths []string) {
	names, err := fs.List("/data")
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, "/data/"+name)
		}
	}
	return paths
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

func findInTables(t *testing.T, fs vfs.FS, value string) (path string, offset int) {
	for _, path := range listFiles(t, fs, ".sst") {
		if offset := bytes.Index(readFile(t, fs, path), []byte(value[len(value)/2:][:16])); offset >= 0 {
			return path, offset
		}
	}
	require.FailNow(t, "no table holds the value")
	return "", 0
}

func flipBit(t *testing.T, fs vfs.FS, path string, offset int) {
	flipped := readFile(t, fs, path)[offset] ^ 2
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{flipped}, int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
}

func TestDamageContract(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("memory/", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				checkDamageContract(t, writeHistory(&memoryStore{Store: memory.New(func(uint64) {})}, seed))
			})
		})
		t.Run(fmt.Sprint("pebble/", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkDamageContract(t, writeHistory(openStore(t, newCrashableFS()), seed)) })
		})
	}
}

func TestDamageBesideAnExcisedSpanExposesNoOlderValue(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			h := writeHistory(openStore(t, newCrashableFS()), seed)
			defer h.store.close()
			synctest.Wait()
			for range 8 {
				h.damageKey(t, h.chooseKey())
			}
			h.acknowledgeDamage(t)
		})
	}
}

func checkDamageContract(t *testing.T, h *history) {
	const maxKeysPerBlock = 40
	defer func() { h.store.close() }()
	for range 3 {
		synctest.Wait() // A running compaction would replace the tables that are about to be damaged.
		damagedKeys := make([][]byte, 1+h.random.IntN(4))
		for index := range damagedKeys {
			damagedKeys[index] = h.chooseKey()
			h.damageKey(t, damagedKeys[index])
		}
		require.Subset(t, h.checkReads(t), damagedKeys)

		// An acknowledgement that is not durable leaves the ranges damaged.
		listed := slices.Clone(h.store.ListDamage())
		h.store.AcknowledgeDamage(len(listed))
		h.store = h.store.cutPower()
		require.Equal(t, listed, h.store.ListDamage()[:len(listed)])

		require.LessOrEqual(t, len(h.acknowledgeDamage(t)), maxKeysPerBlock*len(damagedKeys))

		h.writeGeneration()
		h.store = h.store.cutPower()
		require.Empty(t, h.checkReads(t))
	}
}
