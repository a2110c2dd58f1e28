package pending

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// A node admits writers while its store has space for writerSpaceBytes, and its queue has less than
	// maxEntryCount entries. Each takes about 300 bytes of memory. Admitted writers may exceed both.
	writerSpaceBytes = 32 << 20
	maxEntryCount    = 1 << 16
)

// Config holds the dependencies of a Queue. All are goroutine-safe.
type Config struct {
	Store  Store
	Gate   *capacity.Gate
	Now    func() time.Time
	Logger *slog.Logger
}

// Ticket stands for one entry of a Queue. It belongs to the caller of Add until Activate or Remove, and then to the
// attempts of its document. Only that holder writes or erases the entry.
type Ticket struct {
	id uint64
	// These fields are those of the entry.
	documentID string
	historyID  uint64
	sizeBytes  int
	// unwritten is the entry until that is durable, and nil afterwards. memory covers it. The holder changes both under Queue.mutex.
	unwritten *Entry
	memory    *capacity.Reservation
}

// Queue is a node's one durable queue. It is safe for concurrent use.
type Queue struct {
	config Config
	table  table
	// changes wakes Releaser.Run. It has a capacity of 1.
	changes chan struct{}

	mutex sync.Mutex
	// tickets has all of them, and schedule the active ones.
	tickets  map[uint64]*Ticket
	schedule schedule
	lastID   uint64

	// unwrittenBytes counts the updates of open connections and of entries that only memory has. The process can save reservedBytes when it ends.
	unwrittenBytes, reservedBytes atomic.Int64
}

// Open returns the queue that config.Store holds, with every entry active.
func Open(ctx context.Context, config Config) (*Queue, error) {
	q := &Queue{config: config, table: table{config.Store}, changes: make(chan struct{}, 1), tickets: map[uint64]*Ticket{}}
	err := q.table.scanHeaders(ctx, func(id uint64, header *wire.PendingUpdates) error {
		if q.lastID = id; header == nil {
			return q.table.eraseEntry(ctx, id)
		}
		q.tickets[id] = &Ticket{id: id, documentID: header.DocumentId, historyID: header.HistoryId, sizeBytes: countContentBytes(header)}
		q.Activate(q.tickets[id])
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the pending y-websocket updates: %w", err)
	}
	return q, nil
}

// AdmitWriter refuses a new y-websocket writer if the queue may have no space for what that leaves behind.
func (q *Queue) AdmitWriter() *protocol.Error {
	if err := q.table.ReserveSpace(writerSpaceBytes); err != nil {
		return newSpaceError(err)
	}
	if count := q.CountEntries(); count >= maxEntryCount {
		return protocol.NewError(protocol.CodeUnavailable, "the node has the unstored updates of %d connections", count)
	}
	return nil
}

// CountUnwritten adds deltaBytes to the updates that ReserveUnwritten covers.
func (q *Queue) CountUnwritten(deltaBytes int) (totalBytes int64) {
	return q.unwrittenBytes.Add(int64(deltaBytes))
}

// ReserveUnwritten fails if the disk could fill so that the end of the process loses some unwritten updates.
func (q *Queue) ReserveUnwritten() *protocol.Error {
	neededBytes := q.unwrittenBytes.Load()
	if neededBytes <= max(writerSpaceBytes, q.reservedBytes.Load()) {
		return nil
	}
	neededBytes += writerSpaceBytes - neededBytes%writerSpaceBytes
	if err := q.table.ReserveSpace(int(neededBytes)); err != nil {
		return newSpaceError(err)
	}
	q.reservedBytes.Store(neededBytes)
	return nil
}

func newSpaceError(err error) *protocol.Error {
	return protocol.NewError(protocol.CodeUnavailable, "the node has no disk space for unstored updates: %v", err)
}

// CountEntries includes the entries that are not active or not durable.
func (q *Queue) CountEntries() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tickets)
}

// Add takes entry, which must not change afterwards, and does not block. Write makes it durable. Activate or Remove must follow.
func (q *Queue) Add(entry *Entry) *Ticket {
	ticket := &Ticket{documentID: entry.DocumentID, historyID: entry.HistoryID, sizeBytes: entry.CountBytes(), unwritten: entry}
	// The updates are in memory already. While this class is full the node admits no connection, which bounds
	// their total, and typing keeps the minimum of the class Edit.
	ticket.memory = q.config.Gate.NewReservation(admission.Read)
	ticket.memory.Resize(ticket.sizeBytes + capacity.OperationBytes)
	q.CountUnwritten(ticket.memory.GetSizeBytes())
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// The store erases a range faster if its keys are not used again, also after a restart.
	q.lastID = max(q.lastID+1, uint64(max(0, q.config.Now().UnixNano())))
	ticket.id, q.tickets[q.lastID] = q.lastID, ticket
	return ticket
}

