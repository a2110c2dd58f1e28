package host

import (
	"sort"
	"sync/atomic" //nolint:depguard // MarkSynced runs outside the event loop.
	"time"
)

// Reader reads an ordered key-value store. Reads return no error: one whose range overlaps damaged keys
// panics with a *DamageError, and after any other failure the store stops the node.
type Reader interface {
	// Get returns a copy of the value of key.
	Get(key []byte) (value []byte, found bool)
	// Scan visits the keys in [start, end) in order until visit returns false. The slices are valid
	// only during the call, and visit does not write to the store.
	Scan(start, end []byte, visit func(key, value []byte) bool)
}

// Store is a node's ordered key-value store. A write is visible to reads at once and durable after
// a later sync. A crash keeps a prefix of the writes that ends at a Commit. Methods copy their
// arguments, and none waits for a sync. No key starts with the byte 0 or 0xff.
type Store interface {
	Reader
	Quarantine
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(start, end []byte)
	// EraseRange is DeleteRange that also removes the bytes from the store's files soon after.
	EraseRange(start, end []byte)
	// Commit ends an atomic batch of writes. If syncID is not 0, the host calls Disk.MarkSynced when all
	// writes so far are durable, and then Disk.HandleSynced on the event loop.
	Commit(syncID uint64)
}

// Disk adds group commit to a Store: all callers of AfterSync in one turn share one sync.
type Disk struct {
	Store
	clock      *Clock
	writers    []func()
	waiting    []func()
	inProgress []pendingSync
	lastSyncID uint64
	// completedSyncID may be ahead of inProgress, while HandleSynced waits for the event loop.
	completedSyncID atomic.Uint64
	// lastSyncDuration is how long the last finished sync took.
	lastSyncDuration time.Duration
	// slowSyncs holds the last completions that took minSlowSyncDuration, in order.
	slowSyncs []slowSync
}

const (
	minSlowSyncDuration = 10 * time.Millisecond
	maxSlowSyncCount    = 512
)

// slowSync is the completion of the syncs from firstID to lastID.
type slowSync struct {
	firstID, lastID uint64
	completedAt     time.Duration
}

type pendingSync struct {
	id        uint64
	startedAt time.Duration
	callbacks []func()
}

// NewDisk wraps store.
func NewDisk(store Store, clock *Clock) *Disk {
	return &Disk{Store: store, clock: clock}
}

// AfterSync runs callback when every earlier write is durable. Callbacks run in order.
func (d *Disk) AfterSync(callback func()) {
	d.waiting = append(d.waiting, callback)
}

// BeforeCommit runs write before the writes of this turn are committed, and so atomically with them.
func (d *Disk) BeforeCommit(write func()) { d.writers = append(d.writers, write) }

// Flush commits the writes of this turn, and starts a sync if a callback waits for one.
func (d *Disk) Flush() {
	for _, write := range d.writers {
		write()
	}
	d.writers = d.writers[:0]
	if len(d.waiting) == 0 {
		d.Commit(0)
		return
	}
	d.lastSyncID++
	d.inProgress = append(d.inProgress, pendingSync{d.lastSyncID, d.clock.Now(), d.waiting})
	d.waiting = nil
	d.Commit(d.lastSyncID)
}

// MarkSynced records that every sync up to syncID is complete. The host calls it outside the event loop,
// so that a busy loop does not look like a stalled disk.
func (d *Disk) MarkSynced(syncID uint64) { d.completedSyncID.Store(syncID) }

// HandleSynced runs the callbacks of every sync up to syncID.
func (d *Disk) HandleSynced(syncID uint64) {
	if len(d.inProgress) > 0 && d.inProgress[0].id <= syncID && d.clock.Now()-d.inProgress[0].startedAt >= minSlowSyncDuration {
		d.slowSyncs = append(d.slowSyncs[max(0, len(d.slowSyncs)+1-maxSlowSyncCount):], slowSync{d.inProgress[0].id, syncID, d.clock.Now()})
	}
	for len(d.inProgress) > 0 && d.inProgress[0].id <= syncID {
		callbacks := d.inProgress[0].callbacks
		d.lastSyncDuration = d.clock.Now() - d.inProgress[0].startedAt
		d.inProgress[0].callbacks = nil
		d.inProgress = d.inProgress[1:]
		for _, callback := range callbacks {
			callback()
		}
	}
}

// GetNextSyncID returns the ID that the sync of this turn's writes will have.
func (d *Disk) GetNextSyncID() uint64 { return d.lastSyncID + 1 }

// FindSlowSyncEnd returns when the sync with syncID completed, or the current time if it is in progress.
// It returns 0 if the sync was fast, has not started, or is no longer remembered.
func (d *Disk) FindSlowSyncEnd(syncID uint64) time.Duration {
	if len(d.inProgress) > 0 && d.inProgress[0].id <= syncID && syncID <= d.lastSyncID {
		return d.clock.Now()
	}
	index := sort.Search(len(d.slowSyncs), func(index int) bool { return d.slowSyncs[index].lastID >= syncID })
	if index < len(d.slowSyncs) && d.slowSyncs[index].firstID <= syncID {
		return d.slowSyncs[index].completedAt
	}
	return 0
}

// StallDuration returns how long the oldest unfinished sync has taken, or 0 without one.
func (d *Disk) StallDuration() time.Duration {
	completedID := d.completedSyncID.Load()
	for _, pending := range d.inProgress {
		if pending.id > completedID {
			return d.clock.Now() - pending.startedAt
		}
	}
	return 0
}

// SyncDuration estimates how long the next sync takes until its callbacks run, up to a second.
func (d *Disk) SyncDuration() time.Duration { return min(d.lastSyncDuration, time.Second) }
