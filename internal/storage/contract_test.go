package storage_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage/memory"
)

func TestMain(m *testing.M) {
	// The command line, which m.Run parses, can override the seed.
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

// crashableStore is a host.Store under test.
type crashableStore interface {
	host.Store
	// commitAndSync returns when every write is durable.
	commitAndSync()
	// cutPower closes the store and returns the one that a restart would open.
	cutPower() crashableStore
	close()
}

type memoryStore struct {
	*memory.Store
	lastSyncID uint64
}

func (s *memoryStore) commitAndSync() {
	s.lastSyncID++
	s.Commit(s.lastSyncID)
	s.CompleteSync(s.lastSyncID)
}

func (s *memoryStore) cutPower() crashableStore {
	return &memoryStore{Store: s.Clone(s.CountUnsyncedCommits()/2, func(uint64) {})}
}

func (*memoryStore) close() {}

func TestMemoryStoreContract(t *testing.T) {
	checkContract(t, func(*rapid.T) crashableStore { return &memoryStore{Store: memory.New(func(uint64) {})} })
}

func TestPebbleStoreContract(t *testing.T) {
	checkContract(t, func(t *rapid.T) crashableStore { return openStore(t, newCrashableFS()) })
}

func TestPebbleStoreContractWithFrequentFlushes(t *testing.T) {
	checkContract(t, func(t *rapid.T) crashableStore { return openSizedStore(t, newCrashableFS(), 64) })
}

func checkContract(t *testing.T, open func(*rapid.T) crashableStore) {
	rapid.Check(t, func(t *rapid.T) {
		machine := &contractMachine{store: open(t), current: contents{}, commits: []contents{{}}}
		defer func() { machine.store.close() }()
		t.Repeat(rapid.StateMachineActions(machine))
	})
}

type contents map[string]string

// contractMachine compares a store with a map.
type contractMachine struct {
	store   crashableStore
	current contents
	// commits holds the contents at each Commit from the last synced one.
	commits []contents
}

// keys includes ones that share a filter prefix, and ones that differ only after the bytes in a memtable's index.
var keys = rapid.StringMatching(`[a-c]{1,2}|r0{8}[ab][a-c]?|bx{23}[\x00a]?`)

func (m *contractMachine) set(key, value string) {
	keyBytes, valueBytes := []byte(key), []byte(value)
	m.store.Set(keyBytes, valueBytes)
	clear(keyBytes)
	clear(valueBytes)
	m.current[key] = value
}

func (m *contractMachine) Set(t *rapid.T) {
	for _, key := range rapid.SliceOfN(keys, 1, 4).Draw(t, "keys") {
		m.set(key, rapid.StringMatching(`[0-9]{0,3}`).Draw(t, "value"))
	}
}

func (m *contractMachine) Delete(t *rapid.T) {
	key := keys.Draw(t, "key")
	m.store.Delete([]byte(key))
	delete(m.current, key)
}

func (m *contractMachine) DeleteRange(t *rapid.T) {
	start, end := keys.Draw(t, "start"), keys.Draw(t, "end")
	if rapid.Bool().Draw(t, "erase") {
		m.store.EraseRange([]byte(start), []byte(end))
	} else {
		m.store.DeleteRange([]byte(start), []byte(end))
	}
	maps.DeleteFunc(m.current, func(key, _ string) bool { return start <= key && key < end })
}

func (m *contractMachine) Commit(*rapid.T) {
	m.store.Commit(0)
	m.commits = append(m.commits, maps.Clone(m.current))
}

func (m *contractMachine) Sync(*rapid.T) {
	m.store.commitAndSync()
	m.commits = []contents{maps.Clone(m.current)}
}

func (m *contractMachine) CutPower(t *rapid.T) {
	m.store = m.store.cutPower()
	m.current = readContents(m.store)
	require.Contains(t, m.commits, m.current)
	m.commits = []contents{maps.Clone(m.current)}
}

func (m *contractMachine) Check(t *rapid.T) {
	checkReader(t, m.store, m.current)
}

func checkReader(t *rapid.T, reader host.Reader, expected contents) {
	require.Equal(t, expected, readContents(reader))
	start := keys.Draw(t, "start")
	end := keys.Draw(t, "end")
	limit := rapid.IntRange(1, 8).Draw(t, "limit")
	value, found := reader.Get([]byte(start))
	expectedValue, isExpected := expected[start]
	require.Equal(t, fmt.Sprint(expectedValue, isExpected), fmt.Sprint(string(value), found))
	clear(value)

	var expectedKeys, visitedKeys []string
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		if start <= key && key < end && len(expectedKeys) < limit {
			expectedKeys = append(expectedKeys, key)
		}
	}
	reader.Scan([]byte(start), []byte(end), func(key, value []byte) bool {
		nestedValue, _ := reader.Get(key)
		require.True(t, bytes.Equal(value, nestedValue))
		visitedKeys = append(visitedKeys, string(key))
		return len(visitedKeys) < limit
	})
	require.Equal(t, expectedKeys, visitedKeys)
}

func readContents(reader host.Reader) contents {
	all := contents{}
	reader.Scan([]byte{1}, []byte{0xff}, func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	})
	return all
}