// Write returns nil once the entry is durable. After an error it stays in memory, and each attempt repeats the write.
func (q *Queue) Write(ctx context.Context, ticket *Ticket) error {
	if ticket.unwritten == nil {
		return nil
	}
	if ticket.unwritten.IsForeign {
		return errors.New("the node lacks the label of their document")
	}
	if err := q.table.writeEntry(ctx, ticket.id, ticket.unwritten); err != nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseUnwritten(ticket)
	ticket.unwritten = nil
	return nil
}

// releaseUnwritten requires mutex.
func (q *Queue) releaseUnwritten(ticket *Ticket) {
	if ticket.unwritten != nil {
		q.CountUnwritten(-ticket.memory.GetSizeBytes())
		ticket.memory.Release()
	}
}

// Activate lets a Releaser store the entry. No append of its updates may still be in progress.
func (q *Queue) Activate(ticket *Ticket) {
	q.updateSchedule(func(now time.Time) { q.schedule.addTicket(ticket, now) })
}

// Import is Add, Write and Activate. After an error the entry is in the queue, but not durable.
func (q *Queue) Import(ctx context.Context, entry *Entry) error {
	ticket := q.Add(entry)
	defer q.Activate(ticket)
	return q.Write(ctx, ticket)
}

// Remove erases the entry. After an error it is still in the queue.
func (q *Queue) Remove(ctx context.Context, ticket *Ticket) error {
	if err := q.table.eraseEntry(ctx, ticket.id); err != nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.tickets, ticket.id)
	q.releaseUnwritten(ticket)
	return nil
}

// RetryNow makes every active entry due.
func (q *Queue) RetryNow() { q.updateSchedule(q.schedule.restartAll) }

// IsBlocked reports whether every active entry has been found to wait for a change of its document.
func (q *Queue) IsBlocked() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.schedule.isBlocked()
}

func (q *Queue) updateSchedule(update func(now time.Time)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	update(q.config.Now())
	select {
	case q.changes <- struct{}{}:
	default:
	}
}

// readEntry returns a copy that the caller may change, apart from the bytes of its updates.
func (q *Queue) readEntry(ctx context.Context, ticket *Ticket) (*Entry, error) {
	q.mutex.Lock()
	unwritten := ticket.unwritten
	q.mutex.Unlock()
	if unwritten != nil {
		return new(*unwritten), nil
	}
	return q.table.readEntry(ctx, ticket.id)
}

// Scope selects entries of a queue.
type Scope int

const (
	// ScopeAll selects every entry.
	ScopeAll Scope = iota
	// ScopeUnwritten selects the entries that the end of the process would lose. Reading them needs no store.
	ScopeUnwritten
)

// Snapshot lists the entries that a queue had at one time, oldest first.
type Snapshot struct {
	// ForeignCount counts the entries that it omits, because this node lacks their label.
	ForeignCount int

	queue   *Queue
	tickets []*Ticket
}

// TakeSnapshot reads nothing from the store.
func (q *Queue) TakeSnapshot(scope Scope) Snapshot {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	snapshot := Snapshot{queue: q}
	for _, ticket := range slices.SortedFunc(maps.Values(q.tickets), compareTicketIDs) {
		switch {
		case ticket.unwritten != nil && ticket.unwritten.IsForeign:
			snapshot.ForeignCount++
		case scope == ScopeAll || ticket.unwritten != nil:
			snapshot.tickets = append(snapshot.tickets, new(*ticket))
		}
	}
	return snapshot
}

// CountEntries returns the number of entries in the snapshot.
func (s Snapshot) CountEntries() int { return len(s.tickets) }

// SelectSmallest returns as many entries as have at most limitBytes of updates together.
func (s Snapshot) SelectSmallest(limitBytes int) Snapshot {
	selected := Snapshot{queue: s.queue}
	for _, ticket := range slices.SortedFunc(slices.Values(s.tickets), func(a, b *Ticket) int { return cmp.Compare(a.sizeBytes, b.sizeBytes) }) {
		if limitBytes -= ticket.sizeBytes; limitBytes >= 0 {
			selected.tickets = append(selected.tickets, ticket)
		}
	}
	slices.SortFunc(selected.tickets, compareTicketIDs)
	return selected
}

func compareTicketIDs(a, b *Ticket) int { return cmp.Compare(a.id, b.id) }

// VisitEntries reads one entry at a time. It omits those that have been erased since.
func (s Snapshot) VisitEntries(ctx context.Context, visit func(*Entry) error) error {
	for _, ticket := range s.tickets {
		entry, err := s.queue.readEntry(ctx, ticket)
		if err == nil {
			err = visit(entry)
		}
		if err != nil && !errors.Is(err, errIncomplete) {
			return err
		}
	}
	return nil
}

// EraseEntries durably removes the snapshot's entries from the store. The process must be about to end.
func (s Snapshot) EraseEntries(ctx context.Context) error {
	for _, ticket := range s.tickets {
		if err := s.queue.table.eraseEntry(ctx, ticket.id); err != nil {
			return err
		}
	}
	return s.queue.table.Sync(ctx)
}
