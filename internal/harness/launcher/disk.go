package launcher

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bivane/fabric/internal/harness/emulation"
)

const pausePollInterval = time.Millisecond

// CutPower kills the node and discards every write that it had not synced.
func (n *Node) CutPower() error {
	if err := n.Kill(); err != nil {
		return err
	}
	return emulation.DropUnsyncedWrites(n.DataDirectory)
}

// WipeDisk deletes the data of a node that is down.
func (n *Node) WipeDisk() error {
	if n.IsRunning() {
		return fmt.Errorf("cannot replace the disk of node %s while it runs", n.Name)
	}
	return errors.Join(os.RemoveAll(n.DataDirectory), emulation.ForgetUnsyncedWrites(n.DataDirectory), os.MkdirAll(n.DataDirectory, 0o700))
}

// CopyDisk saves a crash-consistent copy of the node's data under name. A running node is paused
// during the copy.
func (n *Node) CopyDisk(name string) (err error) {
	if err := os.RemoveAll(n.getCopyDirectory(name)); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p := n.process
	if p.isRunning() && !p.isPaused.Load() {
		if err := p.sendSignal(syscall.SIGSTOP); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, p.sendSignal(syscall.SIGCONT)) }()
	}
	for p.isRunning() && hasActiveThread(p.command.Process.Pid) {
		time.Sleep(pausePollInterval)
	}
	return os.CopyFS(n.getCopyDirectory(name), os.DirFS(n.DataDirectory))
}

// RestoreDisk replaces the data of a node that is down with the copy that CopyDisk saved under name,
// and deletes that copy.
func (n *Node) RestoreDisk(name string) error {
	if _, err := os.Stat(n.getCopyDirectory(name)); err != nil {
		return err
	}
	if err := n.WipeDisk(); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(n.DataDirectory, os.DirFS(n.getCopyDirectory(name))), os.RemoveAll(n.getCopyDirectory(name)))
}

func (n *Node) getCopyDirectory(name string) string { return n.DataDirectory + ".copy-" + name }

// hasActiveThread reports whether SIGSTOP has yet to take effect on a thread of the process.
func hasActiveThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		status, err := thread.Stat()
		return err == nil && !strings.ContainsAny(status.State, "TtZX")
	})
}
