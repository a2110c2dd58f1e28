package launcher

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

const (
	tmpfsDirectory         = "/dev/shm"
	memoryDirectoryPattern = "bivane-disk-*"
)

func (c *Cluster) prepareDirectories() error {
	if err := os.MkdirAll(c.config.Directory, 0o755); err != nil {
		return err
	}
	lock, err := lockDirectory(c.config.Directory)
	if err != nil {
		return err
	}
	c.resources = append(c.resources, lock)
	return errors.Join(os.RemoveAll(c.getEventDirectory()), os.MkdirAll(c.getEventDirectory(), 0o755))
}

func (c *Cluster) prepareEmulatedDisk() (err error) {
	if !c.config.EmulateDisk {
		return nil
	}
	removeAbandonedDisks()
	if c.memoryDirectory, err = os.MkdirTemp(tmpfsDirectory, memoryDirectoryPattern); err != nil {
		return fmt.Errorf("create the emulated disk: %w", err)
	}
	lock, err := lockDirectory(c.memoryDirectory)
	if err == nil {
		c.resources = append(c.resources, lock)
	}
	return err
}

// removeAbandonedDisks frees the memory of launchers that were killed. An empty directory may belong
// to one that is about to lock it.
func removeAbandonedDisks() {
	directories, _ := filepath.Glob(filepath.Join(tmpfsDirectory, memoryDirectoryPattern))
	for _, directory := range directories {
		if entries, _ := os.ReadDir(directory); len(entries) == 0 {
			continue
		}
		if lock, err := lockDirectory(directory); err == nil {
			os.RemoveAll(directory)
			lock.Close()
		}
	}
}

// lockDirectory locks directory until the returned file is closed or the process ends.
func lockDirectory(directory string) (*os.File, error) {
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("directory %s is in use by another cluster: %w", directory, err)
	}
	return lock, nil
}
