package storage

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS reports a failed write before Pebble sees it. Pebble would retry it forever in a
// flush, and panic in a log rotation.
type failStopFS struct {
	vfs.FS
	fail failureHandler
}

func (f failStopFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	f.fail.check(err)
	return failStopFile{file, f.fail}, nil
}

func (f failStopFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	// Pebble syncs the directory only after it has created the marker that names a new manifest, so a
	// power loss could keep the marker alone.
	if err == nil && strings.HasPrefix(f.PathBase(path), "MANIFEST") {
		err = syncDirectory(f.FS, f.PathDir(path))
	}
	return f.wrapFile(file, err)
}

func (f failStopFS) OpenDir(path string) (vfs.File, error) { return f.wrapFile(f.FS.OpenDir(path)) }

func (f failStopFS) Rename(oldPath, newPath string) error {
	f.fail.check(f.FS.Rename(oldPath, newPath))
	return nil
}

func (f failStopFS) Unwrap() vfs.FS { return f.FS }

type failStopFile struct {
	vfs.File
	fail failureHandler
}

func (f failStopFile) Write(data []byte) (int, error) {
	written, err := f.File.Write(data)
	f.fail.check(err)
	return written, nil
}

func (f failStopFile) Sync() error {
	f.fail.check(f.File.Sync())
	return nil
}

func (f failStopFile) SyncData() error {
	f.fail.check(f.File.SyncData())
	return nil
}
