package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/node/eventloop"
	"github.com/bivane/fabric/internal/storage"
)

// The y-websocket updates that clients have left behind are in the store. A process that ends writes a file in two
// cases, and the next start moves its content back: release 0.3.0 reads only that file, and the store may have
// failed before it had an entry.
const (
	// yjsUpdatesFileName in data_dir holds the output of pending.Snapshot.WriteFile.
	yjsUpdatesFileName = "YJS_UPDATES"
	// formerReserveFileName in data_dir is the reserve of release 0.3.0.
	formerReserveFileName = "YJS_RESERVE"
	// failureDrainTimeout is how long client connections may take to close after the store has failed.
	failureDrainTimeout = 250 * time.Millisecond
	// yjsHandoverTimeout lets a connection's room finish decoding a large document.
	yjsHandoverTimeout = 10 * time.Second
)

// queueStore implements pending.Store with calls on the event loop.
type queueStore struct{ *node }

func (s queueStore) runOnLoop(ctx context.Context, start func(done func())) error {
	_, err := eventloop.Call(ctx, s.loop, func(done func(struct{})) { start(func() { done(struct{}{}) }) })
	return err
}

func (s queueStore) GetFirst(ctx context.Context, start, end []byte) (key, value []byte, err error) {
	pair, err := eventloop.Get(ctx, s.loop, func() (pair [2][]byte) {
		s.env.Disk.Scan(start, end, func(key, value []byte) bool {
			pair = [2][]byte{bytes.Clone(key), bytes.Clone(value)}
			return false
		})
		return pair
	})
	return pair[0], pair[1], err
}

func (s queueStore) Set(ctx context.Context, key, value []byte) error {
	return s.runOnLoop(ctx, func(done func()) {
		s.env.Disk.Set(key, value)
		done()
	})
}

func (s queueStore) EraseRange(ctx context.Context, start, end []byte) error {
	return s.runOnLoop(ctx, func(done func()) {
		s.env.Disk.EraseRange(start, end)
		done()
	})
}

func (s queueStore) Sync(ctx context.Context) error { return s.runOnLoop(ctx, s.env.Disk.AfterSync) }

func (s queueStore) CheckSpace(sizeBytes int) error { return s.store.CheckSpace(sizeBytes) }

func (s queueStore) ReserveSpace(sizeBytes int) error {
	if s.store.IsSpaceCritical() {
		return storage.ErrDiskFull
	}
	if err := s.store.CheckSpace(sizeBytes); err != nil {
		return err
	}
	return s.store.ReserveFinalBytes(int64(sizeBytes))
}

func (n *node) getYjsUpdatesPath() string {
	return n.platform.FS.PathJoin(n.config.DataDirectory, yjsUpdatesFileName)
}

func (n *node) openYjsQueue() (*pending.Queue, error) {
	queue, err := pending.Open(n.storeCtx, pending.Config{Store: queueStore{n}, Gate: n.gate, Now: time.Now, Logger: n.logger})
	if err != nil {
		return nil, err
	}
	if err := n.importYjsUpdates(queue); err != nil {
		return nil, fmt.Errorf("read %s (remove it to discard its y-websocket updates): %w", n.getYjsUpdatesPath(), err)
	}
	return queue, storage.RemoveFile(n.platform.FS, n.platform.FS.PathJoin(n.config.DataDirectory, formerReserveFileName))
}

