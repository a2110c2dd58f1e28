package storage

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Reserve is a file whose blocks can become one other file of its directory while the disk is full. It is
// overwritten in place, because another process could take the space that its removal frees.
type Reserve struct {
	// FS must be backed by the operating system's file system, because vfs cannot truncate a file.
	FS        vfs.FS
	Path      string
	SizeBytes int
}

// Allocate creates the reserve unless it exists.
func (r Reserve) Allocate() error {
	if info, err := r.FS.Stat(r.Path); err == nil && info.Size() == int64(r.SizeBytes) {
		return nil
	}
	return replaceFile(r.FS, r.Path, make([]byte, r.SizeBytes))
}

// WriteFile replaces the file at path with the output of write, atomically and durably, and consumes the reserve.
func (r Reserve) WriteFile(path string, write func(io.Writer) error) error {
	content := boundedBuffer(make([]byte, 0, r.SizeBytes))
	if err := write(&content); err != nil {
		return err
	}
	// After a crash, RemoveFile finds the content under this name.
	temporaryPath := path + temporarySuffix
	if err := r.FS.Rename(r.Path, temporaryPath); err != nil {
		return err
	}
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close()); err != nil {
		return err
	}
	return renameTemporaryFile(r.FS, path)
}

// boundedBuffer refuses a write that exceeds its capacity.
type boundedBuffer []byte

func (b *boundedBuffer) Write(data []byte) (int, error) {
	if len(*b)+len(data) > cap(*b) {
		return 0, fmt.Errorf("%w, and the content exceeds the reserve of %d bytes", ErrDiskFull, cap(*b))
	}
	*b = append(*b, data...)
	return len(data), nil
}
