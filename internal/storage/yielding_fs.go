package storage

import (
	"bufio"
	"errors"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxTableWriters is one flush and two compactions.
	maxTableWriters  = 3
	tableWorkSlice   = 500 * time.Microsecond
	tableBufferBytes = 128 << 10
	tableWorkPause   = 100 * time.Microsecond
)

// yieldingFS makes flushes and compactions pause between writes. While they occupy every processor,
// the Go runtime polls sockets only every 10 ms, and runtime.Gosched does not make it poll.
type yieldingFS struct {
	vfs.FS
	// isServing is false during Open, when nothing else needs the processor.
	isServing atomic.Bool
}

func (f *yieldingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, tableExtension) {
		return file, err
	}
	return &tableFile{
		File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes),
		isYielding: f.isServing.Load() && runtime.GOMAXPROCS(0) <= maxTableWriters, resumedAt: time.Now(),
	}, nil
}

func (f *yieldingFS) Unwrap() vfs.FS { return f.FS }

// tableFile also merges the writes of blocks, each of which would be a system call.
type tableFile struct {
	vfs.File
	buffer     *bufio.Writer
	isYielding bool
	resumedAt  time.Time
}

func (f *tableFile) Write(data []byte) (int, error) {
	if f.isYielding && time.Since(f.resumedAt) >= tableWorkSlice {
		time.Sleep(tableWorkPause)
		f.resumedAt = time.Now()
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
