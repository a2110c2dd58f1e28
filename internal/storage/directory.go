package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bivane/fabric/internal/format/disk"
)

const (
	// formatFileName holds the disk format outside Pebble, which modifies a store as it opens it.
	formatFileName = "BIVANE_FORMAT"
	// corruptionFileName keeps a node down after damage that it could not confine, although it might
	// serve again until its next read of the damaged block.
	corruptionFileName = "BIVANE_CORRUPT"
	// temporarySuffix ends the name of a file that is about to replace another.
	temporarySuffix = ".new"
)

// prepareDirectory creates and locks directory, and checks that a store can open in it.
func prepareDirectory(fs vfs.FS, directory string) (*pebble.Lock, error) {
	if err := createDirectory(fs, directory); err != nil {
		return nil, err
	}
	if _, err := fs.Stat(fs.PathJoin(directory, corruptionFileName)); err == nil {
		return nil, fmt.Errorf("%w was found by an earlier run, as the file %s describes", ErrCorrupt, corruptionFileName)
	}
	formatPath := fs.PathJoin(directory, formatFileName)
	isCurrent, err := checkFormatVersion(fs, formatPath)
	if err != nil {
		return nil, err
	}
	lock, err := lockDirectory(fs, directory)
	if err != nil || isCurrent {
		return lock, err
	}
	// This follows the lock, which a running older build holds. It precedes any other write, so that
	// such a build never reads data that it would misinterpret.
	if err := writeLine(fs, formatPath, strconv.Itoa(disk.InitialFormatVersion)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// RaiseFormat durably gives the open store in directory at least targetVersion, which older builds refuse.
func RaiseFormat(fs vfs.FS, directory string, targetVersion int) error {
	path := fs.PathJoin(directory, formatFileName)
	if version, err := readFormatVersion(fs, path); err != nil || version >= targetVersion {
		return err
	}
	return writeLine(fs, path, strconv.Itoa(targetVersion))
}

// lockDirectory keeps other processes out of directory until the lock is closed.
func lockDirectory(fs vfs.FS, directory string) (*pebble.Lock, error) {
	lock, err := pebble.LockDirectory(directory, fs)
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("it is in use by another process: %w", err)
	}
	return lock, err
}

// ReadFormatVersion returns the disk format of the store in directory.
func ReadFormatVersion(fs vfs.FS, directory string) (int, error) {
	return readFormatVersion(fs, fs.PathJoin(directory, formatFileName))
}

// checkFormatVersion refuses a store of an unsupported format.
func checkFormatVersion(fs vfs.FS, path string) (isCurrent bool, err error) {
	version, err := readFormatVersion(fs, path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return false, nil
	case err != nil:
		return false, err
	case version > disk.FormatVersion:
		return false, fmt.Errorf("disk format %d is newer than format %d of this build: run a newer version of bivane",
			version, disk.FormatVersion)
	case version < disk.MinFormatVersion:
		return false, fmt.Errorf("disk format %d is older than format %d, the oldest that this build reads: "+
			"make a backup with the older build, and restore it into an empty cluster", version, disk.MinFormatVersion)
	default:
		return version >= disk.InitialFormatVersion, nil
	}
}

// createDirectory durably creates directory and its parents.
func createDirectory(fs vfs.FS, directory string) error {
	if _, err := fs.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := fs.PathDir(directory)
	if err := createDirectory(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return syncDirectory(fs, parent)
}

func readFormatVersion(fs vfs.FS, path string) (int, error) {
	text, err := readFile(fs, path)
	if err != nil {
		return 0, err
	}
	version, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return 0, fmt.Errorf("%w in %s: %.20q is not a format version", ErrCorrupt, path, text)
	}
	return version, nil
}

func markCorrupt(fs vfs.FS, directory string, cause error) error {
	return writeLine(fs, fs.PathJoin(directory, corruptionFileName), cause.Error())
}

func writeLine(fs vfs.FS, path, line string) error { return replaceFile(fs, path, []byte(line+"\n")) }

func replaceFile(fs vfs.FS, path string, data []byte) error {
	return WriteFile(fs, path, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// RemoveFile durably removes whatever a complete or an interrupted WriteFile has left of path.
func RemoveFile(fs vfs.FS, path string) error {
	for _, name := range []string{path + temporarySuffix, path} {
		if _, err := fs.Stat(name); errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err := errors.Join(fs.Remove(name), syncDirectory(fs, fs.PathDir(path))); err != nil {
			return err
		}
	}
	return nil
}

// WriteFile replaces the file at path with the output of write, atomically and durably.
func WriteFile(fs vfs.FS, path string, write func(io.Writer) error) error {
	file, err := fs.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	return renameTemporaryFile(fs, path)
}

func renameTemporaryFile(fs vfs.FS, path string) error {
	if err := fs.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return syncDirectory(fs, fs.PathDir(path))
}

func syncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
