package emulation

import (
	"context"
	"errors"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

// syncPollInterval is how soon a slowed sync ends after its fault does.
const syncPollInterval = 50 * time.Millisecond

// NewFS returns the file system for the node's store in dataDirectory. It applies the disk faults,
// and records what DropUnsyncedWrites needs.
func (e *Emulator) NewFS(base vfs.FS, dataDirectory string) vfs.FS {
	return &diskFS{FS: base, emulator: e, marks: newSyncMarks(dataDirectory)}
}

type diskFS struct {
	vfs.FS
	emulator *Emulator
	marks    syncMarks
}

func (d *diskFS) checkSpace(path string) error {
	if d.emulator.faults.Load().isDiskFull {
		return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

func (d *diskFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.checkSpace(path); err != nil {
		return nil, err
	}
	mark, err := d.marks.createMark(path)
	if err != nil {
		return nil, err
	}
	file, err := d.FS.Create(path, category)
	if err != nil {
		return nil, errors.Join(err, mark.close(0))
	}
	emulated := &diskFile{File: file, disk: d, path: path, mark: mark}
	if syncer, isAsynchronous := file.(nonblocking.DataSyncer); isAsynchronous {
		return newAsynchronousFile(emulated, syncer), nil
	}
	return emulated, nil
}

// OpenReadWrite leaves the store's reserve without blocks on an emulated disk, where they would use memory.
func (d *diskFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	if err != nil || d.emulator.SyncDuration == 0 {
		return file, err
	}
	return unallocatedFile{file}, nil
}

type unallocatedFile struct{ vfs.File }

func (unallocatedFile) Preallocate(_, _ int64) error { return nil }

func (d *diskFS) Rename(oldPath, newPath string) error {
	if err := d.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	return d.marks.renameMark(oldPath, newPath)
}

func (d *diskFS) Remove(path string) error {
	if err := d.FS.Remove(path); err != nil {
		return err
	}
	return d.marks.removeMark(path)
}

func (d *diskFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if d.checkSpace(path) != nil || d.emulator.faults.Load().isDiskLow {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

func (d *diskFS) Unwrap() vfs.FS { return d.FS }

// diskFile is written sequentially from offset 0, as all of the store's files are.
type diskFile struct {
	vfs.File
	disk   *diskFS
	path   string
	mark   *syncMark
	length int64
}

func (f *diskFile) Write(data []byte) (int, error) {
	if err := f.disk.checkSpace(f.path); err != nil {
		return 0, err
	}
	written, err := f.File.Write(data)
	f.length += int64(written)
	return written, err
}

// Preallocate does nothing on an emulated disk, where it would use memory.
func (f *diskFile) Preallocate(offset, length int64) error {
	if f.disk.emulator.SyncDuration != 0 {
		return nil
	}
	return f.File.Preallocate(offset, length)
}

func (f *diskFile) Sync() error { return f.runSync(f.File.Sync) }

func (f *diskFile) SyncData() error { return f.runSync(f.File.SyncData) }

// SyncTo never reports a full sync, so that Pebble calls Sync for durability.
func (f *diskFile) SyncTo(length int64) (bool, error) {
	_, err := f.File.SyncTo(length)
	return false, err
}

func (f *diskFile) runSync(syncFile func() error) error {
	e := f.disk.emulator
	if e.SyncDuration == 0 {
		if err := syncFile(); err != nil {
			return err
		}
	}
	for endAt := getNow() + e.SyncDuration; ; {
		remaining := endAt + e.faults.Load().syncDelay - getNow()
		if remaining <= 0 {
			f.mark.setLength(f.length)
			return nil
		}
		_ = Sleep(context.Background(), min(remaining, syncPollInterval))
	}
}

// asynchronousFile is a diskFile that implements nonblocking.DataSyncer.
type asynchronousFile struct {
	*diskFile
	base  nonblocking.DataSyncer
	timer *Timer
	// onSynced is finishSync, allocated once.
	onSynced, done func(error)
}

func newAsynchronousFile(file *diskFile, base nonblocking.DataSyncer) *asynchronousFile {
	f := &asynchronousFile{diskFile: file, base: base}
	f.onSynced, f.timer = f.finishSync, NewTimer(func() { f.finishSync(nil) })
	return f
}

func (f *asynchronousFile) StartSyncData(done func(error)) {
	f.done = done
	switch e := f.disk.emulator; {
	case e.faults.Load().syncDelay > 0:
		go func() { done(f.SyncData()) }()
	case e.SyncDuration == 0:
		f.base.StartSyncData(f.onSynced)
	default:
		f.timer.Reset(e.SyncDuration)
	}
}

func (f *asynchronousFile) finishSync(err error) {
	if err == nil {
		f.mark.setLength(f.length)
	}
	f.done(err)
}
