package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/storage"
)

const (
	// yjsUpdatesFileName in data_dir holds the output of room.WriteRecords.
	yjsUpdatesFileName = "YJS_UPDATES"
	// yjsReserveFileName in data_dir holds yjsReserveBytes of disk space, for a process that ends on a full disk.
	yjsReserveFileName = "YJS_RESERVE"
	yjsReserveBytes    = 1 << 20
	// failureDrainTimeout is how long client connections may take to close after the store has failed.
	failureDrainTimeout = 250 * time.Millisecond
	// yjsCollectionTimeout lets a connection's room finish decoding a large document.
	yjsCollectionTimeout = 10 * time.Second
	// minSpillFreeBytes of the disk are left to the log, whose failure would end the node.
	minSpillFreeBytes = 2 << 30
)

func (n *node) getYjsUpdatesPath() string {
	return n.platform.FS.PathJoin(n.config.DataDirectory, yjsUpdatesFileName)
}

func (n *node) getYjsReserve() storage.Reserve {
	return storage.Reserve{FS: n.platform.FS, Path: n.platform.FS.PathJoin(n.config.DataDirectory, yjsReserveFileName), SizeBytes: yjsReserveBytes}
}

// createSpillFile returns a file in data_dir that has no name, so it ends with the process.
func (n *node) createSpillFile() (room.SpillFile, error) {
	usage, err := n.platform.FS.GetDiskUsage(n.config.DataDirectory)
	if err != nil {
		return nil, err
	}
	if usage.AvailBytes < minSpillFreeBytes {
		return nil, fmt.Errorf("data_dir has only %d free bytes", usage.AvailBytes)
	}
	file, err := os.CreateTemp(n.config.DataDirectory, "YJS_SPILL")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// resumeYjsUpdates retries the y-websocket updates that the last stop has saved. Each stays in their file until that has ended.
func (n *node) resumeYjsUpdates() error {
	saved, closeFile, err := n.openYjsUpdates()
	if errors.Is(err, room.ErrDamagedFile) {
		n.logger.Warn("the saved y-websocket updates are unreadable, and are discarded", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		closeFile()
		return fmt.Errorf("read %s (remove it to discard its y-websocket updates): %w", n.getYjsUpdatesPath(), err)
	}
	if err := n.getYjsReserve().Allocate(); err != nil {
		n.logger.Warn("no disk space is reserved for unstored y-websocket updates", "error", err)
	}
	save := func() {
		if n.saveYjsUpdates(false) == 0 {
			closeFile()
		}
	}
	n.gateway.GetYjsHandler().ResumeUpdates(saved, save, save)
	return nil
}

// saveYjsUpdatesAfterFailure returns within a timeout, because a call that reaches the failed store never does.
func (n *node) saveYjsUpdatesAfterFailure() {
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		ctx, cancel := context.WithTimeout(context.Background(), failureDrainTimeout)
		defer cancel()
		_ = n.gateway.Shutdown(ctx) // The end of the process closes the remaining connections.
		n.saveYjsUpdates(true)
	}()
	select {
	case <-saved:
	case <-time.After(yjsCollectionTimeout + haltTimeout):
	}
}

// saveYjsUpdates replaces the file with the y-websocket updates that the next start must retry.
func (n *node) saveYjsUpdates(canUseReserve bool) (recordCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), yjsCollectionTimeout)
	defer cancel()
	n.yjsUpdatesMutex.Lock()
	defer n.yjsUpdatesMutex.Unlock()
	var err error
	unstored := n.gateway.GetYjsHandler().ListUnstoredUpdates(ctx)
	if len(unstored) == 0 {
		err = storage.RemoveFile(n.platform.FS, n.getYjsUpdatesPath())
	} else {
		n.logger.Warn("some y-websocket updates are not stored yet; they are saved for the next start", "connection_count", len(unstored))
		writeRecords := func(file io.Writer) error { return room.WriteRecords(file, unstored) }
		err = storage.WriteFile(n.platform.FS, n.getYjsUpdatesPath(), writeRecords)
		if canUseReserve && errors.Is(err, storage.ErrDiskFull) {
			err = n.writeYjsReserve(unstored)
		}
	}
	if err != nil {
		n.logger.Error("the file of unstored y-websocket updates was not updated", "error", err)
	}
	return len(unstored)
}

// writeYjsReserve omits the records that have had their retries, if not all fit.
func (n *node) writeYjsReserve(records []room.Record) error {
	err := n.getYjsReserve().WriteFile(n.getYjsUpdatesPath(), func(file io.Writer) error { return room.WriteRecords(file, records) })
	if !errors.Is(err, storage.ErrDiskFull) {
		return err
	}
	interrupted := slices.DeleteFunc(slices.Clone(records), room.IsRetained)
	if len(interrupted) == 0 || len(interrupted) == len(records) {
		return err
	}
	n.logger.Warn("retained y-websocket updates exceed the reserve, and are discarded", "connection_count", len(records)-len(interrupted))
	return n.writeYjsReserve(interrupted)
}

// openYjsUpdates returns no records unless the checksum of the whole file is correct. They are valid until closeFile.
func (n *node) openYjsUpdates() (records []room.FileRecord, closeFile func(), err error) {
	file, err := n.platform.FS.Open(n.getYjsUpdatesPath())
	if err != nil {
		return nil, func() {}, err
	}
	info, err := file.Stat()
	if err == nil {
		records, err = room.ReadRecords(file, info.Size())
	}
	return records, sync.OnceFunc(func() { _ = file.Close() }), err
}
