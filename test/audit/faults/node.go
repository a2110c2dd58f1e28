package faults

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
)

// Node is one entry of cluster.json.
type Node struct {
	Name          string   `json:"name"`
	Site          string   `json:"site"`
	FailureDomain string   `json:"failure_domain"`
	PID           int      `json:"pid"`
	AdminURL      string   `json:"admin_url"`
	DataDirectory string   `json:"data_dir"`
	Argv          []string `json:"argv"`

	// adminToken is empty if the nodes require no tokens.
	adminToken string
	// selectBinary, unless it is nil, replaces Argv[0] at each start.
	selectBinary func() string
	// faultMutex is held during a fault of the process or the disk.
	faultMutex     sync.Mutex
	process        *os.Process
	diskCopies     []string
	reloadRequests chan struct{}
}

// sendSignal fails if the process has ended, which reveals a node that crashed by itself.
func (n *Node) sendSignal(signal syscall.Signal) error {
	if err := n.process.Signal(signal); err != nil {
		return fmt.Errorf("node %s exited without an injected fault: %w", n.Name, err)
	}
	return nil
}

func (n *Node) stopProcess(signal syscall.Signal) error {
	return errors.Join(n.sendSignal(signal), waitUntilSuccess(func() error {
		if n.sendSignal(0) == nil {
			return fmt.Errorf("node %s still runs after %v", n.Name, signal)
		}
		return nil
	}))
}

func (n *Node) startProcess() error {
	logFile, err := os.OpenFile(n.getLogPath(), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer logFile.Close()
	executable := n.Argv[0]
	if n.selectBinary != nil {
		executable = n.selectBinary()
	}
	command := exec.Command(executable, n.Argv[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return err
	}
	n.process = command.Process
	go func() { _ = command.Wait() }()
	return nil
}

func (n *Node) getLogPath() string { return filepath.Join(n.DataDirectory, "..", "node.log") }

// getMarkDirectory returns where the emulation records the synced length of each open data file.
func (n *Node) getMarkDirectory() string { return n.DataDirectory + ".synced" }

func (n *Node) dropUnsyncedWrites() error {
	marks, err := os.ReadDir(n.getMarkDirectory())
	if err != nil {
		return err
	}
	for _, mark := range marks {
		length, err := os.ReadFile(filepath.Join(n.getMarkDirectory(), mark.Name()))
		if len(length) == 8 {
			err = os.Truncate(filepath.Join(n.DataDirectory, mark.Name()), int64(binary.NativeEndian.Uint64(length)))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (n *Node) copyDisk() error {
	path := fmt.Sprintf("%s.copy%d", n.DataDirectory, len(n.diskCopies))
	n.diskCopies = append(n.diskCopies, path)
	return os.CopyFS(path, os.DirFS(n.DataDirectory))
}

func (n *Node) keepDisk() error { return nil }

func (n *Node) wipeDisk() error { return clearDirectory(n.DataDirectory) }

// restoreDisk puts back the copy that precedes the newest one by age, or the oldest one.
func (n *Node) restoreDisk(age int) error {
	if err := n.wipeDisk(); err != nil {
		return err
	}
	return os.CopyFS(n.DataDirectory, os.DirFS(n.diskCopies[max(0, len(n.diskCopies)-1-age)]))
}

func clearDirectory(path string) error {
	return errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700))
}
