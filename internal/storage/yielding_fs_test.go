package storage_test

import (
	"context"
	"crypto/rand"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/bivane/fabric/internal/harness/emulation"
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPollDelay measures how long compactions keep one processor from polling its descriptors
// while documents arrive. It counts CPU time, which other load on the machine does not inflate.
func BenchmarkPollDelay(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	store := openDirectory(b, b.TempDir())
	defer store.close()
	ctx, cancel := context.WithCancel(b.Context())
	var delays []time.Duration
	var poller sync.WaitGroup
	poller.Go(func() {
		for start := getCPUTime(); emulation.Sleep(ctx, time.Millisecond) == nil; start = getCPUTime() {
			delays = append(delays, getCPUTime()-start)
		}
	})
	document := make([]byte, 20_000)
	for b.Loop() {
		rand.Read(document)
		store.Set(document[:8], document)
		store.commitAndSync()
		time.Sleep(4 * time.Millisecond)
	}
	cancel()
	poller.Wait()
	b.ReportMetric(slices.Max(delays).Seconds()*1000, "max-ms")
	b.ReportMetric(float64(len(slices.DeleteFunc(delays, func(delay time.Duration) bool { return delay < 5*time.Millisecond }))),
		"delays-over-5ms")
}

// BenchmarkTurnDelay measures how long flushes and compactions keep the only processor from an event
// loop that writes about 10 MB/s, which includes their blocking system calls.
func BenchmarkTurnDelay(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	store := openDirectory(b, b.TempDir())
	defer store.close()
	var delays []time.Duration
	for index := uint64(0); b.Loop(); {
		endAt := time.Now().Add(time.Millisecond)
		for range 50 {
			index++
			store.Set(makeEntryKey(index%benchmarkReplicaCount, index), makeRandomBytes(200))
		}
		for store.Commit(0); time.Now().Before(endAt); {
			continue
		}
		yieldedAt := time.Now()
		_ = emulation.Sleep(b.Context(), time.Nanosecond) // The context outlasts the loop.
		delays = append(delays, time.Since(yieldedAt))
	}
	slices.Sort(delays)
	for unit, index := range map[string]int{"p99-ms": len(delays) * 99 / 100, "p99.9-ms": len(delays) * 999 / 1000, "max-ms": len(delays) - 1} {
		b.ReportMetric(delays[index].Seconds()*1000, unit)
	}
}
