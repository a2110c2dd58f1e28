package storage

import (
	"bufio"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableBufferBytes = 128 << 10

// yieldingFS makes flushes and compactions pause between writes.
type yieldingFS struct {
	vfs.FS
	// isServing is false during Open, when nothing else needs the processor.
	isServing             atomic.Bool
	getCompactionInterval func(cost time.Duration) time.Duration
}

func (f *yieldingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, tableExtension) {
		return file, err
	}
	getInterval := f.getCompactionInterval
	if category == vfs.WriteCategoryUnspecified {
		// The event loop may have to wait for the store's own tables.
		getInterval = getUnpacedInterval
	}
	return &tableFile{
		File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes),
		isYielding: f.isServing.Load(), pacer: pacer{getInterval, time.Now()},
	}, nil
}

func (f *yieldingFS) Unwrap() vfs.FS { return f.FS }

// tableFile also merges the writes of blocks, each of which would be a system call.
type tableFile struct {
	vfs.File
	buffer     *bufio.Writer
	isYielding bool
	pacer      pacer
}

func (f *tableFile) Write(data []byte) (int, error) {
	if f.isYielding {
		f.pacer.pauseIfDue()
	}
	return f.buffer.Write(data)
}

func (f *tableFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *tableFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

// SyncTo only starts writeback, so it leaves the buffer, and never reports a full sync.
func (f *tableFile) SyncTo(length int64) (bool, error) {
	_, err := f.File.SyncTo(length)
	return false, err
}

func (f *tableFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
