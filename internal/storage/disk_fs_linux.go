package storage

import (
	"errors"
	"io/fs"
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

// DiskFS is the operating system's file system. It has cheaper writes and syncs of the log, and its
// slow calls leave the processor to the event loop.
var DiskFS vfs.FS = diskFS{vfs.Default}

type diskFS struct{ vfs.FS }

func (f diskFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	switch {
	case err != nil:
		return nil, err
	case category == logCategory:
		return &logFile{diskFile: diskFile{file, file.Fd()}}, nil
	default:
		return diskFile{file, file.Fd()}, nil
	}
}

func (f diskFS) OpenDir(path string) (vfs.File, error) {
	file, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return diskFile{file, file.Fd()}, nil
}

func (f diskFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return diskFile{file, file.Fd()}, nil
}

// Remove deletes a file, and no directory.
func (diskFS) Remove(path string) error {
	name, err := unix.BytePtrFromString(path)
	if directory := unix.AT_FDCWD; err == nil {
		err = nonblocking.CallBlocking(unix.SYS_UNLINKAT, uintptr(directory), uintptr(unsafe.Pointer(name)), 0, 0)
	}
	if err != nil {
		return &fs.PathError{Op: "remove", Path: path, Err: err}
	}
	return nil
}

func (f diskFS) Unwrap() vfs.FS { return f.FS }

// dropCachedPages makes the next reads of the file at path reach the device. It is only a hint, and
// those reads report any error.
func dropCachedPages(fs vfs.FS, path string) {
	if file, err := fs.Open(path); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		file.Close()
	}
}

type diskFile struct {
	vfs.File
	descriptor uintptr
}

func (f diskFile) Sync() error {
	return os.NewSyscallError("fsync", nonblocking.CallBlocking(unix.SYS_FSYNC, f.descriptor, 0, 0, 0))
}

func (f diskFile) SyncData() error {
	return os.NewSyscallError("fdatasync", nonblocking.CallBlocking(unix.SYS_FDATASYNC, f.descriptor, 0, 0, 0))
}

// SyncTo waits for the previous writeback and starts the next. Durability does not depend on that, so a
// kernel without the call, such as gVisor, only has a slower Sync.
func (f diskFile) SyncTo(length int64) (isFullSync bool, err error) {
	const flags = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE
	err = nonblocking.CallBlocking(unix.SYS_SYNC_FILE_RANGE, f.descriptor, 0, uintptr(length), flags)
	if errors.Is(err, errors.ErrUnsupported) {
		return false, nil
	}
	return false, os.NewSyscallError("sync_file_range", err)
}
