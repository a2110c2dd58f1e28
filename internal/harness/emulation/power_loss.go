package emulation

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const markBytes = 8

// syncMarks is a directory beside the data directory. For each data file that may have unsynced
// writes, it has a file of the same name with the synced length.
type syncMarks string

func newSyncMarks(dataDirectory string) syncMarks {
	return syncMarks(filepath.Clean(dataDirectory) + ".synced")
}

func (m syncMarks) getPath(dataPath string) string {
	return filepath.Join(string(m), filepath.Base(dataPath))
}

// syncMark is a shared mapping, so an update survives SIGKILL without a system call.
type syncMark struct {
	path    string
	mapping []byte
}

func (m syncMarks) createMark(dataPath string) (*syncMark, error) {
	if err := os.MkdirAll(string(m), 0o700); err != nil {
		return nil, err
	}
	file, err := os.Create(m.getPath(dataPath))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.Write(make([]byte, markBytes)); err != nil {
		return nil, err
	}
	mapping, err := syscall.Mmap(int(file.Fd()), 0, markBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	return &syncMark{file.Name(), mapping}, err
}

func (m syncMarks) renameMark(oldDataPath, newDataPath string) error {
	return errors.Join(m.removeMark(newDataPath), ignoreNotExist(os.Rename(m.getPath(oldDataPath), m.getPath(newDataPath))))
}

func (m syncMarks) removeMark(dataPath string) error {
	return ignoreNotExist(os.Remove(m.getPath(dataPath)))
}

func (m *syncMark) setLength(length int64) { binary.NativeEndian.PutUint64(m.mapping, uint64(length)) }

// close releases the mark, and deletes it if all of fileLength is synced.
func (m *syncMark) close(fileLength int64) (err error) {
	if binary.NativeEndian.Uint64(m.mapping) == uint64(fileLength) {
		err = ignoreNotExist(os.Remove(m.path))
	}
	return errors.Join(err, syscall.Munmap(m.mapping))
}

func (f *diskFile) Close() error {
	if err := f.File.Close(); err != nil {
		return err
	}
	return f.mark.close(f.length)
}

// DropUnsyncedWrites truncates each file of a stopped node's dataDirectory to its synced length.
// Directory operations count as durable at once.
func DropUnsyncedWrites(dataDirectory string) error {
	marks := newSyncMarks(dataDirectory)
	entries, err := os.ReadDir(string(marks))
	if err != nil {
		return ignoreNotExist(err)
	}
	for _, entry := range entries {
		mark, err := os.ReadFile(marks.getPath(entry.Name()))
		if err != nil {
			return err
		}
		// A mark is shorter if the node was killed before it created the data file.
		if len(mark) == markBytes {
			err := os.Truncate(filepath.Join(dataDirectory, entry.Name()), int64(binary.NativeEndian.Uint64(mark)))
			if ignoreNotExist(err) != nil {
				return err
			}
		}
	}
	return ForgetUnsyncedWrites(dataDirectory)
}

// ForgetUnsyncedWrites makes all of a stopped node's dataDirectory count as synced.
func ForgetUnsyncedWrites(dataDirectory string) error {
	return os.RemoveAll(string(newSyncMarks(dataDirectory)))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
