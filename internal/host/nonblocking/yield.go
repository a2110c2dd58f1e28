package nonblocking

import (
	"os"
	"sync"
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
	limit  time.Duration
	endsAt time.Time
}

// StartTimeSlice returns a short slice that starts now. None of its successors exceeds limit.
func StartTimeSlice(limit time.Duration) TimeSlice {
	return TimeSlice{limit, time.Now().Add(minTimeSlice)}
}

// YieldIfExpired calls Yield and starts the next slice, if this one has ended.
func (s *TimeSlice) YieldIfExpired() {
	if now := time.Now(); now.After(s.endsAt) {
		Yield()
		s.endsAt = time.Now().Add(min(max(time.Since(now), minTimeSlice), s.limit))
	}
}

var processStartedAt = time.Now()

// AlignDelay lengthens delay so that it ends at a multiple of period. The timers of many idle connections then
// share a wake-up, which costs far more than their work.
func AlignDelay(delay, period time.Duration) time.Duration {
	return delay + period - (time.Since(processStartedAt)+delay)%period
}
