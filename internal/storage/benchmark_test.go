package storage_test

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"
)

const benchmarkReplicaCount = 25_000

func makeEntryKey(replica, index uint64) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 18), 'r'), bits.Reverse64(replica))
	return binary.BigEndian.AppendUint64(append(key, 'l'), index)
}

// BenchmarkGroupCommit appends 200-byte entries to skewed replicas, and waits for each group's sync.
func BenchmarkGroupCommit(b *testing.B) {
	for _, groupSize := range []uint64{1, 100, 1000} {
		b.Run(fmt.Sprint("group=", groupSize), func(b *testing.B) {
			store, value := openDirectory(b, b.TempDir()), makeRandomBytes(1<<20)
			defer store.close()
			replicas := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, benchmarkReplicaCount)
			startCPUTime := getCPUTime()
			for index := uint64(1); b.Loop(); index++ {
				store.Set(makeEntryKey(replicas.Uint64(), index), value[index*200%1_000_000:][:200])
				if index%groupSize == 0 {
					store.commitAndSync()
				}
			}
			b.ReportMetric(float64(getCPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkReadAfterRangeDeletion deletes a replica's 4 entries, syncs, and reads another replica.
func BenchmarkReadAfterRangeDeletion(b *testing.B) {
	store, value := openDirectory(b, b.TempDir()), makeRandomBytes(200)
	defer store.close()
	for replica := uint64(1); b.Loop(); replica++ {
		for index := range uint64(4) {
			store.Set(makeEntryKey(replica, index), value)
		}
		store.DeleteRange(makeEntryKey(replica-1, 0), makeEntryKey(replica-1, 4))
		store.commitAndSync()
		store.Scan(makeEntryKey(replica, 0), makeEntryKey(replica, 4), func(_, _ []byte) bool { return true })
	}
}

// BenchmarkLoadReplica reads what loading a random replica after a restart does:
// its state, a value, and its log's empty tail.
func BenchmarkLoadReplica(b *testing.B) {
	const entryCount = 20
	directory, random := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	store := openDirectory(b, directory)
	makeValueKey := func(replica uint64) []byte { return append(makeEntryKey(replica, 0)[:9], "vstate"...) }
	for index := range uint64(entryCount * benchmarkReplicaCount) {
		// Each replica is edited in four periods.
		replica := index / 5 * 7919 % benchmarkReplicaCount
		store.Set(makeEntryKey(replica, index), makeRandomBytes(200))
		store.Set(makeValueKey(replica), makeRandomBytes(40))
		store.Set(fmt.Append(nil, "m/documents/", replica), append(makeRandomBytes(40), make([]byte, 200)...))
		store.Commit(0)
	}
	store.close()
	store = openDirectory(b, directory)
	defer store.close()
	for store.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	for index := 0; b.Loop(); index++ {
		replica := random.Uint64N(benchmarkReplicaCount)
		store.Get(fmt.Append(nil, "m/documents/", replica))
		store.Get(makeValueKey(replica))
		store.Scan(makeEntryKey(replica, 1<<40), makeEntryKey(replica, 1<<41), func(_, _ []byte) bool { return true })
		if index%16 == 0 {
			store.Commit(0)
		}
	}
}

// BenchmarkOpen starts a store whose log segment is nearly full.
func BenchmarkOpen(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		directory := b.TempDir()
		store := openDirectory(b, directory)
		for index := range uint64(120_000) {
			store.Set(makeEntryKey(index%benchmarkReplicaCount, index), makeRandomBytes(200))
			store.Commit(0)
		}
		store.close()
		b.StartTimer()
		openDirectory(b, directory).close()
	}
}
