package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

const (
	// The reserve consists of empty files with preallocated blocks, so a copy of the directory does not include it.
	// Files 1 and up have reserveFileBytes each. File 0 is for WriteFinalFile.
	reserveFileFormat = "RESERVE-%d"
	reserveFileBytes  = 4 << 20
	// minFinalBytes is the size of file 0 until ReserveFinalBytes raises it.
	minFinalBytes = 1 << 20
)

// reserveFS holds the store's reserve as allocated blocks, which other processes on the disk cannot take. A write
// that finds the disk full releases one file of the reserve, and is repeated.
type reserveFS struct {
	vfs.FS
	directory string
	// onRelease follows each release for a write. It does not block.
	onRelease func()

	mutex sync.Mutex
	// fileCount excludes file 0.
	fileCount int

	finalMutex sync.Mutex
	// finalBytes is the size of file 0.
	finalBytes int64
}

func (r *reserveFS) getPath(index int) string {
	return r.PathJoin(r.directory, fmt.Sprintf(reserveFileFormat, index))
}

// allocateFile keeps the blocks that the file has already.
func (r *reserveFS) allocateFile(index int, sizeBytes int64) error {
	file, err := r.FS.OpenReadWrite(r.getPath(index), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, sizeBytes), file.Close())
}

// adoptFiles counts the files of the previous run. A crash or a copy may have left them without blocks.
func (r *reserveFS) adoptFiles() {
	for index := 1; ; index++ {
		if _, err := r.Stat(r.getPath(index)); err != nil {
			return
		}
		if r.fileCount == index-1 && r.allocateFile(index, reserveFileBytes) == nil {
			r.fileCount++
		} else {
			_ = r.Remove(r.getPath(index)) // A file that stays is used again by resizeFiles.
		}
	}
}

// resizeFiles makes the files hold sizeBytes, or as much of it as the disk has free.
func (r *reserveFS) resizeFiles(sizeBytes int64) {
	for r.stepToward(int((sizeBytes + reserveFileBytes - 1) / reserveFileBytes)) {
	}
}

// stepToward adds or removes one file, and reports whether it did. A write that needs the reserve waits for only one step.
func (r *reserveFS) stepToward(fileCount int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// One surplus file stays, so that a size near a boundary causes no work.
	if r.fileCount >= fileCount {
		return r.fileCount > fileCount+1 && r.removeLastFile()
	}
	// The next write would release a file that has taken the last free blocks.
	if checkFreeSpace(r.FS, r.directory, 2*reserveFileBytes) != nil {
		return false
	}
	if r.allocateFile(r.fileCount+1, reserveFileBytes) != nil {
		_ = r.Remove(r.getPath(r.fileCount + 1)) // The next step uses a file that stays.
		return false
	}
	r.fileCount++
	return true
}

func (r *reserveFS) removeLastFile() bool {
	if r.fileCount == 0 {
		return false
	}
	r.fileCount--
	return r.Remove(r.getPath(r.fileCount+1)) == nil
}

// releaseAfter reports whether err is for lack of space, and a part of the reserve is now free for another attempt.
func (r *reserveFS) releaseAfter(err error) bool {
	if !errors.Is(err, ErrDiskFull) {
		return false
	}
	defer r.onRelease()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.removeLastFile()
}

func (r *reserveFS) retryOperation(operation func() error) error {
	err := operation()
	for r.releaseAfter(err) {
		err = operation()
	}
	return err
}

// GetDiskUsage counts the reserve as available.
func (r *reserveFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usage, err := r.FS.GetDiskUsage(path)
	usage.AvailBytes += uint64(r.fileCount) * reserveFileBytes
	return usage, err
}

func (r *reserveFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return r.openFile(category, func() (vfs.File, error) { return r.FS.Create(path, category) })
}

func (r *reserveFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return r.openFile(category, func() (vfs.File, error) { return r.FS.OpenReadWrite(path, category, options...) })
}

