// Package pendingtest provides an in-memory pending.Store that can crash, fail and run out of space.
package pendingtest

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/storage/memory"
)

var (
	errFailed  = errors.New("the store has failed")
	errNoSpace = errors.New("the store has no space")
)

// Store implements pending.Store on the simulator's store. It is safe for concurrent use.
type Store struct {
	mutex      sync.Mutex
	memory     *memory.Store
	lastSyncID uint64
	spaceBytes int
	// remainingCount operations succeed, and all later ones fail.
	remainingCount int
}

// NewStore returns an empty store.
func NewStore() *Store { return newStore(memory.New(ignoreSync)) }

func newStore(content *memory.Store) *Store {
	return &Store{memory: content, spaceBytes: math.MaxInt, remainingCount: math.MaxInt}
}

func ignoreSync(uint64) {}

// OpenQueue opens the store's queue with the real clock.
func (s *Store) OpenQueue(t testing.TB, gate *capacity.Gate) *pending.Queue {
	queue, err := pending.Open(t.Context(), pending.Config{Store: s, Gate: gate, Now: time.Now, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return queue
}

// Crash makes s fail, and returns a store with its durable writes and with up to unsyncedCount later ones.
func (s *Store) Crash(unsyncedCount int) *Store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remainingCount = 0
	return newStore(s.memory.Clone(min(unsyncedCount, s.memory.CountUnsyncedCommits()), ignoreSync))
}

// FailAfter lets operationCount more operations succeed.
func (s *Store) FailAfter(operationCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remainingCount = operationCount
}

// HasFailed reports whether the next operation fails.
func (s *Store) HasFailed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.remainingCount == 0
}

// SetSpace makes CheckSpace refuse more than sizeBytes.
func (s *Store) SetSpace(sizeBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spaceBytes = sizeBytes
}

// ReadContent returns the concatenation of the queue's values.
func (s *Store) ReadContent() (content []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start, end := disk.TablePendingUpdates.Bounds()
	s.memory.Scan(start, end, func(_, value []byte) bool {
		content = append(content, value...)
		return true
	})
	return content
}

func (s *Store) runOperation(ctx context.Context, operation func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingCount == 0 {
		return errFailed
	}
	s.remainingCount--
	operation()
	s.memory.Commit(0)
	return ctx.Err()
}

// GetFirst implements pending.Store.
func (s *Store) GetFirst(ctx context.Context, start, end []byte) (key, value []byte, err error) {
	err = s.runOperation(ctx, func() {
		s.memory.Scan(start, end, func(foundKey, foundValue []byte) bool {
			key, value = bytes.Clone(foundKey), bytes.Clone(foundValue)
			return false
		})
	})
	return key, value, err
}

// Set implements pending.Store.
func (s *Store) Set(ctx context.Context, key, value []byte) error {
	return s.runOperation(ctx, func() { s.memory.Set(key, value) })
}

// EraseRange implements pending.Store.
func (s *Store) EraseRange(ctx context.Context, start, end []byte) error {
	return s.runOperation(ctx, func() { s.memory.EraseRange(start, end) })
}

// Sync implements pending.Store.
func (s *Store) Sync(ctx context.Context) error {
	return s.runOperation(ctx, func() {
		s.lastSyncID++
		s.memory.Commit(s.lastSyncID)
		s.memory.CompleteSync(s.lastSyncID)
	})
}

// ReserveSpace implements pending.Store.
func (s *Store) ReserveSpace(sizeBytes int) error { return s.CheckSpace(sizeBytes) }

// CheckSpace implements pending.Store.
func (s *Store) CheckSpace(sizeBytes int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sizeBytes > s.spaceBytes {
		return errNoSpace
	}
	return nil
}