// importYjsUpdates removes the file once the store has its content. After a crash the queue may have an entry twice, which is harmless.
func (n *node) importYjsUpdates(queue *pending.Queue) error {
	var writeErr error
	err := n.readYjsUpdates(func(entry *pending.Entry) { writeErr = cmp.Or(queue.Import(n.storeCtx, entry), writeErr) })
	if errors.Is(err, pending.ErrDamagedFile) {
		n.logger.Warn("the saved y-websocket updates are unreadable, and are discarded", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if writeErr != nil {
		n.logger.Warn("the saved y-websocket updates stay in their file", "error", writeErr)
		return nil
	}
	return storage.RemoveFile(n.platform.FS, n.getYjsUpdatesPath())
}

func (n *node) readYjsUpdates(visit func(*pending.Entry)) error {
	file, err := n.platform.FS.Open(n.getYjsUpdatesPath())
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return pending.ReadFile(file, info.Size(), visit)
}

// saveYjsUpdatesAfterFailure returns within a timeout, because a call that reaches the failed store never does.
func (n *node) saveYjsUpdatesAfterFailure() {
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		ctx, cancel := context.WithTimeout(context.Background(), failureDrainTimeout)
		defer cancel()
		_ = n.gateway.Shutdown(ctx) // The end of the process closes the remaining connections.
		n.saveYjsUpdates()
	}()
	select {
	case <-saved:
	case <-time.After(yjsHandoverTimeout + haltTimeout):
	}
}

// saveYjsUpdates follows the shutdown of the gateway.
func (n *node) saveYjsUpdates() {
	ctx, cancel := context.WithTimeout(context.Background(), yjsHandoverTimeout)
	defer cancel()
	n.gateway.WaitForHandovers(ctx)
	n.yjsFileMutex.Lock()
	defer n.yjsFileMutex.Unlock()
	queue := n.yjsQueue.Load()
	all := queue.TakeSnapshot(pending.ScopeAll)
	if all.ForeignCount > 0 {
		n.logger.Error("unstored y-websocket updates are lost, because this node lacks their document's label", "connection_count", all.ForeignCount)
	}
	if n.hasSavedYjsFile || all.CountEntries() == 0 {
		return
	}
	n.logger.Warn("some y-websocket updates are not stored yet; they are saved for the next start", "connection_count", all.CountEntries())
	if !n.env.ClusterVersion.IsFinalized() && n.storeCtx.Err() == nil {
		err := n.writeYjsUpdates(all)
		if n.hasSavedYjsFile = err == nil; n.hasSavedYjsFile {
			// Release 0.3.0 would keep the entries even after the deletion of their documents. A failure only leaves duplicates.
			_ = all.EraseEntries(n.storeCtx)
			return
		}
		n.logger.Error("release 0.3.0 would not find the unstored y-websocket updates", "error", err)
	}
	if unwritten := queue.TakeSnapshot(pending.ScopeUnwritten); unwritten.CountEntries() > 0 {
		err := n.writeYjsUpdates(unwritten)
		if errors.Is(err, storage.ErrDiskFull) {
			err = n.writeSmallestYjsUpdates(unwritten)
		}
		if err != nil {
			n.logger.Error("unstored y-websocket updates are lost", "connection_count", unwritten.CountEntries(), "error", err)
			return
		}
	}
	n.hasSavedYjsFile = true
}

func (n *node) writeYjsUpdates(snapshot pending.Snapshot) error {
	return n.store.WriteFinalFile(n.getYjsUpdatesPath(), func(file io.Writer) error { return snapshot.WriteFile(n.storeCtx, file) })
}

// writeSmallestYjsUpdates fills the reserve with the smallest entries, so that one client's paste does not cause the loss of every other client's updates.
func (n *node) writeSmallestYjsUpdates(snapshot pending.Snapshot) (err error) {
	// The file has a header of a variable size for each entry.
	for limitBytes := n.store.GetFinalBytes(); limitBytes > 0; limitBytes /= 2 {
		smallest := snapshot.SelectSmallest(limitBytes)
		err = n.writeYjsUpdates(smallest)
		if err == nil {
			n.logger.Error("unstored y-websocket updates exceed the reserve, and are lost", "connection_count", snapshot.CountEntries()-smallest.CountEntries())
		}
		if !errors.Is(err, storage.ErrDiskFull) {
			break
		}
	}
	return err
}