func (r *reserveFS) openFile(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	file := &reserveFile{reserve: r, isLog: category == logCategory}
	err := r.retryOperation(func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	if syncer, isAsynchronous := file.File.(nonblocking.DataSyncer); isAsynchronous {
		return asynchronousReserveFile{file, syncer}, nil
	}
	return file, nil
}

func (r *reserveFS) Link(oldPath, newPath string) error {
	return r.retryOperation(func() error { return r.FS.Link(oldPath, newPath) })
}

func (r *reserveFS) Rename(oldPath, newPath string) error {
	return r.retryOperation(func() error { return r.FS.Rename(oldPath, newPath) })
}

func (r *reserveFS) Unwrap() vfs.FS { return r.FS }

type reserveFile struct {
	vfs.File
	reserve *reserveFS
	isLog   bool
	length  int64
}

type asynchronousReserveFile struct {
	*reserveFile
	nonblocking.DataSyncer
}

func (f *reserveFile) Write(data []byte) (written int, err error) {
	for {
		byteCount, err := f.File.Write(data[written:])
		written, f.length = written+byteCount, f.length+int64(byteCount)
		if err == nil || !f.reserve.releaseAfter(err) {
			return written, err
		}
		if f.isLog {
			// The process that has filled the disk would take the released blocks before the next small write.
			_ = f.Preallocate(f.length, reserveFileBytes/2) // The write reports a shortage.
		}
	}
}

func (f *reserveFile) WriteAt(data []byte, offset int64) (written int, err error) {
	err = f.reserve.retryOperation(func() (err error) {
		written, err = f.File.WriteAt(data, offset)
		return err
	})
	return written, err
}

// ReserveFinalBytes lets WriteFinalFile write sizeBytes. It is safe for concurrent use.
func (s *Store) ReserveFinalBytes(sizeBytes int64) error {
	r := s.reserve
	r.finalMutex.Lock()
	defer r.finalMutex.Unlock()
	if sizeBytes <= r.finalBytes {
		return nil
	}
	defer s.space.requestMeasurement()
	err := r.retryOperation(func() error { return r.allocateFile(0, sizeBytes) })
	if err == nil {
		r.finalBytes = sizeBytes
	}
	return err
}

// GetFinalBytes returns the size that WriteFinalFile can write on a full disk.
func (s *Store) GetFinalBytes() int {
	s.reserve.finalMutex.Lock()
	defer s.reserve.finalMutex.Unlock()
	return int(s.reserve.finalBytes)
}

// WriteFinalFile is WriteFile in the store's directory for a process that is ending, also after the store has failed. On a
// full disk it writes into the blocks of the reserve, because another process could take those that a removal frees.
func (s *Store) WriteFinalFile(path string, write func(io.Writer) error) error {
	r := s.reserve
	if err := WriteFile(r, path, write); !errors.Is(err, ErrDiskFull) {
		return err
	}
	content := &boundedBuffer{maxBytes: s.GetFinalBytes()}
	if err := write(content); err != nil {
		return err
	}
	// After a crash, RemoveFile finds the content under this name.
	if err := r.Rename(r.getPath(0), path+temporarySuffix); errors.Is(err, os.ErrNotExist) {
		return ErrDiskFull
	} else if err != nil {
		return err
	}
	if err := writeAndSync(r.FS, path+temporarySuffix, content.buffer.Bytes(), 0); err != nil {
		return err
	}
	return renameTemporaryFile(r, path)
}

// boundedBuffer refuses a write beyond maxBytes.
type boundedBuffer struct {
	buffer   bytes.Buffer
	maxBytes int
}

func (b *boundedBuffer) Write(data []byte) (int, error) {
	if b.buffer.Len()+len(data) > b.maxBytes {
		return 0, fmt.Errorf("%w, and the content exceeds the reserve of %d bytes", ErrDiskFull, b.maxBytes)
	}
	return b.buffer.Write(data)
}
