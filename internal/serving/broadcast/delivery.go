package broadcast

import (
	"slices"
	"time"
)

const (
	// A Log delivers bytesPerSecond, after a burst of burstBytes. So a crowd lowers its own update rate.
	bytesPerSecond = 32 << 20
	burstBytes     = 2 << 20
	// A message costs messageOverheadBytes more than its values, and a reader that gets none costs visitBytes.
	messageOverheadBytes  = 256
	visitBytes, skipBytes = 32, 1
	// The messages of all readers have roundBytes together, within the limits for one.
	roundBytes                       = 8 << 20
	minMessageBytes, maxMessageBytes = 4 << 10, 256 << 10
	// pollInterval is how often a recipient that was not ready is asked again.
	pollInterval = 20 * time.Millisecond
)

// Recipient receives the changes of a Log. Its methods must not call the Log.
type Recipient[V any] interface {
	// IsReadyForChanges returns false while earlier output still waits.
	IsReadyForChanges() bool
	// ReceiveChanges gets at least one value. The slice is valid only during the call.
	ReceiveChanges(values []V)
}

// Reader is the position of one Recipient in a Log.
type Reader[V any] struct {
	name string
	// recipient is nil after RemoveReader.
	recipient Recipient[V]
	// cursor is the last version that the reader has passed, and addedVersion the log's version at AddReader.
	cursor, addedVersion uint64
}

// schedule holds the readers of a Log. Each is in one list.
type schedule[V any] struct {
	// due readers take turns. blocked ones join them at pollAt, and current ones at the next change.
	due, blocked, current []*Reader[V]
	readerCount           int
	pollAt                time.Duration
	// emptyAt is when the bytes delivered so far would have been sent at bytesPerSecond.
	emptyAt time.Duration
	scratch []V
}

// pruneReaders forgets the removed readers, and returns the sorted cursors of the others.
func (s *schedule[V]) pruneReaders() (cursors []uint64) {
	for _, list := range []*[]*Reader[V]{&s.due, &s.blocked, &s.current} {
		*list = slices.DeleteFunc(*list, func(reader *Reader[V]) bool { return reader.recipient == nil })
		for _, reader := range *list {
			cursors = append(cursors, reader.cursor)
		}
	}
	slices.Sort(cursors)
	return cursors
}

func computeDuration(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * time.Second / bytesPerSecond
}

// Deliver passes about sliceBytes of changes to recipients, if the rate allows that. If hasMore is true,
// the caller must call it again after delay, which may be 0.
func (l *Log[K, V]) Deliver(now time.Duration, sliceBytes int) (delay time.Duration, hasMore bool) {
	if now >= l.pollAt {
		l.due, l.blocked = append(l.due, l.blocked...), nil
	}
	if now >= l.emptyAt-computeDuration(burstBytes) {
		costBytes := 0
		for len(l.due) > 0 && costBytes < sliceBytes {
			reader := l.due[0]
			l.due[0], l.due = nil, l.due[1:]
			costBytes += l.serveReader(reader, now)
		}
		l.emptyAt = max(l.emptyAt, now) + computeDuration(costBytes)
	}
	readyAt := l.emptyAt - computeDuration(burstBytes)
	if len(l.due) == 0 {
		readyAt = max(readyAt, l.pollAt)
	}
	return max(0, readyAt-now), len(l.due)+len(l.blocked) > 0
}

func (l *Log[K, V]) serveReader(reader *Reader[V], now time.Duration) (costBytes int) {
	if reader.recipient == nil {
		return visitBytes
	}
	if !reader.recipient.IsReadyForChanges() {
		if l.blocked = append(l.blocked, reader); len(l.blocked) == 1 {
			l.pollAt = now + pollInterval
		}
		return visitBytes
	}
	values, sizeBytes := l.readChanges(reader, l.scratch, min(max(roundBytes/l.readerCount, minMessageBytes), maxMessageBytes))
	if reader.cursor < l.lastVersion {
		l.due = append(l.due, reader)
	} else {
		l.current = append(l.current, reader)
	}
	if len(values) == 0 {
		return visitBytes + sizeBytes
	}
	reader.recipient.ReceiveChanges(values)
	l.scratch = slices.Delete(values, 0, len(values))
	return sizeBytes + messageOverheadBytes
}
