package nonblocking

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// pipePool holds the two ends of empty pipes. The garbage collector closes those that it drops.
var pipePool sync.Pool

// Yield lets other goroutines run, including those whose sockets have become readable. After
// runtime.Gosched those would wait for up to 10 ms, because Go polls the network only when no goroutine
// is runnable. Yield returns at once if the process has no free descriptors.
func Yield() {
	yieldThread()
	pipe, found := pipePool.Get().(*[2]*os.File)
	if !found {
		reader, writer, err := os.Pipe()
		if err != nil {
			return
		}
		pipe = &[2]*os.File{reader, writer}
	}
	defer pipePool.Put(pipe)
	// None of these calls fails on an open pipe that holds at most one byte.
	reader, _ := pipe[0].SyscallConn()
	writer, _ := pipe[1].SyscallConn()
	buffer, isWritten := make([]byte, 1), false
	_ = reader.Read(func(descriptor uintptr) (isDone bool) {
		if isDone, isWritten = isWritten, true; isDone {
			_, _ = Read(descriptor, buffer)
		} else {
			_ = writer.Control(func(descriptor uintptr) { _, _ = Write(descriptor, buffer) })
		}
		return isDone
	})
}

const minTimeSlice = 150 * time.Microsecond

// TimeSlice divides the work of one goroutine. Each slice lasts as long as the last Yield took, so the
// goroutine delays an ack by little, and still gets half of a processor whose event loop is saturated.
type TimeSlice struct {
	limit, duration time.Duration
	endsAt          time.Time
}

// slicedTime is the total duration of the process's finished slices. Those within a Yield do not count toward its duration,
// or the slices of two goroutines would lengthen each other up to their limits.
var slicedTime atomic.Int64

// StartTimeSlice returns a short slice that starts now. None of its successors exceeds limit.
func StartTimeSlice(limit time.Duration) TimeSlice {
	return TimeSlice{limit, minTimeSlice, time.Now().Add(minTimeSlice)}
}

// YieldIfExpired calls Yield and starts the next slice, if this one has ended.
func (s *TimeSlice) YieldIfExpired() {
	if now := time.Now(); now.After(s.endsAt) {
		earlierTime := slicedTime.Add(int64(s.duration + min(now.Sub(s.endsAt), s.duration)))
		Yield()
		s.duration = min(max(time.Since(now)-time.Duration(slicedTime.Load()-earlierTime), minTimeSlice), s.limit)
		s.endsAt = time.Now().Add(s.duration)
	}
}

var processStartedAt = time.Now()

// AlignDelay lengthens delay so that it ends at a multiple of period. The timers of many idle connections then
// share a wake-up, which costs far more than their work.
func AlignDelay(delay, period time.Duration) time.Duration {
	return delay + period - (time.Since(processStartedAt)+delay)%period
}
