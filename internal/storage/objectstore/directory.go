package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/host"
)

// temporaryPrefix starts the name of a file that is being written. No key has it.
const temporaryPrefix = ".upload-"

// directory has one file for each object. Several processes may share it.
type directory string

func (d directory) getPath(key string) string {
	return filepath.Join(string(d), filepath.FromSlash(key))
}

// PutObject implements host.ObjectStore.
func (d directory) PutObject(key string, data []byte) error {
	parent := filepath.Dir(d.getPath(key))
	if err := createDirectory(parent); err != nil {
		return err
	}
	file, err := os.CreateTemp(parent, temporaryPrefix)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), d.getPath(key))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDirectory(parent)
}

// createDirectory is os.MkdirAll that syncs each new entry.
func createDirectory(name string) error {
	err := os.Mkdir(name, 0o700)
	if errors.Is(err, fs.ErrNotExist) {
		if err = createDirectory(filepath.Dir(name)); err == nil {
			err = os.Mkdir(name, 0o700)
		}
	}
	switch {
	case errors.Is(err, fs.ErrExist):
		return nil
	case err != nil:
		return err
	default:
		return syncDirectory(filepath.Dir(name))
	}
}

func syncDirectory(name string) error {
	opened, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

// GetObjects implements host.ObjectStore.
func (d directory) GetObjects(keys []string) ([][]byte, error) {
	objects := make([][]byte, len(keys))
	return objects, runForEach(keys, func(index int, key string) (err error) {
		if objects[index], err = os.ReadFile(d.getPath(key)); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s", host.ErrNoObject, key)
		}
		return err
	})
}

// ScanKeys implements host.ObjectStore.
func (d directory) ScanKeys(prefix, afterKey string, visit func(string, host.StoredAtFunc) bool) error {
	// A missing root is not an empty archive: the path may be wrong, or a volume not mounted.
	if _, err := os.Stat(string(d)); err != nil {
		return err
	}
	parent, _ := path.Split(prefix)
	_, err := d.scanDirectory(parent, prefix, afterKey, visit)
	return err
}

// scanDirectory takes a parent that is empty or ends with a slash.
func (d directory) scanDirectory(parent, prefix, afterKey string, visit func(string, host.StoredAtFunc) bool) (isStopped bool, err error) {
	entries, err := os.ReadDir(d.getPath(parent))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	var keys []string
	for _, entry := range entries {
		key := parent + entry.Name()
		if entry.IsDir() {
			key += "/"
		}
		isAfter := key > afterKey || entry.IsDir() && strings.HasPrefix(afterKey, key)
		if isAfter && strings.HasPrefix(key, prefix) && !strings.HasPrefix(entry.Name(), temporaryPrefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for index := 0; index < len(keys) && !isStopped && err == nil; index++ {
		if strings.HasSuffix(keys[index], "/") {
			isStopped, err = d.scanDirectory(keys[index], prefix, afterKey, visit)
		} else {
			key := keys[index]
			isStopped = !visit(key, func() time.Time { return d.getStoredAt(key) })
		}
	}
	return isStopped, err
}

// getStoredAt takes as long as listing the key, so only its users call it. An object that has vanished counts as new, which expires nothing.
func (d directory) getStoredAt(key string) time.Time {
	info, err := os.Stat(d.getPath(key))
	if err != nil {
		return time.Now()
	}
	return info.ModTime()
}

// DeleteObjects implements host.ObjectStore.
func (d directory) DeleteObjects(keys []string) error {
	return runForEach(keys, func(_ int, key string) error {
		if err := os.Remove(d.getPath(key)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}
